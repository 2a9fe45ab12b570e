package mirror

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/numbered"
)

// dependence adds to the deals that wait those that must wait for them. It looks at each write and posting a few times.
type dependence struct {
	waiting map[string]bool
	parts   map[string][]*part
	// writers has the parts that write each record or append to each log, in order, but for some that wait already.
	writers  map[string][]*part
	accounts map[string]*account
	// These have yet to be looked at.
	deals   []string
	doubted []*account
}

// account is a balance, and the postings to it that may still be let through.
type account struct {
	// shown is what it would be if they all were.
	shown           wide
	debits, credits []movement
	// rationed is set once its funds have fallen short.
	rationed bool
}

type movement struct {
	*part
	amount int64
}

// wide has 128 bits, since the postings that are held may add up to anything.
type wide struct{ high, low uint64 }

func (w wide) plus(n int64) wide {
	low, carry := bits.Add64(w.low, uint64(n), 0)
	return wide{w.high + uint64(n>>63) + carry, low}
}

func (w wide) isNegative() bool { return int64(w.high) < 0 }
func (w wide) isTooLarge() bool { return int64(w.high) > 0 || w.high == 0 && w.low > math.MaxInt64 }

// holdDependents takes the deals that are incomplete.
func (s *sieve) holdDependents(waiting map[string]bool) *dependence {
	d := &dependence{waiting: waiting, parts: map[string][]*part{}, writers: map[string][]*part{}, accounts: map[string]*account{}}
	if len(waiting) == 0 && !s.hasLost() {
		return d
	}
	var incomplete []*part
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			if waiting[p.Reference] {
				incomplete = append(incomplete, p)
			}
			d.index(p, l.figures)
		}
	}
	for _, p := range incomplete {
		d.follow(p, true)
	}
	d.settle()
	return d
}

func (d *dependence) index(p *part, figures map[string]*figure) {
	if !d.waiting[p.Reference] {
		d.parts[p.Reference] = append(d.parts[p.Reference], p)
		for _, r := range p.Records {
			key, _ := orderOf(r)
			d.writers[key] = append(d.writers[key], p)
		}
	}
	for _, posting := range p.Postings {
		f, a := figures[posting.Key], d.accounts[posting.Key]
		if f == nil || f.Hidden || f.Unposted {
			continue
		}
		if a == nil {
			a = &account{shown: wide{}.plus(f.Balance)}
			d.accounts[posting.Key] = a
		}
		if posting.Amount < 0 {
			a.debits = append(a.debits, movement{p, posting.Amount})
		} else if posting.Amount > 0 {
			a.credits = append(a.credits, movement{p, posting.Amount})
		}
	}
}

// orderOf returns the key among whose writes one keeps its place. That is its log's head, since that may be hidden.
func orderOf(r client.RecordChange) (key string, isLog bool) {
	if head, found := numbered.HeadOf(r.Key); found {
		return head, true
	}
	return r.Key, r.LogHead
}

func (p *part) decided() int64 { return cmp.Or(p.DecidedMs, p.TimeMs) }

func (d *dependence) hold(p *part) {
	if !d.waiting[p.Reference] {
		d.waiting[p.Reference], d.deals = true, append(d.deals, p.Reference)
	}
}

// follow holds the later writers of what a part that waits has written. Where roots take no turns at a log, an earlier entry may
// be that of a later deal, and such waits could chain for ever. There a deal that is complete holds up no earlier deal.
func (d *dependence) follow(p *part, incomplete bool) {
	for _, r := range p.Records {
		key, isLog := orderOf(r)
		writers, holdsAll := d.writers[key], !isLog || p.InTurn || incomplete
		for ; len(writers) > 0 && writers[len(writers)-1].Number > p.Number; writers = writers[:len(writers)-1] {
			if later := writers[len(writers)-1]; holdsAll || later.decided() >= p.decided() {
				d.hold(later)
			}
		}
		d.writers[key] = writers
	}
	for _, posting := range p.Postings {
		if a := d.accounts[posting.Key]; a != nil {
			a.shown, d.doubted = a.shown.plus(-posting.Amount), append(d.doubted, a)
		}
	}
}

func (d *dependence) settle() {
	for len(d.deals)+len(d.doubted) > 0 {
		if last := len(d.deals) - 1; last >= 0 {
			parts := d.parts[d.deals[last]]
			d.deals = d.deals[:last]
			for _, p := range parts {
				d.follow(p, false)
			}
			continue
		}
		a := d.doubted[0]
		d.doubted = d.doubted[1:]
		switch {
		case a.shown.isNegative() && !a.rationed:
			d.ration(a)
		case a.shown.isNegative():
			d.holdLast(&a.debits)
		case a.shown.isTooLarge():
			d.holdLast(&a.credits)
		}
	}
}

// ration gives an account's funds to its debits in the order in which they were decided, and holds those that they do not cover.
// The deals that were decided before any moment overdraw nothing, so a debit never waits for a later deal.
func (d *dependence) ration(a *account) {
	a.rationed, a.debits = true, slices.DeleteFunc(a.debits, func(m movement) bool { return d.waiting[m.Reference] })
	slices.SortStableFunc(a.debits, func(x, y movement) int { return cmp.Compare(x.decided(), y.decided()) })
	funds := a.shown
	for _, m := range a.debits {
		funds = funds.plus(-m.amount)
	}
	for _, m := range a.debits {
		if funds.plus(m.amount).isNegative() {
			d.hold(m.part)
		} else {
			funds = funds.plus(m.amount)
		}
	}
}

// holdLast holds one more of some movements, after which their account is looked at again.
func (d *dependence) holdLast(movements *[]movement) {
	for len(*movements) > 0 {
		last := (*movements)[len(*movements)-1]
		*movements = (*movements)[:len(*movements)-1]
		if !d.waiting[last.Reference] {
			d.hold(last.part)
			return
		}
	}
}
