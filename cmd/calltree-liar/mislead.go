package main

import (
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

// mislead lies only to clients, so its ledger goes on even if another validator is down. It does all that forge does to them.
// It also leaves whole blocks out of their histories and statements, which no certificate gives away.
func mislead(l *liar) {
	f := &forger{liar: l}
	l.hear = f.refuseAndSubmitLater
	l.reply = func(answer proto.Message) {
		if oneIn(3) {
			f.answer(answer)
			return
		}
		switch m := answer.(type) {
		case *wire.HistoryResponse:
			m.Excerpts, m.Count = leaveOneOut(m.Excerpts), 0
			clear(m.BlockCounts)
		case *wire.ChangesResponse:
			falsifyChanges(m)
		case *wire.SurveyResponse:
			invented := &wire.Use{Count: 1, Example: "invented", Methods: []string{"invented"}}
			m.Records, m.MoreRecords, m.Drafts, m.Delegates, m.Timers = nil, false, nil, nil, &wire.Uses{Uses: []*wire.Use{invented}}
		case *wire.PostingsResponse:
			m.Excerpts = leaveOneOut(m.Excerpts)
		}
	}
}

func leaveOneOut(excerpts []*wire.Excerpt) []*wire.Excerpt {
	if len(excerpts) == 0 {
		return nil
	}
	omitted := rand.IntN(len(excerpts))
	return slices.Delete(excerpts, omitted, omitted+1)
}
