package mirror

// A notice is a ledger's own event about a deal, such as that it is booked. The tables give it to its deal by the id, so it must
// not be let through first: it would stay a deal of its own. Nothing ever waits for a notice.

type callName struct{ root, submitter, id string }

func (p *part) call() callName { return callName{p.Root, p.Submitter, p.ID} }

// holdNotices adds to the deals that wait their notices, and any notice whose deal may be in a block that has not been read.
func (s *sieve) holdNotices(waiting map[string]bool) {
	var notices map[callName][]string
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			switch {
			case !p.IsNotice():
			case s.departed(p.Root, p.Ledger, p.Batch):
				put(&notices, p.call(), append(notices[p.call()], p.Reference))
			default:
				waiting[p.Reference] = true
			}
		}
	}
	if len(notices) == 0 {
		return
	}
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			if !waiting[p.Reference] {
				continue
			}
			for _, reference := range notices[p.call()] {
				waiting[reference] = true
			}
		}
	}
}
