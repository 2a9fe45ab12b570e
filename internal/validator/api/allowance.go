package api

import (
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

// stake counts the undecided calls of one submitter in all sessions, and the sessions that have any.
type stake struct{ calls, sessions int }

// part counts them in one session.
type part struct {
	*stake
	own int
}

// count follows a watch that begins or ends. It needs the lock.
func (ws *watchers) count(w *watch, change int) {
	if w.expiresMs == 0 { // It is not for a call's decision.
		return
	}
	p := w.session.parts[w.member]
	if p == nil {
		if ws.stakes[w.member] == nil {
			ws.stakes[w.member] = new(stake)
		}
		p = &part{stake: ws.stakes[w.member]}
		w.session.parts[w.member] = p
	}
	if p.own == 0 || p.own+change == 0 {
		p.sessions += change
	}
	p.own, p.calls = p.own+change, p.calls+change
}

// of returns the session's part of its submitter's allowance. Once that is half used, the sessions share what is left.
func (p *part) of(allowance int) int {
	free := allowance - p.calls
	if free < p.calls {
		free /= max(p.sessions, 1)
	}
	return max(p.own+free, 1)
}

// tellAllowances names the submitters that have had an undecided call in a session since it was last told.
func (s *Server) tellAllowances(sn *session, update *wire.Update) {
	s.watchers.mu.Lock()
	defer s.watchers.mu.Unlock()
	for submitter, p := range sn.parts {
		if allowance := s.allowance(submitter); allowance > 0 && sn.heeds.Load() {
			update.Allowances = append(update.Allowances, &wire.Allowance{Submitter: submitter, Calls: uint32(p.of(allowance))})
		}
		if p.own == 0 {
			delete(sn.parts, submitter)
		}
	}
}

func (s *Server) allowance(submitter string) int {
	if s.config.Allowance == nil {
		return 0
	}
	return s.config.Allowance(submitter)
}

// setExcessAside finds the calls that are past their submitters' allowances in this session alone, so that no signature of theirs
// need be checked. It leaves the first of each, from which the throttle learns that calls wait.
func (s *Server) setExcessAside(sn *session, entrants []*entrant) (within, excess []*entrant) {
	s.watchers.mu.Lock()
	defer s.watchers.mu.Unlock()
	within, room := entrants[:0], map[string]int{}
	for _, e := range entrants {
		submitter := e.request.Submitter
		if p := sn.parts[submitter]; p != nil && e.request.Kind == pool.Call {
			left, counted := room[submitter]
			if allowance := s.allowance(submitter); !counted && allowance > 0 {
				left, counted = max(throttle.Most(allowance)-p.own, 0)+1, true
			}
			if counted && left == 0 {
				excess = append(excess, e)
				continue
			} else if counted {
				room[submitter] = left - 1
			}
		}
		within = append(within, e)
	}
	return within, excess
}

// report passes on what a client says of the calls that it keeps back, for submitters that have undecided ones in its session.
func (s *Server) report(sn *session, told []*wire.Backlog) {
	if len(told) == 0 || s.config.Report == nil {
		return
	}
	var backlogs []throttle.Backlog
	s.watchers.mu.Lock()
	for _, backlog := range told[:min(len(told), limits.APIItems)] {
		if sn.parts[backlog.Submitter] != nil {
			backlogs = append(backlogs, throttle.Backlog{
				Submitter: backlog.Submitter, Waited: time.Duration(backlog.WaitedMs) * time.Millisecond, Kept: int(backlog.Kept),
			})
		}
	}
	s.watchers.mu.Unlock()
	if len(backlogs) > 0 {
		s.config.Report(backlogs)
	}
}
