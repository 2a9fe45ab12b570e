package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func succeed(next *wire.ValidatorSet) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Successors{Successors: next}}
}

func TestAChangeOfSchemeChangesNothingElse(t *testing.T) {
	for name, spoil := range map[string]func(*wire.ValidatorSet){
		"the same scheme":   func(s *wire.ValidatorSet) { s.Scheme = wire.Scheme_SCHEME_ED25519 },
		"an unknown scheme": func(s *wire.ValidatorSet) { s.Scheme = 9 },
		"another epoch":     func(s *wire.ValidatorSet) { s.Epoch++ },
		"another ledger":    func(s *wire.ValidatorSet) { s.Ledger = "b" },
		"a newcomer":        func(s *wire.ValidatorSet) { s.Validators[3] = testbed.Validator("new") },
		"another BLS key":   func(s *wire.ValidatorSet) { s.Validators[3].BlsKey = []byte{1} },
		"no validators":     func(s *wire.ValidatorSet) { s.Reset() },
	} {
		w := newWorld(t, "", nil)
		a := w.ledger("a")
		next := proto.CloneOf(a.View().Validators.Successors(wire.Scheme_SCHEME_BLS))
		spoil(next)
		if w.decree(a, succeed(next)); a.View().Validators.Epoch != 0 {
			t.Errorf("%s began an epoch", name)
		}
	}
}

func TestARotationOutlastsAChangeOfScheme(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	a, newcomer := w.ledger("a"), testbed.Validator("new")
	w.decree(a, &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: 2, Newcomer: newcomer}}})
	next := a.View().Validators.Successors(wire.Scheme_SCHEME_BLS)
	w.block(a, &wire.Payload{Decrees: [][]byte{a.Decree(succeed(next))}, Readings: []*wire.Reading{a.Reading(newcomer, w.nowMs)}})
	if view := a.View(); !proto.Equal(view.Validators, next) || view.Unsealed == nil {
		t.Fatalf("the validators are %v", view.Validators)
	}
	w.block(a, &wire.Payload{})
	w.block(a, &wire.Payload{Readings: []*wire.Reading{a.Reading(newcomer, w.nowMs)}})
	if set := a.View().Validators; set.Epoch != 2 || set.Scheme != wire.Scheme_SCHEME_BLS || set.Seat(newcomer.NodeKey) != 2 {
		t.Errorf("the validators are %v", set)
	}
}
