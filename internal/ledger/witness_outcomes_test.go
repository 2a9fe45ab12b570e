package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// sentBy runs a step, and says how many batches a ledger has sent to each peer meanwhile.
func (w *world) sentBy(name string, step func()) string {
	before := w.ledger(name).View().Peers
	step()
	var counts []string
	for _, peer := range slices.Sorted(maps.Keys(before)) {
		if sent := w.ledger(name).View().Peers[peer].Sent - before[peer].Sent; sent > 0 {
			counts = append(counts, fmt.Sprint(peer, ":", sent))
		}
	}
	return strings.Join(counts, " ")
}

// beat has every ledger make a block each second, with nothing in it.
func (w *world) beat(seconds int) {
	for range seconds {
		w.pass(1000)
		for _, l := range w.ledgers {
			w.block(l, &wire.Payload{})
		}
		w.settle()
	}
}

func TestTheNextTwoPeersAreShownEveryOutcome(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	w.greet(10) // Or else the batches in which idle ledgers first meet would be counted.
	local := func(id string) func() { return func() { w.submit(w.fresh(id, "c", "")) } }
	for _, step := range []struct {
		what string
		do   func()
		want string
	}{
		{"a call", local("t1"), "a:1 d:1"},
		{"more within the second", func() { local("t2")(); local("t3")() }, ""},
		{"the end of that second", func() { w.beat(1) }, "a:1 d:1"},
		{"a quiet minute", func() { w.beat(60) }, ""},
		{"a read", func() { w.block(w.ledger("c"), &wire.Payload{Queries: [][]byte{w.query(0, []string{"s/k"}, nil)}}) }, ""},
		{"a proposal", func() {
			w.wantAnswer("c", &wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{}}}, "")
		}, "a:1 d:1"},
	} {
		if got := w.sentBy("c", step.do); got != step.want {
			t.Errorf("%s has sent %q, want %q", step.what, got, step.want)
		}
	}
	if got := w.sentBy("d", func() { w.beat(5) }); got != "" {
		t.Errorf("a witness has sent %q", got)
	}
	w.wantAnswer("c", expulsion("d"), "")
	w.beat(5)
	if got := w.sentBy("c", local("t4")); got != "a:1 b:1" {
		t.Errorf("after an expulsion a call has sent %q", got)
	}
}

func TestFewBatchesWaitForAWitness(t *testing.T) {
	w := newWorld(t, "", nil)
	w.cut["a>c"] = true
	for n := range 200 {
		w.submit(w.fresh(fmt.Sprint("t", n), "a", ""))
		w.pass(1000)
	}
	for name, peer := range w.ledger("a").View().Peers {
		if waiting := peer.Sent - peer.Acknowledged; waiting > 70 || name == "b" && peer.Sent < 200 {
			t.Errorf("%s has been sent %d batches, of which %d wait", name, peer.Sent, waiting)
		}
	}
}

func TestOnlyABlockAfterTheLedgersOwnCutCanShowALoss(t *testing.T) {
	state, own, rival := make([]byte, sha256.Size), bytes.Repeat([]byte{1}, sha256.Size), bytes.Repeat([]byte{2}, sha256.Size)
	set := &wire.ValidatorSet{Epoch: 1}
	rotated, cut := &ledger.View{Validators: set}, &ledger.View{Validators: set, Cuts: 1, CutEpoch: 1, CutDigest: own}
	for name, test := range map[string]struct {
		view   *ledger.View
		format rule.Rule
		cuts   uint32
		after  []byte
		want   bool
	}{
		"no cut":                 {rotated, rule.CutsNamed, 0, nil, true},
		"no cut, in format 5":    {rotated, rule.Cuts, 0, nil, true},
		"its own cut":            {cut, rule.CutsNamed, 1, own, true},
		"a rival":                {cut, rule.CutsNamed, 1, rival, false},
		"an unnamed cut":         {cut, rule.Cuts, 1, nil, false},
		"a dropped rotation":     {cut, rule.CutsNamed, 0, nil, false},
		"a dropped, unnamed cut": {rotated, rule.Cuts, 1, nil, false},
	} {
		header := &wire.Header{Epoch: 1, Cuts: test.cuts, StateDigest: slices.Concat(state, test.after, []byte{byte(test.format)})}
		if got := test.view.Certifiers(header, 0) != nil; got != test.want {
			t.Errorf("a block after %s counts: %v", name, got)
		}
	}
}
