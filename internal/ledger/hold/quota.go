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
	limit, own, total := caps[r], a.used[r]+more, a.quota.used[r]+more
	if total <= limit || total > limit+limit/reservePart {
		return total <= limit
	}
	largest := 0
	for _, other := range a.quota.accounts {
		largest = max(largest, other.used[r])
	}
	little := limit / littlePart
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

func (a *Account) countTurns(change int) {
	if a != nil {
		a.quota.turns += change
	}
}

func (t *Table) capped(owner *Owner, e *entry, own *Hold, mode Mode) bool {
	if owner.Account == nil || mode == Shared || own != nil && own.kind != SharedLock {
		return false
	}
	caps := t.Caps
	if rule.RootsTakeTurnsAtLogs.In(t.Format) {
		caps[Locks] -= owner.Account.quota.turns
	}
	beginsTurn := (logTurns{t}).goesByTurns(e, mode) && e.appends[owner.Root] == 0
	return beginsTurn && !owner.Account.Fits(Locks, 1, caps) || !owner.Account.Fits(e.kind(mode).resource(), 1, caps)
}
