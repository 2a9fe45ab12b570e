package mirror

import (
	"slices"
	"sort"
)

// arrived reports whether a peer has been read past one of a root's batches, or need not be.
func (s *sieve) arrived(root, peer string, batch uint64) bool {
	to := s.Lanes[peer]
	if to == nil || to.gone {
		return true
	}
	from := to.Counts[root]
	return from.Received >= batch && !from.Levelling || from.Expelled || s.Lanes[root].Counts[peer].Expelled
}

// departed is arrived for the root's end.
func (s *sieve) departed(root, peer string, batch uint64) bool {
	from := s.Lanes[root]
	return from == nil || from.gone || from.Counts[peer].Sent >= batch || s.Lanes[peer].Counts[root].Expelled
}

// onItsWay returns the first of a root's sendings that has a batch for a peer between two numbers, or nil.
func (s *sieve) onItsWay(root, peer string, among batches) *sending {
	if s.Lanes[root] == nil || s.Lanes[peer].Counts[root].Expelled {
		return nil
	}
	return s.Lanes[root].sendingTo(peer, among)
}

// sendingTo is onItsWay for a root alone. It searches each run of sendings whose batches ascend. Only a new beginning ends one.
func (l *lane) sendingTo(peer string, among batches) *sending {
	if l.routes == nil {
		l.indexSendings()
	}
	for _, run := range l.routes[peer] {
		i := sort.Search(len(run), func(i int) bool { return among.After < run[i].Batches[peer].Last })
		if i < len(run) && run[i].Batches[peer].After < among.Last {
			return run[i]
		}
	}
	return nil
}

func (l *lane) indexSendings() {
	l.routes = map[string][][]*sending{}
	reached := map[string]uint64{}
	for i := range l.Sendings {
		for peer, b := range l.Sendings[i].Batches {
			runs := l.routes[peer]
			if runs == nil || b.After < reached[peer] {
				runs = append(runs, nil)
			}
			runs[len(runs)-1] = append(runs[len(runs)-1], &l.Sendings[i])
			l.routes[peer], reached[peer] = runs, b.Last
		}
	}
}

// sendingOf returns the root's block that has decided a part, or nil if that has not been read or is forgotten.
func (s *sieve) sendingOf(p *part) *sending {
	root := s.Lanes[p.Root]
	if root == nil || p.Local {
		return nil
	}
	if p.Root != p.Ledger {
		return root.sendingTo(p.Ledger, batches{p.Batch - 1, p.Batch})
	}
	all := root.Sendings
	if i := sort.Search(len(all), func(i int) bool { return all[i].Height >= p.Height }); i < len(all) && all[i].Height == p.Height {
		return &all[i]
	}
	return nil
}

// showsComplete reports whether a part shows that all of its deal has been read.
func (s *sieve) showsComplete(p *part) bool {
	if p.Local {
		return true
	}
	if p.Root != p.Ledger {
		return s.departed(p.Root, p.Ledger, p.Batch) && s.onItsWay(p.Root, p.Ledger, batches{p.Batch - 1, p.Batch}) == nil
	}
	sent := s.sendingOf(p)
	awaited := func(peer string) bool { return !s.arrived(p.Root, peer, sent.Batches[peer].Last) }
	return sent == nil || len(p.Ledgers) > 0 && !slices.ContainsFunc(p.Ledgers, awaited)
}

// unreached returns one of the peers that have not been read past a sending, if there is any.
func (s *sieve) unreached(root string, sent sending) string {
	for peer, b := range sent.Batches {
		if !s.arrived(root, peer, b.Last) {
			return peer
		}
	}
	return ""
}

// incomplete returns the references of the deals of which more may come.
func (s *sieve) incomplete() map[string]bool {
	for root, l := range s.Lanes {
		before := len(l.Sendings)
		l.Sendings = slices.DeleteFunc(l.Sendings, func(sent sending) bool { return s.unreached(root, sent) == "" })
		if len(l.Sendings) < before {
			l.routes = nil
		}
	}
	waiting := map[string]bool{}
	var known []string
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			if !s.showsComplete(p) {
				waiting[p.Reference] = true
			} else if len(p.Ledgers) > 0 {
				known = append(known, p.Reference)
			}
		}
	}
	for _, reference := range known {
		delete(waiting, reference)
	}
	return waiting
}
