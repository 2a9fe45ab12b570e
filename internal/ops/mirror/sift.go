package mirror

import (
	"maps"
	"slices"

	"harbourline.example/calltree/client"
)

// sifted is what may be shown now. The tables take lost first, and listed last.
type sifted struct {
	// lost has the first height that a cut has lost, for each ledger whose rows are now to be removed.
	lost  map[string]uint64
	parts []*part
	// leftOut has the deals that get no events or postings, each with the ledgers whose parts the mirror may never read.
	leftOut map[string][]string
	// state is for the tables, and staged for each ledger's listing.
	state
	staged map[string]state
	// lacks is by deal.
	lacks  map[string][]lack
	unseen []whereabouts
	// listed are the ledgers whose listings now take the place of their records and balances.
	listed []string
}

// state has only the last change to each key.
type state struct {
	records  map[string]record
	balances map[string]client.BalanceChange
}

// record has no JSON if it is gone, and no deal if it was listed.
type record struct {
	json   []byte
	height uint64
	deal   string
}

// sift lets through every deal that need not wait.
func (s *sieve) sift() *sifted {
	s.noteSendings()
	waiting := s.incomplete()
	s.noteNeeds(waiting)
	dependence := s.holdDependents(waiting)
	out := &sifted{lost: s.undoable(waiting)}
	if out.lost == nil {
		s.holdAtCuts(dependence)
	}
	s.holdNotices(waiting)
	s.judge(waiting, out)
	s.Begun = s.Begun || s.canBegin(waiting)
	for _, name := range slices.Sorted(maps.Keys(s.Lanes)) {
		l := s.Lanes[name]
		live, staged := l.release(waiting, out)
		if s.Begun || l.Listed {
			out.take(live)
		}
		if l.listing != nil {
			put(&out.staged, name, staged)
		}
	}
	for _, p := range out.parts {
		if out.leftOut[p.Reference] != nil {
			p.Events, p.Postings = nil, nil
		}
	}
	out.listed = s.finishListings(waiting)
	return out
}

func (s *state) take(more state) {
	for key, r := range more.records {
		put(&s.records, key, r)
	}
	for key, b := range more.balances {
		put(&s.balances, key, b)
	}
}

// release returns the changes of the parts that it lets through, and those of them that were read during the listing.
func (l *lane) release(waiting map[string]bool, out *sifted) (live, staged state) {
	var held []*part
	net, heads, changed := map[string]int64{}, map[string][]*part{}, l.unposted
	for _, p := range l.Held {
		if waiting[p.Reference] {
			held = append(held, p)
			withhold(p, net, heads)
			continue
		}
		out.parts = append(out.parts, p)
		supersede(heads, p)
		for _, r := range p.Records {
			put(&live.records, r.Key, record{r.JSON, p.Height, p.Reference})
			if l.stages(p.during) {
				put(&staged.records, r.Key, live.records[r.Key])
			}
		}
		for _, posting := range p.Postings {
			changed = append(changed, posting.Key)
		}
	}
	for _, key := range changed {
		if f := l.figures[key]; f != nil {
			put(&live.balances, key, f.less(net[key]))
			if l.stages(f.during) {
				put(&staged.balances, key, live.balances[key])
			}
		}
	}
	maps.DeleteFunc(l.figures, func(key string, _ *figure) bool { _, needed := net[key]; return !needed })
	l.Held, l.unposted = held, nil
	l.measure()
	return live, staged
}

func withhold(p *part, net map[string]int64, heads map[string][]*part) {
	for _, posting := range p.Postings {
		net[posting.Key] += posting.Amount
	}
	for _, r := range p.Records {
		if r.LogHead {
			heads[r.Key] = append(heads[r.Key], p)
		}
	}
}

// less returns what is shown of a balance while some postings are held. Without its statement, the mirror has not seen them all.
func (f *figure) less(held int64) client.BalanceChange {
	if f.Unposted {
		held = 0
	}
	return client.BalanceChange{Balance: f.Balance - held, Gone: f.Hidden}
}

// supersede keeps the held parts that a later one has passed from setting the head of a log back.
func supersede(heads map[string][]*part, later *part) {
	for _, r := range later.Records {
		for _, earlier := range heads[r.Key] {
			earlier.Records = slices.DeleteFunc(earlier.Records, func(old client.RecordChange) bool { return old.Key == r.Key })
			earlier.alter()
		}
		delete(heads, r.Key)
	}
}
