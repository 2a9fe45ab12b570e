package api

import (
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

const whyDropped = "the ledger's members, validators or format changed while the request waited; send it again"

// Dropped declines requests that had been taken, and that this validator will no longer get into a block. A session may have sent
// the same call under other keys since, so it is only told to send again. Screening then gives the cause, if there still is one.
func (s *Server) Dropped(requests []pool.Request) {
	subjects := map[subject]bool{}
	for _, r := range requests {
		for _, about := range s.subjectsOf(r) {
			subjects[about] = true
		}
	}
	s.watchers.drop(subjects)
}

func (s *Server) subjectsOf(r pool.Request) []subject {
	switch r.Kind {
	case pool.Call:
		if call, err := request.ParseCall(s.config.Consortium, r.Raw); err == nil {
			return []subject{{submitter: r.Submitter, id: call.Id, digest: call.Intent}}
		}
	case pool.Query:
		if query, err := request.ParseQuery(s.config.Consortium, r.Raw); err == nil {
			return []subject{answerNamed(query.AnswerName(false)), answerNamed(query.AnswerName(true))}
		}
	case pool.Decree:
		if decree, err := request.ParseDecree(s.config.Consortium, r.Raw); err == nil {
			return []subject{{digest: decree.Digest}}
		}
	}
	return nil
}

// drop ends the watches on some subjects, whatever their nonces, and declines their items.
func (ws *watchers) drop(subjects map[subject]bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for about := range ws.bySubject {
		if !subjects[subject{submitter: about.submitter, id: about.id, digest: about.digest}] {
			continue
		}
		ws.sift(about, func(w *watch) bool {
			w.session.decline(&wire.Decline{Tag: w.tag, Code: request.Busy, Reason: whyDropped, RetryAfterMs: busyForMs})
			return true
		})
	}
}
