package ledger

import (
	"testing"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func TestAPaddedHandoverIsNotKeptHoweverManySeatsItsLedgerHas(t *testing.T) {
	set := &wire.ValidatorSet{Validators: make([]*wire.Validator, limits.MostSeats)}
	p := &peer{Stream: &stream.Stream{Stream: &ledgerpb.Stream{Validators: set}}}
	p.keepHandover(&wire.Certificate{Header: make([]byte, 15<<10)}, limits.Format)
	if len(p.Handovers) != 1 {
		t.Error("a sound handover was not kept")
	}
	p.keepHandover(&wire.Certificate{Header: make([]byte, 600<<10)}, limits.Format)
	if len(p.Handovers) != 0 {
		t.Error("a padded handover was kept, or those before it")
	}
}
