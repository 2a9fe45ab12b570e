package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func resizing(rotation *wire.Rotation) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: rotation}}
}

// showReady executes a block with readings of some validators, and reports whether it ended the epoch.
func (w *world) showReady(l *testbed.Ledger, validators ...*wire.Validator) bool {
	payload := &wire.Payload{}
	for _, validator := range validators {
		payload.Readings = append(payload.Readings, l.Reading(validator, w.nowMs))
	}
	return must(l.Execute(payload)).Header.Next != nil
}

func (w *world) resize(l *testbed.Ledger, rotation *wire.Rotation) {
	w.t.Helper()
	w.wantAnswer(l.Name, resizing(rotation), "")
	if !w.showReady(l, l.View().Validators.After(rotation).Validators...) {
		w.t.Fatalf("%s did not change to %d seats", l.Name, rotation.Seats)
	}
	w.block(l, &wire.Payload{})
}

func TestALedgerDealsAtEverySize(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	a := w.ledger("a")
	deal := func() {
		id := fmt.Sprint("t", a.View().Validators.Epoch)
		w.submit(w.call(id, "a", "call b [ put "+id+" x ]"))
		w.settle()
		w.wantCommitted(id)
	}
	for a.View().Validators.Seats() < limits.MostSeats {
		w.resize(a, a.View().Validators.Growth(testbed.Validator(fmt.Sprint("new-", a.View().Height))))
		deal()
	}
	w.wantAnswer("a", resizing(a.View().Validators.Growth(testbed.Validator("extra"))), "4 to 31")
	for a.View().Validators.Seats() > limits.FewestSeats {
		before := a.View().Validators
		w.resize(a, before.Shrinkage(1))
		if a.View().Validators.Validators[1].Name != before.Validators[before.Seats()-1].Name {
			t.Fatal("the last validator did not move into the seat")
		}
		deal()
	}
	w.wantAnswer("a", resizing(a.View().Validators.Shrinkage(0)), "4 to 31")
}

func TestASeatIsRemovedOnlyOnceAQuorumOfTheRestIsReady(t *testing.T) {
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	w.block(a, &wire.Payload{})
	seats := a.View().Validators.Validators
	early := a.Reading(seats[5], w.nowMs)
	w.wantAnswer("a", resizing(a.View().Validators.Shrinkage(4)), "")
	if w.showReady(a, seats[:5]...) {
		t.Fatal("the leaver counted as ready")
	}
	if w.block(a, &wire.Payload{Readings: []*wire.Reading{early, a.Reading(seats[3], w.nowMs)}}).Header.Next != nil {
		t.Fatal("a reading from before the proposal counted")
	}
	if !w.showReady(a, append(slices.Clone(seats[:4]), seats[5])...) {
		t.Fatal("five of the six were not enough")
	}
}

func TestASeatIsAddedOnlyWithItsNewcomerAndAQuorum(t *testing.T) {
	w := newWorld(t, "", nil)
	a, newcomer := w.ledger("a"), testbed.Validator("newcomer")
	seats := a.View().Validators.Validators
	w.wantAnswer("a", resizing(a.View().Validators.Growth(newcomer)), "")
	if w.showReady(a, seats...) || w.showReady(a, append(slices.Clone(seats[:4]), newcomer)...) {
		t.Fatal("the seat was added too soon")
	}
	if !w.showReady(a, append(slices.Clone(seats[:5]), newcomer)...) {
		t.Fatal("six of the eight were not enough")
	}
}

func TestAChangeOfSizeIsOneStepFromThePresentSet(t *testing.T) {
	w := newWorld(t, "", nil)
	set, newcomer := w.ledger("a").View().Validators, testbed.Validator("newcomer")
	for _, wrong := range []*wire.Rotation{
		{Seat: 7, Seats: 9, Newcomer: newcomer},
		{Seat: 3, Seats: 8, Newcomer: newcomer},
		{Seat: 7, Seats: 8},
		{Seat: 3, Seats: 6, Leaver: set.Validators[2].NodeKey},
		{Seat: 3, Seats: 6, Leaver: set.Validators[3].NodeKey, Newcomer: newcomer},
		{Seat: 1 << 31, Seats: 6},
		{Seat: 3, Seats: 7},
	} {
		w.wantAnswer("a", resizing(wrong), "does not add or remove one of the 7 seats")
	}
	w.wantAnswer("a", resizing(set.Growth(set.Validators[0])), "distinct")

	w.wantAnswer("a", resizing(set.Growth(newcomer)), "")
	w.wantAnswer("a", rotation(2, testbed.Validator("other")), "waiting to change to 8 seats")
	w.wantAnswer("a", registration(w.ledger("e").View().Validators), "waiting to change to 8 seats")
	w.wantAnswer("a", resizing(&wire.Rotation{Seat: 7, Seats: 7}), "")
	if w.showReady(w.ledger("a"), append(slices.Clone(set.Validators), newcomer)...) {
		t.Error("a change that was called off took place")
	}
}

func TestOnlySevenWhileAnyPeerIsInFormat4(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(limits.SharedFormat)
	a, four := w.ledger("a"), w.ledger("e").View().Validators.Successors(wire.Scheme_SCHEME_ED25519)
	four.Validators = four.Validators[:4]
	w.wantAnswer("a", registration(four), "would not be seven")
	for _, name := range []string{"a", "b", "c", "d"} {
		if name != "a" {
			w.wantAnswer("a", resizing(a.View().Validators.Shrinkage(6)), "has switched to format 5")
			w.wantAnswer("a", registration(four), "d has switched to format 5")
		}
		must(0, w.ledger(name).Upgrade(w.nowMs))
		w.pass(1000)
	}
	w.wantAnswer("a", registration(four), "")
	w.resize(a, a.View().Validators.Shrinkage(6))
}

// The release before refuses such a handover, and a ledger must not come apart over one from a faulty peer.
func TestALedgerInFormat4FollowsNoHandoverToAnotherSize(t *testing.T) {
	for format, want := range map[uint32]int{limits.SharedFormat: 7, limits.Format: 6} {
		w := newWorld(t, "", nil)
		w.upgrade(format)
		set := w.ledger("a").View().Validators
		header := &wire.Header{Version: limits.Version, Consortium: testbed.Consortium, Ledger: "a", Next: set.After(set.Shrinkage(6))}
		handover := testbed.Certify(set, testbed.Quorum, testbed.Encode(header))
		w.block(w.ledger("b"), &wire.Payload{Deliveries: []*wire.Delivery{{Handovers: []*wire.Certificate{handover}}}})
		if got := w.ledger("b").View().Peers["a"].Validators.Seats(); got != want {
			t.Errorf("in format %d, the peer has %d seats", format, got)
		}
	}
}

func TestAChangeOfSizeThatWouldWaitIsRefusedAtTheDoor(t *testing.T) {
	view := newWorld(t, "", nil).ledger("a").View()
	set := view.Validators
	twoDown := func(key []byte) bool { return set.Seat(key) > 1 }
	third := &request.Decree{Proposal: resizing(set.Shrinkage(6))}
	if err := view.CheckResize(third, twoDown); err == nil || !strings.Contains(err.Error(), "a-0, a-1") {
		t.Errorf("removing a third validator gave %v", err)
	}
	for _, rotation := range []*wire.Rotation{set.Shrinkage(0), set.Growth(testbed.Validator("newcomer"))} {
		if err := view.CheckResize(&request.Decree{Proposal: resizing(rotation)}, twoDown); err != nil {
			t.Error(err)
		}
	}
}
