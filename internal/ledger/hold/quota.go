package hold

import "harbourline.example/calltree/internal/protocol/rule"

// The trees of one root share a cap on each resource, which bounds what that root can strand by going missing. Anyone may
// use all of a cap, since one legal call may need that much. Others must not be shut out meanwhile, so while one account
// has taken a large part of a cap, a small reserve beyond it is open to the accounts that hold little.

// Resource is something that is capped.
type Resource int

// The resources. Shared locks are not among them, since they lapse.
const (
	// Locks are exclusive locks on existing records, which keep everybody out.
	Locks Resource = iota
	// Others are inserts and reservations, which block only their own key or amount.
	Others
	// Bytes are the memory that undecided trees take.
	Bytes
	resources
)

// Amounts has one number for each resource.
type Amounts [resources]int

// These divide a cap.
const (
	largePart   = 8
	reservePart = 20
	littlePart  = 40
)

// Payer is a member, and the ledger by way of which its work has come. A faulty ledger can name any member, but cannot
// pass for another ledger.
type Payer struct{ Ledger, Member string }

// Quota is what the trees of one root hold.
type Quota struct {
	used     Amounts
	accounts map[Payer]*Account
	// turns counts the logs at which the root has appends. Each keeps other roots out, and so takes the room of one lock.
	turns int
}

// Account is one payer's part of a quota.
type Account struct {
	quota *Quota
	payer Payer
	used  Amounts
	trees int
	// turns counts the logs at which the payer has appends. Payers who share a turn each answer for it, but it takes room once.
	turns int
}

// Open returns a payer's account, for one more tree.
func (q *Quota) Open(payer Payer) *Account {
	a := q.accounts[payer]
	if a == nil {
		if q.accounts == nil {
			q.accounts = map[Payer]*Account{}
		}
		a = &Account{quota: q, payer: payer}
		q.accounts[payer] = a
	}
	a.trees++
	return a
}

// Close undoes Open, once the tree holds nothing.
func (a *Account) Close() {
	a.trees--
	if a.trees == 0 {
		delete(a.quota.accounts, a.payer)
	}
}

// Charge adds to what the account holds, or takes from it.
func (a *Account) Charge(r Resource, amount int) {
	a.used[r] += amount
	a.quota.used[r] += amount
}

// HasRoom reports whether any account may take so much more of a resource.
func (q *Quota) HasRoom(r Resource, more int, caps Amounts) bool {
	if r == Locks {
		more += q.turns
	}
	return q.used[r]+more <= caps[r]
}

// Fits reports whether the account may take more of a resource.
func (a *Account) Fits(r Resource, more int, caps Amounts) bool {
	return a.fits(caps[r], a.quota.used[r]+more, more, func(each *Account) int { return each.used[r] })
}

// fitsLock reports whether the account may take one more lock or turn, where turns count as locks.
func (a *Account) fitsLock(caps Amounts) bool {
	total := a.quota.used[Locks] + a.quota.turns + 1
	return a.fits(caps[Locks], total, 1, func(each *Account) int { return each.used[Locks] + each.turns })
}

// fits is given the total that the root would hold with so much more.
func (a *Account) fits(limit, total, more int, held func(*Account) int) bool {
	if total <= limit || total > limit+limit/reservePart {
		return total <= limit
	}
	largest := 0
	for _, other := range a.quota.accounts {
		largest = max(largest, held(other))
	}
	own, little := held(a)+more, limit/littlePart
	return largest > limit/largePart && (own <= little || own <= limit && total-own <= little)
}

func (k Kind) resource() Resource {
	if k == ExclusiveLock {
		return Locks
	}
	return Others
}

func (a *Account) count(kind Kind, holds int) {
	if a != nil && kind != SharedLock {
		a.Charge(kind.resource(), holds)
	}
}

func (t *Table) capped(owner *Owner, e *entry, own *Hold, mode Mode) bool {
	if owner.Account == nil || mode == Shared || own != nil && own.kind != SharedLock {
		return false
	}
	r := e.kind(mode).resource()
	if r == Locks && rule.RootsTakeTurnsAtLogs.In(t.Format) {
		return !owner.Account.fitsLock(t.Caps)
	}
	beginsTurn := (logTurns{t}).goesByTurns(e, mode) && e.appends[owner.decider()] == 0
	return beginsTurn && !owner.Account.fitsLock(t.Caps) || !owner.Account.Fits(r, 1, t.Caps)
}
