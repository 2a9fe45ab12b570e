package notary_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/notary"
	"harbourline.example/calltree/wire"
)

var (
	consortium = []byte("consortium")
	committee  = certifytest.New("cash", wire.Scheme_SCHEME_BLS)
	verifier   = certify.NewVerifier()
)

func key(seat int) order.NodeKey {
	return order.NodeKey(committee.Set.GetValidators()[seat].GetNodeKey())
}

func encode(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return encoded
}

func header(height uint64, state string) []byte {
	return encode(&wire.Header{
		Version: limits.Version, Consortium: consortium, Ledger: "cash", Height: height, StateDigest: []byte(state),
	})
}

// ledger is the notaries that are up. Messages to the others are lost.
type ledger struct {
	t        testing.TB
	notaries sync.Map
	sent     atomic.Int64
}

type link struct {
	*ledger
	from order.NodeKey
}

func (l link) Send(to order.NodeKey, message []byte) {
	l.sent.Add(1)
	if n, ok := l.notaries.Load(to); ok {
		n.(*notary.Notary).Receive(l.from, message)
	}
}

// start starts a seat after a height, with an archive that begins at height 1.
func (l *ledger) start(seat int, height uint64, archive ...*wire.Certificate) *notary.Notary {
	var others []order.NodeKey
	for other := range limits.Seats {
		if other != seat {
			others = append(others, key(other))
		}
	}
	n := notary.New(notary.Config{
		Consortium: consortium, Self: key(seat), Keys: committee.Keys[seat], Verifier: verifier, Network: link{l, key(seat)},
		Height: height, Audience: func() []order.NodeKey { return others },
		Archived: func(from uint64, count int) []*wire.Certificate {
			return archive[min(int(from)-1, len(archive)):min(int(from)-1+count, len(archive))]
		},
	})
	l.notaries.Store(key(seat), n)
	return n
}

func (l *ledger) sign(n *notary.Notary, height uint64, state string) *notary.Notary {
	if err := n.Sign(height, header(height, state), committee.Set); err != nil {
		l.t.Fatal(err)
	}
	return n
}

func (l *ledger) await(n *notary.Notary, height uint64, state string) error {
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
	defer cancel()
	certificate, err := n.Await(ctx)
	if err != nil {
		return err
	}
	if _, err := certify.Open(verifier, consortium, committee.Set, certificate); err != nil {
		l.t.Fatal(err)
	}
	if !bytes.Equal(certificate.GetHeader(), header(height, state)) {
		l.t.Fatalf("the certificate for height %d is of another header", height)
	}
	return nil
}

func (l *ledger) want(n *notary.Notary, height uint64, want error) {
	l.t.Helper()
	if err := l.await(n, height, "good"); !errors.Is(err, want) {
		l.t.Fatalf("height %d: got %v, want %v", height, err, want)
	}
}

func run(t *testing.T, test func(*ledger)) {
	synctest.Test(t, func(t *testing.T) { test(&ledger{t: t}) })
}

func TestFiveCertifyThoughEachStartedAfterTheLastHadSigned(t *testing.T) {
	run(t, func(l *ledger) {
		var notaries []*notary.Notary
		for seat := range limits.Quorum {
			notaries = append(notaries, l.sign(l.start(seat, 0), 1, "good"))
		}
		for _, n := range slices.Backward(notaries) {
			l.want(n, 1, nil)
		}
	})
}

func TestLiarsNeitherMakeUpAQuorumNorBlockOne(t *testing.T) {
	run(t, func(l *ledger) {
		first := l.sign(l.start(0, 0), 1, "good")
		digest := certify.HeaderDigest(header(1, "good"))
		wrong, _ := committee.Keys[5].Sign(wire.Scheme_SCHEME_BLS, header(1, "bad"))
		first.Receive(key(5), encode(&nodepb.Notice{Shares: []*nodepb.Share{{Height: 1, Digest: digest[:], Signature: wrong}}}))
		forged := committee.Certify(header(1, "bad"), 5, 6)
		forged.Signers = 0b11111
		first.Receive(key(6), encode(&nodepb.Notice{Shares: []*nodepb.Share{{Height: 1, Certificate: forged}}}))
		for seat := 1; seat < 4; seat++ {
			l.sign(l.start(seat, 0), 1, "good")
		}
		l.want(first, 1, context.DeadlineExceeded)
		l.sign(l.start(4, 0), 1, "good")
		l.want(first, 1, nil)
	})
}

func TestDivergenceIsSeenFromSharesAndFromACertificate(t *testing.T) {
	run(t, func(l *ledger) {
		early := l.sign(l.start(0, 0), 1, "good")
		for seat := 1; seat <= limits.Quorum; seat++ {
			l.sign(l.start(seat, 0), 1, "other")
		}
		l.want(early, 1, notary.ErrDiverged)
	})
	run(t, func(l *ledger) {
		l.start(1, 1, committee.Certify(header(1, "other")))
		l.want(l.sign(l.start(0, 0), 1, "good"), 1, notary.ErrDiverged)
	})
}

func TestReplayTakesCertificatesFromOnePeersArchive(t *testing.T) {
	const blocks = notary.Window + 20
	var archive []*wire.Certificate
	for height := uint64(1); height <= blocks; height++ {
		archive = append(archive, committee.Certify(header(height, "good")))
	}
	run(t, func(l *ledger) {
		l.start(1, blocks, archive...)
		n := l.start(0, 0)
		for height := uint64(1); height <= blocks; height++ {
			l.want(l.sign(n, height, "good"), height, nil)
		}
	})
}

func TestThreeMustSayThatACertificateIsGone(t *testing.T) {
	run(t, func(l *ledger) {
		n := l.sign(l.start(0, 0), 1, "good")
		l.start(1, 500)
		l.start(2, 500)
		guest := order.NodeKey{1}
		n.Receive(guest, encode(&nodepb.Notice{Shares: []*nodepb.Share{{Height: 1, Gone: true}}}))
		l.want(n, 1, context.DeadlineExceeded)
		l.start(3, 500)
		l.want(n, 1, notary.ErrGone)
	})
}

func TestLiarGetsFewAnswers(t *testing.T) {
	run(t, func(l *ledger) {
		n := l.sign(l.start(0, 0), 1, "good")
		before := l.sent.Load()
		for range 1000 {
			n.Receive(key(1), encode(&nodepb.Notice{Wanted: 1}))
			time.Sleep(time.Millisecond)
		}
		if answers := l.sent.Load() - before; answers != 50 {
			l.t.Errorf("a thousand questions in a second had %d answers", answers)
		}
	})
}

func FuzzReceive(f *testing.F) {
	f.Add(encode(&nodepb.Notice{Wanted: 1<<64 - 1, Shares: []*nodepb.Share{{Height: 1, Gone: true}}}))
	f.Add(encode(&nodepb.Notice{Wanted: 1, Shares: []*nodepb.Share{{Height: 1, Certificate: &wire.Certificate{Signers: 31}}}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		l := &ledger{t: t}
		n := l.sign(l.start(0, 0), 1, "good")
		n.Receive(key(1), message)
		n.Receive(key(2), message)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if certificate, err := n.Await(ctx); !errors.Is(err, context.Canceled) {
			t.Fatalf("two validators' bytes gave %v, %v", certificate, err)
		}
	})
}

func TestASplitIsDescribedByEverySeatUntilItEnds(t *testing.T) {
	run(t, func(l *ledger) {
		var notaries []*notary.Notary
		var waiting sync.WaitGroup
		for seat, state := range []string{"good", "good", "good", "good", "other", "other"} {
			n := l.sign(l.start(seat, 0), 1, state)
			notaries = append(notaries, n)
			waiting.Go(func() { _ = l.await(n, 1, state) })
		}
		time.Sleep(3 * time.Second)
		good := certify.HeaderDigest(header(1, "good"))
		for seat, n := range notaries {
			for _, want := range []string{"height 1", fmt.Sprintf("seats [0 1 2 3] signed %x", good[:8]), "seats [4 5] signed"} {
				if !strings.Contains(n.Split(), want) {
					t.Errorf("seat %d says %q, without %q", seat, n.Split(), want)
				}
			}
		}
		l.sign(l.start(6, 0), 1, "good")
		if waiting.Wait(); notaries[0].Split() != "" {
			t.Errorf("with five agreed, it still says %q", notaries[0].Split())
		}
	})
}
