package driver

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

func TestNothingRunsAheadPastASwitchOrAHandover(t *testing.T) {
	final := &ledger.View{Height: 1, Format: 6, Validators: &wire.ValidatorSet{}}
	for _, c := range []struct {
		format uint32
		epoch  uint64
		runs   bool
	}{{6, 0, true}, {7, 0, false}, {6, 1, false}} {
		after := &ledger.View{Height: 2, Format: c.format, Validators: &wire.ValidatorSet{Epoch: c.epoch}}
		ahead := lookahead{
			begun:   []*execution{{Executed: &Executed{Result: &ledger.Result{View: after}}, id: []byte("second")}},
			waiting: []order.Anticipation{{Height: 3, Parent: []byte("second")}},
		}
		if block, _ := ahead.next(final); (block != nil) != c.runs {
			t.Errorf("after a block that leads to format %d and epoch %d, the next is %v", c.format, c.epoch, block)
		}
	}
}
