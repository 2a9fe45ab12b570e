package blockpath

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

func sharesIn(message proto.Message) []*nodepb.Share {
	notice, _ := message.(*nodepb.Notice)
	return notice.GetShares()
}

func (l *toy) awaitCertificate(within time.Duration, seats ...int) {
	l.w.t.Helper()
	height := l.View().Height
	for _, seat := range seats {
		l.w.until(fmt.Sprint("seat ", seat, " has the certificate"), within, func() bool { return l.seat(seat).certified >= height })
	}
}

// block has a ledger make one block.
func (l *toy) block() {
	l.w.t.Helper()
	l.await(l.seat(l.leader).submit("alice", "put"), crossing)
}

func TestOnlyAFollowerWithClientsHasItsCertificateAtOnce(t *testing.T) {
	w := newWorld(t)
	w.cash.await(w.cash.seat(3).submit("alice", "put"), crossing)
	if w.cash.awaitCertificate(2*ms, 0, 3); w.cash.seat(4).certified == w.cash.View().Height {
		t.Error("a follower without clients was hurried")
	}
	w.cash.awaitCertificate(3*leastGap, 1, 2, 4, 5, 6)
}

func TestFiveCertifyThoughTheLeaderIsDeadAndTheirFirstSharesWereLost(t *testing.T) {
	w := newWorld(t)
	w.tamper = func(_, _ *validator, message proto.Message) bool { return sharesIn(message) == nil }
	w.cash.block()
	w.cash.seat(0).dead, w.cash.seat(1).dead = true, true
	w.run(time.Second)
	w.tamper = nil
	w.cash.awaitCertificate(time.Second, 2, 3, 4, 5, 6)
}

func TestALeaderThatWithholdsCertificatesIsReplaced(t *testing.T) {
	w := newWorld(t)
	w.tamper = func(from, _ *validator, message proto.Message) bool {
		return from != w.cash.seat(0) || sharesIn(message) == nil
	}
	if w.cash.load(1500*ms, "put"); w.cash.changes != 1 || !strings.Contains(w.log.String(), withholding) {
		t.Fatalf("%d changes of leader\n%s", w.cash.changes, &w.log)
	}
}

func TestLiarsNeitherMakeUpAQuorumNorBlockOne(t *testing.T) {
	w := newWorld(t)
	l, silent := w.cash, true
	w.tamper = func(from, _ *validator, message proto.Message) bool {
		for _, share := range sharesIn(message) {
			switch from {
			case l.seat(4):
				return !silent
			case l.seat(5):
				share.Signature, share.Certificate = make([]byte, len(share.Signature)), nil
			case l.seat(6):
				share.Certificate = testbed.Certify(l.View().Validators, 0b1100000, l.blocks[share.Height-1].Result.HeaderBytes)
				share.Certificate.Signers, share.Signature = testbed.Quorum, nil
			}
		}
		return true
	}
	l.block()
	if w.run(time.Second); l.seat(0).certified == l.View().Height {
		t.Fatal("four honest shares made a certificate")
	}
	silent = false
	l.awaitCertificate(time.Second, 0, 1, 2, 3)
}

// diverge makes some seats compute another header for the next block.
func (l *toy) diverge(seats ...int) {
	l.ordering = leastGap
	height := len(l.blocks)
	l.seat(0).submit("alice", "put")
	l.w.until("there is a block", crossing, func() bool { return len(l.blocks) > height })
	for _, seat := range seats {
		v, b := l.seat(seat), *l.blocks[height]
		result := *b.Result
		result.HeaderBytes, b.Result, b.Began, v.next = append([]byte{0x78, 1}, result.HeaderBytes...), &result, l.w.now, v.next+1
		b.Signed, _ = v.Sign(b.Result, v.view.Validators)
		v.step(func() { v.Executed(l.w.now, b) })
	}
}

func TestDivergenceIsSeenFromSharesAndFromACertificate(t *testing.T) {
	for _, odd := range []int{0, 3} {
		w := newWorld(t)
		w.cash.diverge(odd)
		w.until("it has stopped", time.Second, func() bool { return errors.Is(w.cash.seat(odd).err, ErrDiverged) })
		w.cash.awaitCertificate(time.Second, 1, 2, 4)
	}
}

func TestASplitIsDescribedByEverySeatUntilItEnds(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	l.seat(6).slow = 4 * time.Second
	l.diverge(4, 5)
	height := l.View().Height
	w.run(3 * time.Second)
	good := certify.HeaderDigest(l.blocks[height-1].Result.HeaderBytes)
	wants := []string{fmt.Sprint("height ", height), fmt.Sprintf("seats [0 1 2 3] signed %x", good[:8]), "seats [4 5] signed"}
	for seat := range 6 {
		for _, want := range wants {
			if said := l.seat(seat).Split(w.now); !strings.Contains(said, want) {
				t.Errorf("seat %d says %q, without %q", seat, said, want)
			}
		}
	}
	l.seat(6).slow = 0
	w.until("it has ended", 3*time.Second, func() bool { return l.seat(0).Split(w.now) == "" })
}

// fallBehind leaves a seat without many blocks, after which all the others restart.
func (l *toy) fallBehind(seat int) *validator {
	v := l.seat(seat)
	v.busy = true
	l.load((Window+20)*leastGap, "put")
	l.w.run(crossing)
	for other := range seven.Seats {
		if other != seat {
			l.start(l.seat(other).peer.Name)
		}
	}
	clear(v.certifier.rounds)
	v.busy = false
	return v
}

func TestReplayTakesCertificatesFromOnePeersArchive(t *testing.T) {
	w := newWorld(t)
	v := w.cash.fallBehind(3)
	w.tamper = func(from, to *validator, _ proto.Message) bool { return to != v || from == w.cash.seat(1) }
	v.execute()
	w.cash.awaitCertificate(time.Second, 3)
}

func TestThreeMustSayThatACertificateIsGone(t *testing.T) {
	w := newWorld(t)
	v := w.cash.fallBehind(3)
	clear(w.cash.certificates)
	witnesses := 2
	w.tamper = func(from, to *validator, _ proto.Message) bool { return to != v || from.seat < witnesses }
	v.execute()
	guest := &validator{peer: mesh.Peer{Key: mesh.Key{1}}}
	v.hearFrom(guest, mesh.Shares, encode(&nodepb.Notice{Shares: []*nodepb.Share{{Height: v.certified + 1, Gone: true}}}))
	w.run(2 * stuckAfter)
	w.must(v.err)
	witnesses++
	w.until("it has given up", 2*stuckAfter, func() bool { return errors.Is(v.err, ErrGone) })
}

func TestLiarGetsFewAnswers(t *testing.T) {
	w := newWorld(t)
	answers, liar := 0, w.cash.seat(2)
	liar.dead = true
	w.tamper = func(from, to *validator, message proto.Message) bool {
		if from == w.cash.seat(1) && to == liar && sharesIn(message) != nil {
			answers++
		}
		return true
	}
	for range 1000 {
		w.cash.seat(1).hearFrom(liar, mesh.Shares, encode(&nodepb.Notice{Wanted: w.cash.seat(1).certified}))
		w.run(ms)
	}
	if share := int(time.Second / time.Duration(budget.Seat) / time.Duration(2*budget.Lookup)); answers < 50 || answers > share*9/8 {
		t.Errorf("a thousand questions in a second had %d answers", answers)
	}
}

func TestAHandoverIsCertifiedByTheOldSetWithoutItsLeader(t *testing.T) {
	w := newWorld(t)
	w.cash.rotate(0)
	if handover := w.cash.View().Handovers[0]; !proto.Equal(handover, &wire.Certificate{
		Header: handover.GetHeader(), Signers: handover.GetSigners(),
		Signature: testbed.Certify(w.cash.View().Previous, handover.GetSigners(), handover.GetHeader()).GetSignature(),
	}) {
		t.Fatal("another set has signed it")
	}
	w.cash.block()
	w.cash.awaitCertificate(crossing, 0, 1)
}
