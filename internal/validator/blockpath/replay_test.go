package blockpath

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// replayed is a ledger whose validators have all restarted, and are about to replay one block.
type replayed struct {
	*toy
	block Block
	// other is a header of that height which they do not compute now.
	other []byte
	// shared has the seats that have let a signature of that height out.
	shared map[int]bool
}

func newReplayed(t *testing.T) *replayed { return restartForReplay(newWorld(t)) }

func restartForReplay(w *world) *replayed {
	l := w.cash
	l.each(func(v *validator) { v.dead = true })
	w.run(crossing)
	l.restart()
	l.pause = time.Hour
	l.order(nil)
	r := &replayed{toy: l, block: *l.blocks[len(l.blocks)-1], shared: map[int]bool{}}
	header := proto.CloneOf(r.block.Result.Header)
	header.StateDigest[0]++
	r.other = encode(header)
	l.each(func(v *validator) { v.behind, v.busy = true, true })
	w.tamper = func(from, _ *validator, message proto.Message) bool {
		for _, share := range sharesIn(message) {
			if from.l == l && share.GetHeight() == header.GetHeight() && share.GetSignature() != nil {
				r.shared[from.seat] = true
			}
		}
		return true
	}
	w.run(ms)
	return r
}

func (r *replayed) replay(record Record, seats ...int) {
	for _, seat := range seats {
		v, b := r.seat(seat), r.block
		v.Archived = func(from uint64, _ int) ([]*wire.Certificate, int) {
			if record.Certificate == nil || from != b.Result.View.Height {
				return nil, 0
			}
			return []*wire.Certificate{record.Certificate}, 0
		}
		b.Record, b.Began = record, r.w.now
		b.Signed, _ = v.Sign(b.Result, v.view.Validators)
		v.step(func() { v.Executed(r.w.now, b) })
	}
}

func signedRecord(header []byte) Record {
	digest := certify.HeaderDigest(header)
	return Record{Signed: digest[:]}
}

func (r *replayed) certifiedRecord(header []byte) Record {
	return Record{Certificate: testbed.Certify(r.View().Validators, testbed.Quorum, header)}
}

func (r *replayed) wantStopped(seats ...int) {
	r.w.t.Helper()
	r.w.run(3 * stuckAfter)
	for seat := range seven.Seats {
		if err := r.seat(seat).err; errors.Is(err, ErrDiverged) != slices.Contains(seats, seat) {
			r.w.t.Errorf("seat %d ended with %v", seat, err)
		}
		if r.shared[seat] && slices.Contains(seats, seat) {
			r.w.t.Errorf("seat %d has signed", seat)
		}
	}
}

var allSeats = []int{0, 1, 2, 3, 4, 5, 6}

func TestAReplayThatGivesWhatWasSignedIsCertifiedWhileTwoAreDown(t *testing.T) {
	r := newReplayed(t)
	r.seat(0).dead, r.seat(1).dead = true, true
	r.replay(signedRecord(r.block.Result.HeaderBytes), 2, 3, 4)
	r.replay(Record{}, 5, 6)
	r.awaitCertificate(time.Second, 2, 3, 4, 5, 6)
}

func TestAReplayTakesItsOwnArchivesCertificateAndSignsNothing(t *testing.T) {
	r := newReplayed(t)
	r.replay(r.certifiedRecord(r.block.Result.HeaderBytes), 3)
	r.awaitCertificate(0, 3)
	if r.wantStopped(); len(r.shared) > 0 {
		t.Errorf("these have signed: %v", r.shared)
	}
}

func TestValidatorsThatAllReplayAnotherHeaderThanTheySignedStop(t *testing.T) {
	r := newReplayed(t)
	r.each(func(v *validator) { v.SplitAt = r.block.Result.View.Height }) // Even an operator's word makes no split of that.
	r.replay(signedRecord(r.other), 0, 1, 2, 3, 4)
	r.replay(Record{}, 5, 6)
	r.w.run(3 * stuckAfter)
	for seat := range seven.Quorum {
		if err := r.seat(seat).err; !errors.Is(err, ErrDiverged) || r.shared[seat] {
			t.Errorf("seat %d ended with %v; it has signed: %v", seat, err, r.shared[seat])
		}
	}
}

func TestOneValidatorsCertificateStopsSixThatHaveNoRecord(t *testing.T) {
	r := newReplayed(t)
	r.replay(r.certifiedRecord(r.other), 6)
	r.replay(Record{}, 0, 1, 2, 3, 4, 5)
	r.wantStopped(allSeats...)
}

func TestASlowPeersCertificateIsWaitedFor(t *testing.T) {
	r := newReplayed(t)
	r.seat(6).dead = true
	r.replay(Record{}, 0, 1, 2, 3, 4, 5)
	r.w.run(stragglersFor / 2)
	r.seat(6).dead = false
	r.replay(r.certifiedRecord(r.other), 6)
	r.wantStopped(allSeats...)
}

func TestARepairedValidatorAdoptsTheCertifiedHeaderWithoutSigningIt(t *testing.T) {
	r := newReplayed(t)
	r.replay(r.certifiedRecord(r.block.Result.HeaderBytes), 0)
	r.replay(signedRecord(r.other), 6)
	r.awaitCertificate(time.Second, 6)
	if r.wantStopped(); r.shared[6] {
		t.Error("it has signed a second header for one height")
	}
}

// Seats 0 to 2 and the two liars have certified a header, and only a client has the certificate. Seats 3 and 4 were behind. The
// liars now say that they never signed it, and to the honest seats that looks like a split.
func TestLiarsAndLaggardsCannotPassACertifiedHeaderOffAsASplit(t *testing.T) {
	r := newReplayed(t)
	r.replay(signedRecord(r.other), 0, 1, 2)
	r.replay(Record{}, 3, 4, 5, 6)
	r.wantStopped(0, 1, 2)
	if r.certificates[r.block.Result.View.Height] != nil {
		t.Error("the height has been certified twice")
	}
}

func TestALedgerThatWasSplitSevenWaysCarriesOnWhenItIsRepaired(t *testing.T) {
	r := newReplayed(t)
	for seat := range seven.Seats {
		r.replay(signedRecord(append([]byte{byte(seat)}, r.other...)), seat)
	}
	r.awaitCertificate(stuckAfter, allSeats...)
}

func TestALedgerThatWasSplitFourToThreeCarriesOnWhenItsOperatorsSaySo(t *testing.T) {
	r := newReplayed(t)
	r.each(func(v *validator) { v.SplitAt = r.block.Result.View.Height })
	r.replay(signedRecord(r.other), 0, 1, 2, 3)
	r.replay(Record{}, 4, 5, 6)
	r.awaitCertificate(stuckAfter, allSeats...)
}

func TestAnOperatorsWordNeedsThreeDissenters(t *testing.T) {
	r := newReplayed(t)
	r.each(func(v *validator) { v.SplitAt = r.block.Result.View.Height })
	r.seat(5).dead, r.seat(6).dead = true, true
	r.replay(signedRecord(r.other), 0, 1, 2)
	r.replay(Record{}, 3, 4)
	r.wantStopped(0, 1, 2)
}

func TestAnOperatorsWordLapsesAWindowAfterItsHeight(t *testing.T) {
	w := newWorld(t)
	w.cash.load(2*Window*leastGap, "put")
	w.run(time.Second)
	r := restartForReplay(w)
	r.each(func(v *validator) { v.SplitAt = r.block.Result.View.Height - Window })
	r.replay(signedRecord(r.other), 0, 1, 2, 3)
	r.replay(Record{}, 4, 5, 6)
	r.wantStopped(0, 1, 2, 3)
}

func TestAnOperatorsWordCountsOnlyForTheHeightThatItNames(t *testing.T) {
	r := newReplayed(t)
	r.each(func(v *validator) { v.SplitAt = r.block.Result.View.Height + 1 })
	r.replay(signedRecord(r.other), 0, 1, 2, 3)
	r.replay(Record{}, 4, 5, 6)
	r.wantStopped(0, 1, 2, 3)
	if !strings.Contains(fmt.Sprint(r.seat(0).err), fmt.Sprint("--split-at ", r.block.Result.View.Height)) {
		t.Errorf("it does not say how to go on: %v", r.seat(0).err)
	}
}

func TestARepairedValidatorTakesASnapshotIfTheCertificateIsGone(t *testing.T) {
	w := newWorld(t)
	v := w.cash.fallBehind(3)
	clear(w.cash.certificates)
	w.cash.blocks[v.next].Record = signedRecord(nil)
	v.execute()
	w.until("it has given up", 2*stuckAfter, func() bool { return errors.Is(v.err, ErrGone) })
}

// One seat is down, so the others wait for it. The shares that they then show each other do not reach the leader.
func TestTheTimeSpentWithholdingDoesNotPutOffTheNextQuestion(t *testing.T) {
	r := newReplayed(t)
	r.seat(6).dead = true
	r.replay(Record{}, 0, 1, 2, 3, 4, 5)
	r.w.tamper = func(_, to *validator, message proto.Message) bool { return to != r.seat(0) || sharesIn(message) == nil }
	r.w.run(stragglersFor + 50*ms)
	r.w.tamper = nil
	r.w.until("the leader has the certificate", r.seat(0).patience(), func() bool { return r.seat(0).certified == r.View().Height })
}

// A power cut has taken the certificates. Two seats are down, and two had not got as far as signing.
func TestBlocksBelowAWitnessAreCertifiedAgainAfterAPowerCut(t *testing.T) {
	r := newReplayed(t)
	height, shown := r.block.Result.View.Height, proto.CloneOf(r.block.Result.Header)
	shown.Height, shown.TimeMs = height+1000, shown.TimeMs+time.Hour.Milliseconds()
	r.each(func(v *validator) { v.step(func() { v.Hold(r.w.now, "a backup", shown) }) })
	r.seat(5).dead, r.seat(6).dead = true, true
	r.replay(Record{}, 3, 4)
	r.replay(signedRecord(r.block.Result.HeaderBytes), 0, 1, 2)
	r.w.until("the block is certified", 3*time.Second, func() bool { return r.certificates[height] != nil })
}

func TestABlockBelowAWitnessThatNobodyHasSignedIsNotSignedAfterARestart(t *testing.T) {
	r := newReplayed(t)
	shown := proto.CloneOf(r.block.Result.Header)
	shown.Height, shown.TimeMs = shown.Height+1000, shown.TimeMs+time.Hour.Milliseconds()
	r.each(func(v *validator) { v.step(func() { v.Hold(r.w.now, "a backup", shown) }) })
	r.replay(Record{}, 0, 1, 2, 3, 4, 5, 6)
	if r.w.run(5 * time.Second); len(r.shared) > 0 || !strings.Contains(r.seat(1).Unreached(r.w.now), "calltree recover") {
		t.Errorf("seats %v have signed it, and one says %q", r.shared, r.seat(1).Unreached(r.w.now))
	}
}

// The others have got to the same height again, after a cut that this validator has missed.
func TestSharesFromAcrossACutShowNoDivergence(t *testing.T) {
	r := newReplayed(t)
	height, digest, absent := r.block.Result.View.Height, certify.HeaderDigest(r.other), r.seat(6)
	r.replay(Record{}, 6)
	for seat := range seven.Quorum {
		v := r.seat(seat)
		view := *v.view
		view.SignedCut, v.view = []byte("a cut"), &view
		notice := &nodepb.Notice{Shares: []*nodepb.Share{{Height: height, Digest: digest[:]}}}
		v.step(func() { v.send([]mesh.Key{absent.Self}, mesh.Shares, notice) })
	}
	if r.w.run(time.Second); absent.err != nil {
		t.Error(absent.err)
	}
}
