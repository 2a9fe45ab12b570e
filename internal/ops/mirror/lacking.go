package mirror

import (
	"maps"
	"slices"

	"harbourline.example/calltree/internal/ledger/stream"
)

// The sieve cannot wait for every part. A ledger that has been expelled may never be read again, and a cut throws batches away.
// So a deal is whole only if each of its batches has been seen to leave and to arrive, or its part has been read. Otherwise it is
// listed in the view splits.

// end is one ledger's end of a stream with a peer, from one restart to the next.
type end struct {
	Peer  string
	Sent  bool
	Start uint64
}

// lack says that a ledger's part of a deal is missing, or may be.
type lack struct {
	Ledger string
	// End and Batch are what that ledger must be seen to reach. Batch is 0 if only the part itself will do.
	End   end
	Batch uint64
	// Certain is set if the part has been seen and then lost.
	Certain bool
	// Level is set if the two ledgers have compared their records since, and so have told the signers of any split.
	Level bool
}

// settledBatch stands for the batch of a commit that a settlement has decided.
const settledBatch = 1

// noteCounts follows each block.
func (l *lane) noteCounts() {
	for peer, c := range l.Counts {
		put(&l.Reached, end{peer, true, stream.StartOf(c.Sent)}, c.Sent)
		put(&l.Reached, end{peer, false, stream.StartOf(c.Received)}, c.Received)
	}
}

// lackAt returns false if a ledger has been seen to send a batch to a peer, or to take it from there.
func (s *sieve) lackAt(ledger, peer string, sent bool, batch uint64) (lack, bool) {
	l, found := s.Lanes[ledger], lack{Ledger: ledger, End: end{peer, sent, stream.StartOf(batch)}, Batch: batch}
	if l == nil {
		return found, !s.partial
	}
	own := l.Counts[peer]
	found.Level = !l.gone && !own.Levelling && !own.Expelled && !s.Lanes[peer].Counts[ledger].Expelled
	return found, l.Reached[found.End] < batch
}

// markUnproved notes on a part the peers for which its deal will not wait, though those may have a part.
func (s *sieve) markUnproved(p *part, sent *sending) {
	for _, holder := range sent.Holders {
		if last := sent.Batches[holder].Last; s.arrived(p.Root, holder, last) {
			if found, unproved := s.lackAt(holder, p.Root, false, last); unproved {
				p.mark(found)
			}
		}
	}
}

func (p *part) mark(found lack) {
	if known := p.Lacks[found.Ledger]; !known.Certain && known != found {
		put(&p.Lacks, found.Ledger, found)
		p.alter()
	}
}

// markLost notes on the other held parts of their deals that a cut has lost a ledger's held parts from a height on.
func (s *sieve) markLost(ledger string, height uint64) {
	lost := map[string]bool{}
	for _, p := range s.Lanes[ledger].Held {
		lost[p.Reference] = p.Height >= height
	}
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			if lost[p.Reference] {
				p.mark(lack{Ledger: ledger, Certain: true})
			}
		}
	}
}

// isTold reports whether a part shows that the member gets the root's word of any split. Another ledger's part that shows the
// signers does not, since the member may be an auditor there alone, or its key may read only that ledger.
func (p *part) isTold() bool { return p.Ledger == p.Root && len(p.Signers) > 0 }

// lacksOf returns the marks of a deal that is complete, but for those that its parts answer.
func (s *sieve) lacksOf(parts deal) []lack {
	var all part
	for _, p := range parts {
		for _, found := range p.Lacks {
			all.mark(found)
		}
		switch {
		case p.Root == p.Ledger || s.Lanes[p.Root] == nil && s.partial:
		case p.Settled: // The root may not have it yet.
			all.mark(lack{Ledger: p.Root})
		case p.Levelled && s.Lanes[p.Root] != nil && s.Lanes[p.Root].Beginning.follows(p):
			all.mark(lack{Ledger: p.Root})
		default:
			if found, unproved := s.lackAt(p.Root, p.Ledger, true, p.Batch); unproved {
				all.mark(found)
			}
		}
	}
	if len(all.Lacks) == 0 {
		return nil
	}
	for _, p := range parts {
		maps.DeleteFunc(all.Lacks, func(ledger string, l lack) bool {
			tookNoPart := len(p.Ledgers) > 0 && !slices.Contains(p.Ledgers, ledger)
			return ledger == p.Ledger || tookNoPart || l.Level && p.isTold()
		})
	}
	return slices.Collect(maps.Values(all.Lacks))
}

// whereabouts says that a ledger has a part of a deal, or may have, in a block up to some height.
type whereabouts struct {
	deal, ledger string
	height       uint64
}

// unseenOf returns those of the parts that the member cannot see. One that is told of each split needs none.
func (s *sieve) unseenOf(d deal) (all []whereabouts) {
	i := slices.IndexFunc(d, func(p *part) bool { return p.DecidedAt > 0 })
	if i < 0 || slices.ContainsFunc(d, (*part).isTold) {
		return nil
	}
	p := d[i]
	if !d.isOn(p.Root) {
		all = append(all, whereabouts{p.Reference, p.Root, p.DecidedAt})
	}
	for _, holder := range p.Holders {
		if l := s.Lanes[holder]; l != nil && !d.isOn(holder) {
			all = append(all, whereabouts{p.Reference, holder, l.Cursor.Height})
		}
	}
	return all
}
