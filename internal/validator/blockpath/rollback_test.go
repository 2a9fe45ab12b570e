package blockpath

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// wantRolledBack checks that every seat has stopped.
func (l *toy) wantRolledBack() {
	l.w.t.Helper()
	for seat := range seven.Seats {
		if v := l.seat(seat); !errors.Is(v.err, ErrRolledBack) {
			l.w.t.Errorf("%s has certified block %d, and ended with %v", v.peer.Name, v.certified, v.err)
		}
	}
}

func (l *toy) enact(proposal *wire.Proposal) {
	l.w.t.Helper()
	v, before := l.seat(l.leader), l.View().Enacted
	v.step(func() { v.Submit(l.w.now, []pool.Request{{Kind: pool.Decree, Raw: l.Decree(proposal)}}) })
	l.w.until("the proposal is enacted", time.Second, func() bool { return l.View().Enacted > before })
	l.w.run(300 * ms)
}

// registerLater has cash register a ledger that never runs.
func (w *world) registerLater(t *testing.T) {
	later := &wire.ValidatorSet{Ledger: "later", Scheme: w.fx.View().Validators.GetScheme()}
	for seat := range seven.Seats {
		later.Validators = append(later.Validators, testbed.Validator(fmt.Sprint("later", seat)))
	}
	w.cash.each(func(v *validator) {
		known := v.Validators
		v.Validators = func(name string) *wire.ValidatorSet {
			if name == "later" {
				return later
			}
			return known(name)
		}
	})
	w.cash.enact(&wire.Proposal{Change: &wire.Proposal_Peer{Peer: later}})
	if w.cash.View().Peers["later"] == nil {
		t.Fatal("the ledger was not registered")
	}
}

func TestABackupFromBeforeARegistrationDoesNotRunOn(t *testing.T) {
	w := newWorld(t)
	rollBack := w.cash.rollBack()
	w.registerLater(t)
	rollBack()
	w.cash.restart()
	w.run(2 * time.Second)
	w.cash.wantRolledBack()
}

func TestALedgerThatWasPutBackToBeforeARotationStops(t *testing.T) {
	w := newWorld(t)
	rollBack := w.cash.rollBack()
	w.cash.rotate(6)
	w.cross(slowCrossing)
	w.settle()
	rollBack()
	w.cash.restart()
	w.run(2 * time.Second)
	w.cash.wantRolledBack()
}

func TestAPeerStopsALedgerThatWasPutBackAndHasSeatedOtherKeys(t *testing.T) {
	w := newWorld(t)
	rollBack := w.cash.rollBack()
	w.cash.rotate(4)
	w.cash.seat(5).dead, w.cash.seat(6).dead = true, true // So the newcomer is among the signers of the peer's certificate.
	w.cross(slowCrossing)
	w.settle()
	w.tamper = partition
	rollBack()
	w.cash.restart()
	w.run(2 * time.Second)
	w.cash.rotate(4)
	w.tamper = nil
	w.run(10 * time.Second)
	w.cash.wantRolledBack()
}

// The peer was cut off during the rotation, and its validators have the handover only from their operators' checkpoint.
func TestAHandoverThatNoBlockOfAPeerHasStopsALedgerThatWasPutBack(t *testing.T) {
	w := newWorld(t)
	rollBack := w.cash.rollBack()
	w.tamper = partition
	w.cash.rotate(6)
	lost := w.cash.View().Handovers[0]
	w.fx.each(func(v *validator) {
		v.Followed = func(_ string, epoch uint64) *wire.Certificate { return map[uint64]*wire.Certificate{0: lost}[epoch] }
	})
	rollBack()
	w.run(3 * time.Second)
	w.tamper = nil
	w.cash.restart()
	w.run(5 * time.Second)
	w.cash.wantRolledBack()
}

func TestALedgerThatWasPutBackToBeforeItsFirstBatchStops(t *testing.T) {
	w := newWorld(t)
	first, err := testbed.New(testbed.Config{Members: members, Ledgers: []testbed.LedgerConfig{{Name: "cash"}, {Name: "fx"}}})
	w.must(err)
	w.cash.rollBack()()
	w.cash.Ledger, w.cash.blocks = first[0], nil
	w.cash.restart()
	w.run(2 * time.Second)
	w.cash.wantRolledBack()
}

func TestNoBlockThatABackupRulesOutIsCertified(t *testing.T) {
	w := newWorld(t)
	w.tamper = partition
	rollBack, kept := w.cash.rollBack(), w.cash.View().Height
	w.run(5 * time.Second)
	last, header := w.cash.certificates[kept+2], new(wire.Header)
	w.must(header.UnmarshalVT(last.Header))
	rollBack()
	maps.DeleteFunc(w.cash.certificates, func(height uint64, _ *wire.Certificate) bool { return height > kept })
	w.cash.restart()
	w.cash.each(func(v *validator) { v.step(func() { v.Hold(w.now, "a backup", header) }) })
	w.run(5 * time.Second)
	if w.cash.wantRolledBack(); w.cash.certificates[kept+1] != nil {
		t.Error("a second history has a certified block")
	}
}

// putBackWithClocks loses some seconds of blocks, and sets the clocks back by more. It returns the last lost header.
func (w *world) putBackWithClocks(lost time.Duration) (kept uint64, header *wire.Header) {
	rollBack := w.cash.rollBack()
	kept, header = w.cash.View().Height, new(wire.Header)
	w.run(time.Minute)
	w.cash.load(lost, "put")
	w.run(2 * time.Second)
	w.must(header.UnmarshalVT(w.fx.View().Peers["cash"].Latest.GetHeader()))
	rollBack()
	maps.DeleteFunc(w.cash.certificates, func(height uint64, _ *wire.Certificate) bool { return height > kept })
	w.cash.restart()
	w.cash.each(func(v *validator) { v.skew = time.UnixMilli(w.cash.View().TimeMs).Sub(w.now) })
	return kept, header
}

func TestALedgerThatWasPutBackWithItsClocksCertifiesNothingBelowAWitness(t *testing.T) {
	for _, witness := range []string{"a backup", "a peer"} {
		w := newWorld(t)
		kept, header := w.putBackWithClocks(time.Second)
		if witness == "a backup" {
			w.tamper = partition
			w.cash.each(func(v *validator) { v.step(func() { v.Hold(w.now, witness, header) }) })
		} else { // It is running by the time that the peer can be reached.
			w.tamper = partition
			w.run(time.Second)
			w.tamper = nil
			w.run(2 * time.Second)
			kept = w.cash.View().Height
		}
		id := w.cash.seat(0).submit("alice", "put")
		if w.run(10 * time.Second); w.cash.outcomes[id] != nil { // A recovery would have to be told which history to keep.
			t.Errorf("after the word of %s, a call has been ordered", witness)
		}
		if stopped := w.cash.rolledBack(); stopped <= seven.Faulty || w.cash.certificates[kept+1] != nil {
			t.Errorf("after the word of %s, %d seats have stopped, and block %d is certified: %t",
				witness, stopped, kept+1, w.cash.certificates[kept+1] != nil)
		}
	}
}

// Its time is that of the lost block, so only the header shows the difference.
func TestAnotherHeaderOfACertifiedHeightStopsAValidator(t *testing.T) {
	for _, ahead := range []uint64{0, 1} {
		w := newWorld(t)
		v, l := w.cash.seat(3), w.cash
		v.busy = ahead > 0
		l.await(l.seat(0).submit("alice", "put"), time.Second)
		w.run(100 * ms)
		var header wire.Header
		w.must(header.UnmarshalVT(l.certificates[l.View().Height].Header))
		header.StateDigest[0]++
		v.step(func() { v.Hold(w.now, "a client", &header) })
		v.busy = false
		v.execute()
		if w.run(time.Second); !errors.Is(v.err, ErrRolledBack) {
			t.Errorf("with a header that is %d ahead, it has ended with %v", ahead, v.err)
		}
	}
}

// Two seats die, and so two that have fallen behind must sign blocks below the one that they are shown.
func TestLaggardsThatAreShownACertificateSignWhatOthersHaveSigned(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	late := []*validator{l.seat(3), l.seat(4)}
	w.tamper = func(_, _ *validator, m proto.Message) bool { return sharesIn(m) == nil }
	for _, v := range late {
		v.busy = true
	}
	first := l.View().Height + 1
	l.load(20*ms, "put")
	shown := proto.CloneOf(l.blocks[len(l.blocks)-1].Result.Header)
	shown.Height, shown.TimeMs = shown.Height+1000, shown.TimeMs+time.Hour.Milliseconds() // It is too far off to be reached.
	l.seat(5).dead, l.seat(6).dead, l.pause, w.tamper = true, true, time.Hour, nil
	for _, v := range late {
		v.step(func() { v.Hold(w.now, "a client", shown) })
		v.busy = false
		v.execute()
	}
	w.until("the blocks are certified", 2*time.Second, func() bool { return l.certificates[first] != nil })
}

func TestAPeerStopsARunningLedgerThatWasPutBackWithItsClocks(t *testing.T) {
	for name, test := range map[string]struct{ lost, apart time.Duration }{
		"it has passed the lost block":    {0, 30 * time.Second},
		"it is far before the lost block": {3 * Window * time.Second, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			rollBack, imagedAt, kept := w.cash.rollBack(), w.now, w.cash.View().Height
			w.run(test.lost)
			w.cross(crossing)
			w.settle()
			w.tamper = partition
			rollBack()
			maps.DeleteFunc(w.cash.certificates, func(height uint64, _ *wire.Certificate) bool { return height > kept })
			w.cash.restart()
			w.cash.each(func(v *validator) { v.skew = imagedAt.Sub(w.now) })
			w.run(test.apart)
			w.tamper = nil
			w.run(20 * time.Second)
			if !slices.ContainsFunc(w.cash.all, func(v *validator) bool { return errors.Is(v.err, ErrRolledBack) }) {
				t.Error("it runs on, at block", w.cash.View().Height)
			}
		})
	}
}
