package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/wire"
)

func TestTheSearchForGoneLedgersOutlastsAPauseOfTheOthers(t *testing.T) {
	bank := &wire.Inspection{Peers: []*wire.PeerState{{Ledger: "shop", Expelled: true}, {Ledger: "tax"}}}
	stranger := &wire.Inspection{Peers: []*wire.PeerState{{Ledger: "bank"}}}
	for name, c := range map[string]struct {
		// The bank answers in a round, or never. The shop never does.
		answersIn, rounds int
		tax               *wire.Inspection
		roundTakes        time.Duration
	}{
		"the bank answers at once":             {1, 1, nil, goneAfter},
		"the bank is silent at first":          {3, 3, nil, goneAfter},
		"only a stranger to the shop is quick": {2, 2, stranger, goneAfter},
		"nobody ever answers":                  {0, 4, nil, goneAfter},
		"all refuse":                           {0, 1, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var rounds int
				found := askUntilJudged(t.Context(), []string{"shop", "bank", "tax"}, func(found charters) {
					time.Sleep(c.roundTakes)
					if rounds++; rounds == c.answersIn {
						found["bank"] = bank
					}
					if c.tax != nil {
						found["tax"] = c.tax
					}
				})
				if rounds != c.rounds || (found["bank"] != nil) != (c.answersIn > 0) {
					t.Errorf("after %d rounds, and not %d, it has found %v", rounds, c.rounds, found)
				}
			})
		})
	}
}
