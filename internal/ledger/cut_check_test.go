package ledger_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/sites"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestAnEnactedRotationOutlivesACut(t *testing.T) {
	newcomer := testbed.Validator("newcomer")
	for name, change := range map[string]func(*wire.ValidatorSet) *wire.Rotation{
		"replacement": func(*wire.ValidatorSet) *wire.Rotation { return &wire.Rotation{Seat: 3, Newcomer: newcomer} },
		"growth":      func(set *wire.ValidatorSet) *wire.Rotation { return set.Growth(newcomer) },
		"shrinkage":   func(set *wire.ValidatorSet) *wire.Rotation { return set.Shrinkage(3) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newCutWorld(t, nil)
			w.run()
			a := w.ledger("a")
			waiting, next := change(a.View().Validators), slices.Clone(a.View().Validators.Validators)
			if cause := w.enact("a", resizing(waiting)); cause != "" {
				t.Fatal(cause)
			}
			next[5] = testbed.Validator("substitute")
			file := must(a.Cut(a.Checkpoint(), ledger.CutTerms{Next: next}))

			w.accept(file, "b", "c", "d")
			want, payload := a.View().Validators.After(waiting), &wire.Payload{}
			for _, v := range want.Validators {
				payload.Readings = append(payload.Readings, a.Reading(v, w.nowMs))
			}
			w.block(a, payload)
			w.run()
			if got := a.View().Validators; !proto.Equal(got, want) {
				t.Fatalf("the validators are %v", got)
			}
			w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
			w.run()
			w.expect(map[string]bool{"a": true, "b": true}, "k")
		})
	}
}

func TestNoCutKeepsAValidatorThatWasVotedOut(t *testing.T) {
	w := newCutWorld(t, nil)
	a, newcomer := w.ledger("a"), testbed.Validator("newcomer")
	w.enact("a", rotation(3, newcomer))
	next := slices.Clone(a.View().Validators.Validators)
	next[5] = newcomer
	if _, err := a.DraftCut(ledger.CutTerms{Next: next}); err == nil {
		t.Error("a cut has given the newcomer another seat, and kept the leaver")
	}
	next[3] = testbed.Validator("substitute")
	must(a.Cut(a.Checkpoint(), ledger.CutTerms{Next: next}))
	if waiting := a.View().Rotation; waiting != nil {
		t.Errorf("the leaver has gone, and yet %v waits", waiting)
	}
}

func TestADrafterCanHideNothingInACutsHeader(t *testing.T) {
	a := newCutWorld(t, nil).ledger("a")
	file := must(a.DraftCut(ledger.CutTerms{}))
	if err := a.CheckDraft(cut.Of(file)); err != nil {
		t.Fatal(err)
	}
	for name, forge := range map[string]func(*wire.Header){
		"statements":   func(h *wire.Header) { h.LeafRoot[0] ^= 1 },
		"time":         func(h *wire.Header) { h.TimeMs++ },
		"anchors":      func(h *wire.Header) { h.Earlier = nil },
		"older format": func(h *wire.Header) { h.StateDigest[len(h.StateDigest)-1]-- },
		"wholeness":    func(h *wire.Header) { h.Cut.Whole = true },
	} {
		header := cut.Of(file)
		if forge(header); a.CheckDraft(header) == nil {
			t.Errorf("a draft with false %s has passed", name)
		}
	}
}

func TestACutRevivesNoKeyThatAPeerHasRetired(t *testing.T) {
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	for _, name := range []string{"a", "c"} {
		w.enact(name, &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "alice", PublicKey: testbed.KeyOf("n")}}})
	}
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	if view := w.ledger("a").View(); view.Cut.Closed || view.Members["alice"] != nil {
		t.Errorf("the members are %v, with %v", view.Members, view.Cut)
	}
}

func TestACutPlacesItsNewcomers(t *testing.T) {
	a := newCutWorld(t, nil).ledger("a")
	next := slices.Clone(a.View().Validators.Validators)
	next[3] = testbed.Validator("newcomer")
	must(a.Cut(a.Checkpoint(), ledger.CutTerms{Next: next, Sites: []*wire.Placement{{Validator: "newcomer", Site: "north"}}}))
	if site := sites.Of(a.View().Sites, "newcomer"); site != "north" {
		t.Errorf("the newcomer's site is %q", site)
	}
}

func TestACutLetsNoNodeBackThatTookASeatAndLostIt(t *testing.T) {
	w := newCutWorld(t, nil)
	a, eve := w.ledger("a"), testbed.Validator("eve")
	handOver := func() {
		payload := &wire.Payload{}
		for _, v := range a.View().Validators.After(a.View().Rotation).Validators {
			payload.Readings = append(payload.Readings, a.Reading(v, w.nowMs))
		}
		w.block(a, payload)
		w.run()
	}
	w.enactAtA(observation(eve))
	w.enact("a", resizing(a.View().Validators.Growth(eve)))
	kept := a.Checkpoint()
	handOver()
	w.enact("a", resizing(a.View().Validators.Shrinkage(7)))
	handOver()
	must(a.Cut(kept, ledger.CutTerms{Handovers: a.View().Handovers}))
	if view := a.View(); view.Validators.Epoch != 3 || view.Rotation != nil || view.IsObserver(eve.NodeKey) {
		t.Errorf("in epoch %d, a seat waits: %t; eve observes: %t", view.Validators.Epoch, view.Rotation != nil,
			view.IsObserver(eve.NodeKey))
	}
}
