package blockpath

import (
	"errors"
	"maps"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// witnessedHeight is that of the last certificate of cash that fx has in a block.
func (w *world) witnessedHeight() uint64 {
	var header wire.Header
	w.must(header.UnmarshalVT(w.fx.View().Peers["cash"].Latest.GetHeader()))
	return header.Height
}

func TestAPeerHasACertificateOfEveryOutcomeWithinTwoSecondsAndThenAllIsQuiet(t *testing.T) {
	w := newWorld(t)
	w.run(5 * time.Second)
	w.forget()
	for _, pause := range []time.Duration{0, 0, 100 * ms, 900 * ms, 3 * time.Second} {
		w.run(pause)
		w.cash.await(w.cash.seat(0).submit("alice", "put"), time.Second)
		height := w.cash.View().Height
		w.until("fx has the certificate", 2*time.Second, func() bool { return w.witnessedHeight() >= height })
	}
	w.run(5 * time.Second)
	t.Log("messages between the ledgers for five calls:", w.messages[mesh.Relay])
	w.forget()
	if w.run(time.Minute); w.messages[mesh.Relay] > 0 {
		t.Errorf("idle ledgers have sent each other %d messages", w.messages[mesh.Relay])
	}
	w.wantNoComplaint()
}

func TestAPeerStopsALedgerThatHasLostOnlyItsOwnCalls(t *testing.T) {
	w := newWorld(t)
	rollBack := w.cash.rollBack()
	w.cash.await(w.cash.seat(0).submit("alice", "put"), time.Second)
	w.run(2 * time.Second)
	rollBack()
	w.cash.restart()
	w.run(3 * time.Second)
	w.cash.wantRolledBack()
}

// Neither ledger makes a block, as after a blackout in which both wait for their storage.
func TestAPeerAnswersOnceEnoughOfItsSeatsHaveReplayedTheirLogs(t *testing.T) {
	w := newWorld(t)
	rollBack, kept := w.cash.rollBack(), w.cash.View().Height
	w.cash.await(w.cash.seat(0).submit("alice", "put"), time.Second)
	w.run(2 * time.Second)
	rollBack()
	maps.DeleteFunc(w.cash.certificates, func(height uint64, _ *wire.Certificate) bool { return height > kept })
	for _, l := range []*toy{w.cash, w.fx} {
		l.restart()
		l.pause = time.Hour
		l.each(func(v *validator) { v.behind = true })
	}
	v, logged := w.cash.seat(1), w.fx.View().Height
	for seat := range seven.Seats {
		w.fx.seat(seat).Opened(logged + 1)
	}
	for seat := range seven.Faulty + 1 {
		if w.run(10 * time.Second); v.Witnessed() {
			t.Fatalf("the word of %d seats is an answer", seat)
		}
		w.fx.seat(seat).Opened(logged)
	}
	if w.run(10 * time.Second); !v.Witnessed() {
		t.Fatal("the peer has not answered")
	}
	w.cash.pause = 0
	w.cash.each(func(v *validator) { v.behind = false })
	w.run(5 * time.Second)
	if w.cash.wantRolledBack(); w.cash.certificates[kept+1] != nil {
		t.Error("a second history has a certified block")
	}
}

func TestACertificateOfAnEndedEpochCountsIfEnoughOfItsSignersStillHaveSeats(t *testing.T) {
	w := newWorld(t)
	ended := w.cash.View().Validators
	w.cash.rotate(0)
	w.settle()
	lost := encode(&wire.Header{Version: limits.Version, Consortium: testbed.Consortium, Ledger: "cash", Height: 1000})
	v := w.cash.seat(1)
	v.hearFrom(w.fx.seat(0), mesh.Relay, positioned(&relaypb.Position{Latest: testbed.Certify(ended, testbed.Quorum, lost)}))
	if w.run(ms); !errors.Is(v.err, ErrRolledBack) {
		t.Fatal("it has gone on with", v.err)
	}
}

func TestATimerThatIsNearDoesNotPutOffShowingAnOutcome(t *testing.T) {
	w := newWorld(t)
	v := w.cash.seat(0)
	view := *v.view
	view.ShowAtMs, view.WakeAtMs = view.TimeMs+500, view.TimeMs+3000
	v.view = &view
	v.proposer.settle(Block{Result: &ledger.Result{View: &view}}, inputs{})
	if wait := v.proposer.dueAt.Sub(v.now); wait != 500*ms {
		t.Errorf("the next block is due in %v", wait)
	}
}
