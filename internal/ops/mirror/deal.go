package mirror

import (
	"slices"
	"sort"
)

// deal is the parts that are held of one deal on several ledgers.
type deal []*part

func (d deal) isOn(ledger string) bool {
	return slices.ContainsFunc(d, func(p *part) bool { return p.Ledger == ledger })
}

// ledgers returns those that took part beside the root, or nil if the member may not know them.
func (d deal) ledgers() []string {
	for _, p := range d {
		if len(p.Ledgers) > 0 {
			return p.Ledgers
		}
	}
	return nil
}

// sendingOf returns the root's block that has decided a part, or nil if that has not been read or is forgotten.
func (s *sieve) sendingOf(p *part) *sending {
	root := s.Lanes[p.Root]
	if root == nil || p.Local {
		return nil
	}
	all := root.Sendings
	if p.Root == p.Ledger {
		i := sort.Search(len(all), func(i int) bool { return all[i].Height >= p.Height })
		if i < len(all) && all[i].Height == p.Height {
			return &all[i]
		}
		return nil
	}
	for i := range all {
		if b := all[i].Batches[p.Ledger]; b.After < p.Batch && p.Batch <= b.Last {
			return &all[i]
		}
	}
	return nil
}

// noteSendings copies to the held parts what their sendings say, before those are forgotten.
func (s *sieve) noteSendings() {
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			if sent := s.sendingOf(p); sent != nil {
				s.noteUnread(p, sent)
				s.markUnproved(p, sent)
				if len(p.Signers) == 0 {
					p.DecidedAt, p.Holders = sent.Height, sent.Holders
				}
			}
		}
	}
}

// judge looks at each deal on several ledgers that is about to be let through.
func (s *sieve) judge(waiting map[string]bool, out *sifted) {
	deals := map[string]deal{}
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			if !p.Local && !waiting[p.Reference] {
				deals[p.Reference] = append(deals[p.Reference], p)
			}
		}
	}
	for reference, d := range deals {
		if s.beginsTooLate(d) {
			put(&out.leftOut, reference, true)
			continue
		}
		if lacks := s.lacksOf(d); len(lacks) > 0 {
			put(&out.lacks, reference, lacks)
		}
		out.unseen = append(out.unseen, s.unseenOf(d)...)
	}
}
