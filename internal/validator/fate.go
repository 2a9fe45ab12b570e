package validator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/wire"
)

// clashWarnedFor is long enough for every operator to hear of a split tree, which only people can put right.
const clashWarnedFor = 7 * 24 * time.Hour

// fate signs an answer if it is asked to, and has a seat. It only ever looks at final blocks.
func (n *node) fate(asked *wire.FateRequest) (*wire.FateResponse, error) {
	var view *ledger.View
	answer, err := ledger.AnswerFate(asked, func(look func(*ledger.Ledger)) error {
		return n.inspect(func(r *replica) {
			r.ledger.Read(func(l *ledger.Ledger) {
				look(l)
				view = l.View()
			})
		})
	})
	if err != nil || !asked.Signed || n.Keys.Node == nil || view.Cut.GetClosed() {
		return answer, err
	}
	public, err := identity.PublicKey(n.Keys.Node)
	seat := view.Validators.Seat(public)
	if err != nil || seat < 0 {
		return answer, err
	}
	if answer.Statement, err = fate.Draft(n.ledgerName, answer); err != nil {
		return nil, err
	}
	return answer, fate.Exchange{Consortium: n.consortium, Question: asked}.Sign(answer.Statement, view.Height, seat, n.Keys.Node)
}

func settlementWarnings(view *ledger.View) (warnings []string) {
	for _, name := range slices.Sorted(maps.Keys(view.Peers)) {
		if clash := view.Peers[name].Clash; clash.Count > 0 && view.TimeMs-clash.TimeMs < clashWarnedFor.Milliseconds() {
			warnings = append(warnings, fmt.Sprintf("a tree is split: %s has decided its tree %016x otherwise than it was "+
				"settled here, so its parties must put it right; such trees so far: %d", name, clash.Serial, clash.Count))
		}
		if fences := view.Peers[name].Fences; fences > 0 {
			warnings = append(warnings, fmt.Sprintf("trees of %s are fenced, and may hold up its later decisions: `holds` shows them, "+
				"and `propose settle` writes the next step for each; fenced trees: %d", name, fences))
		}
	}
	return warnings
}
