package blockpath

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// A ledger is restored to a point that its peer has passed. Its lying leader keeps the time where the backup left it, with
// two liars' readings and one true one, so no time shows that the peer's position is from a lost history.
func TestALyingLeaderCannotMakeARestoredLedgerSign(t *testing.T) {
	for name, reachable := range map[string]bool{"its peer is cut off": false, "its peer answers": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			l := w.cash
			rollBack := l.rollBack()
			for range 30 {
				w.cross(crossing)
			}
			w.settle()
			rollBack()
			height, stopped := l.View().Height, l.View().TimeMs
			if !reachable {
				w.tamper = partition
			}
			l.censor = func(p *wire.Payload) {
				seats := l.View().Validators.GetValidators()
				p.Readings = []*wire.Reading{
					l.Reading(seats[0], stopped), l.Reading(seats[1], stopped), l.Reading(seats[2], w.now.UnixMilli()),
				}
			}
			l.restart(w.now.UnixMilli())
			l.seat(0).submit("alice", "put")
			if w.run(time.Second); l.View().Height == height || l.seat(4).certified > height || l.seat(4).confirmed {
				t.Fatalf("from height %d, it has ordered up to %d and certified up to %d", height, l.View().Height, l.seat(4).certified)
			}
		})
	}
}

// wantRolledBack checks that every seat has stopped, with no certificate past a height.
func (l *toy) wantRolledBack(certified uint64) {
	l.w.t.Helper()
	for seat := range seven.Seats {
		if v := l.seat(seat); !errors.Is(v.err, ErrRolledBack) || v.confirmed || v.certified > certified {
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

func TestAPeerThatIsStillReplayingConfirmsNoRestore(t *testing.T) {
	w := newWorld(t)
	rollBack, checkpoint, replayed := w.cash.rollBack(), w.fx.View(), len(w.fx.blocks)
	w.cross(crossing)
	w.settle()
	rollBack()
	w.fx.each(func(v *validator) {
		v.Machine, v.next, v.certified = New(v.Config, checkpoint, nil), replayed, checkpoint.Height
		v.behind, v.busy = true, true
	})
	height := w.cash.View().Height
	w.cash.restart(w.now.UnixMilli())
	w.run(3 * time.Second)
	if v := w.cash.seat(0); v.confirmed || v.certified > height {
		t.Fatal("it has believed validators that had yet to replay the blocks after their checkpoint")
	}
	w.fx.each(func(v *validator) { v.behind, v.busy = false, false; v.execute() })
	w.run(time.Second)
	w.cash.wantRolledBack(height)
}

func TestAPeerThatHoldsALostBatchForABlockConfirmsNoRestore(t *testing.T) {
	w := newWorld(t)
	rollBack := w.cash.rollBack()
	w.fx.pause = time.Hour // No block is made there.
	w.fx.proposedAt = w.now
	w.tamper = func(from, to *validator, _ proto.Message) bool { return from.l != w.fx || to.l != w.fx }
	w.cash.seat(0).submit("alice", "fx put")
	w.fx.each(func(v *validator) { v.busy = true })
	w.run(3 * time.Second)
	rollBack()
	height := w.cash.View().Height
	w.cash.restart(w.now.UnixMilli())
	w.run(time.Second)
	w.cash.wantRolledBack(height)
}

func TestARestoredLedgerWaitsForAPeerThatItsBackupHasAsExpelled(t *testing.T) {
	w := newWorld(t)
	w.cash.enact(&wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: "fx"}})
	w.cash.rollBack()()
	height := w.cash.View().Height
	w.tamper = partition
	w.cash.restart(w.now.UnixMilli())
	if w.run(3 * time.Second); w.cash.seat(0).confirmed || w.cash.seat(0).certified > height {
		t.Fatal("it has not asked a ledger that a lost block may have let back")
	}
	w.tamper = nil
	w.until("it is confirmed", time.Second, func() bool { return w.cash.seat(0).confirmed })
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
	height := w.cash.View().Height
	w.cash.restart(w.now.UnixMilli())
	w.run(2 * time.Second)
	w.cash.wantRolledBack(height)
}

func TestALedgerThatWasPutBackToBeforeARotationStops(t *testing.T) {
	w := newWorld(t)
	rollBack := w.cash.rollBack()
	w.cash.rotate(6)
	w.cross(slowCrossing)
	w.settle()
	rollBack()
	w.cash.restart(0)
	w.run(2 * time.Second)
	w.cash.wantRolledBack(math.MaxUint64)
}

// The peer was cut off during the rotation, and its validators have the handover only from their operators' checkpoint.
func TestAHandoverThatNoBlockOfAPeerHasStopsARestore(t *testing.T) {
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
	w.cash.restart(w.now.UnixMilli())
	height := w.cash.View().Height
	w.run(5 * time.Second)
	w.cash.wantRolledBack(height)
}

func TestALedgerThatWasPutBackToBeforeItsFirstBatchStops(t *testing.T) {
	w := newWorld(t)
	first, err := testbed.New(testbed.Config{Members: members, Ledgers: []testbed.LedgerConfig{{Name: "cash"}, {Name: "fx"}}})
	w.must(err)
	w.cash.rollBack()()
	w.cash.Ledger, w.cash.blocks = first[0], nil
	w.cash.restart(0)
	w.run(2 * time.Second)
	w.cash.wantRolledBack(math.MaxUint64)
}

// The backup's log had blocks past the end of an epoch, and the validator starts for a second time, from the handover.
func TestARestoredValidatorSignsNoBlockOfAnEpochThatBeginsAfterItsCheckpoint(t *testing.T) {
	w := newWorld(t)
	var rollBack func()
	w.tamper = func(*validator, *validator, proto.Message) bool {
		if rollBack == nil && w.cash.View().Unsealed != nil {
			rollBack = w.cash.rollBack()
		}
		return true
	}
	w.cash.rotate(6)
	handover := w.cash.View().Handovers[0]
	rollBack()
	height := w.cash.View().Height
	w.tamper = partition
	w.cash.restart(w.now.Add(time.Hour).UnixMilli()) // As if its leader kept the time where the backup left it.
	w.cash.each(func(v *validator) { v.FirstNew = height + 10 + MostUncertified })
	w.cash.order(encode(&wire.Payload{Version: limits.Format, Handover: handover}))
	if w.run(time.Second); w.cash.View().Height == height || w.cash.seat(1).certified > height {
		t.Fatalf("from height %d, it has ordered to %d and certified to %d", height, w.cash.View().Height, w.cash.seat(1).certified)
	}
}

// A block that is not final there yet may have a lost batch in it, of which those who answer know nothing.
func TestAPeerThatMakesNoBlocksConfirmsNoRestore(t *testing.T) {
	w := newWorld(t)
	w.fx.each(func(v *validator) { v.busy = true })
	w.cash.rollBack()()
	w.run(3 * time.Second)
	w.cash.restart(w.now.UnixMilli())
	if w.run(3 * time.Second); w.cash.seat(0).confirmed {
		t.Fatal("it has believed a ledger that stands still")
	}
	w.fx.each(func(v *validator) { v.busy = false; v.execute() })
	w.until("it is confirmed", 5*time.Second, func() bool { return w.cash.seat(0).confirmed })
}

func TestARestoreWaitsAMomentForTheLastTwoSeatsOfAPeer(t *testing.T) {
	w := newWorld(t)
	rollBack, holder := w.cash.rollBack(), w.fx.seat(6)
	w.tamper = func(from, to *validator, _ proto.Message) bool { return from.l == to.l && from != holder }
	w.cash.seat(0).submit("alice", "fx put")
	w.run(100 * ms)
	sender := w.cash.seat(0)
	holder.hearFrom(sender, mesh.Relay, encode(sender.tip.message(sender.Machine.peer("fx"), &seat{})))
	rollBack()
	height, slowUntil := w.cash.View().Height, w.now.Add(200*ms)
	w.tamper = func(from, to *validator, _ proto.Message) bool {
		return from != holder || to.l == w.cash && w.now.After(slowUntil)
	}
	w.cash.restart(w.now.UnixMilli())
	w.run(time.Second)
	w.cash.wantRolledBack(height)
}

func TestANewcomerThatWasGivenABackupSignsOnceItHasItsSeat(t *testing.T) {
	w := newWorld(t)
	l, newcomer := w.cash, testbed.Validator("newcomer")
	w.tamper = partition
	l.seat(4).dead, l.seat(5).dead = true, true
	leaver := l.seat(6)
	l.start(newcomer.GetName(), w.now.UnixMilli())
	l.enact(&wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: 6, Newcomer: newcomer}}})
	w.until("the handover is sealed", 5*time.Second, func() bool { return l.seat(6) != leaver && l.View().Unsealed == nil })
	leaver.dead = true
	height := l.View().Height
	w.until("the new seats certify a block", 5*time.Second, func() bool { return l.seat(0).certified > height })
}

// On each ledger two seats have kept their disks, and three are restored. Those that wait for nothing themselves must still
// confirm the other ledger, however long theirs has stood.
func TestTwoLedgersThatAreRestoredInPartConfirmEachOther(t *testing.T) {
	w := newWorld(t)
	w.cross(crossing)
	w.settle()
	w.tamper = partition
	for _, l := range []*toy{w.cash, w.fx} {
		l.seat(5).dead, l.seat(6).dead = true, true
		for _, v := range l.View().Validators.GetValidators()[2:5] {
			l.start(v.GetName(), w.now.UnixMilli())
		}
	}
	w.run(10 * time.Second)
	for _, l := range []*toy{w.cash, w.fx} {
		l.each(func(v *validator) { v.busy = true }) // A driver executes only so many blocks that lack a certificate.
	}
	w.run(10 * time.Second)
	w.tamper = nil
	w.until("both are confirmed", 10*time.Second, func() bool { return w.cash.seat(4).confirmed && w.fx.seat(4).confirmed })
}
