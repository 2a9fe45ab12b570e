package mirror

import "slices"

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

// noteSendings copies to the held parts what their sendings say, before those are forgotten.
func (s *sieve) noteSendings() {
	for _, l := range s.Lanes {
		for _, p := range l.Held {
			if sent := s.sendingOf(p); sent != nil {
				s.noteUnread(p, sent)
				s.markUnproved(p, sent)
				p.noteDecision(sent)
			}
		}
	}
}

func (p *part) noteDecision(sent *sending) {
	if p.DecidedMs != sent.TimeMs || !p.isTold() && p.DecidedAt != sent.Height {
		p.alter()
	}
	p.DecidedMs = sent.TimeMs
	if !p.isTold() {
		p.DecidedAt, p.Holders = sent.Height, sent.Holders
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
		if unread := s.unreadOf(d); unread != nil {
			put(&out.leftOut, reference, unread)
			continue
		}
		if lacks := s.lacksOf(d); len(lacks) > 0 {
			put(&out.lacks, reference, lacks)
		}
		out.unseen = append(out.unseen, s.unseenOf(d)...)
	}
}
