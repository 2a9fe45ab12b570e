package client

import (
	"crypto"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// module stands for a key in an HSM.
type module struct {
	crypto.Signer
	uses    atomic.Int64
	refusal error
}

func (m *module) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if m.uses.Add(1); m.refusal != nil {
		return nil, m.refusal
	}
	return m.Signer.Sign(random, digest, options)
}

// incomparable cannot be a key of a map.
type incomparable struct{ crypto.Signer }

var testConsortium = []byte("consortium")

func testFlight(t testing.TB, id int, keys ...crypto.Signer) *flight {
	call := Call{ID: fmt.Sprint(id), Method: "cash/bank.pay", Expires: time.Now().Add(time.Minute)}
	for i := range keys {
		call.Signers = append(call.Signers, Signer{Name: fmt.Sprint("signer", i)})
	}
	draft, err := newDraft(testConsortium, nil, call, 0)
	if err != nil {
		t.Fatal(err)
	}
	return &flight{draft: draft, keys: keys, paths: make([][]byte, len(keys))}
}

// signAll returns the envelopes in the order of the flights.
func signAll(flights []*flight) []*envelope {
	delivered, envelopes := make(chan *envelope, len(flights)), make([]*envelope, len(flights))
	signAttempts(flights, func(done []*envelope) {
		for _, e := range done {
			delivered <- e
		}
	})
	for range flights {
		e := <-delivered
		envelopes[slices.Index(flights, e.flight)] = e
	}
	return envelopes
}

func wantGenuine(t *testing.T, envelopes []*envelope) {
	t.Helper()
	for i, e := range envelopes {
		call, err := request.ParseCall(testConsortium, e.signed)
		if err = errors.Join(err, errors.Join(e.errs...)); err != nil || slices.Contains(identity.Verify(call.Claims), false) {
			t.Fatalf("call %d is not well signed: %v", i, err)
		}
	}
}

func TestAKeySignsOnceForABatchAndACoSignerNotAgainForARetry(t *testing.T) {
	buyer, seller := &module{Signer: certifytest.Key("buyer")}, &module{Signer: certifytest.Key("seller")}
	var flights []*flight
	for id := range identity.BatchSize + 1 {
		flights = append(flights, testFlight(t, id, buyer, seller, certifytest.Key("bank"), incomparable{certifytest.Key("odd")}))
	}
	wantGenuine(t, signAll(flights))
	flights[3].attempt++
	wantGenuine(t, signAll(flights[3:4]))
	if buyer.uses.Load() != 3 || seller.uses.Load() != 2 {
		t.Errorf("the buyer signed %d times, and the seller %d", buyer.uses.Load(), seller.uses.Load())
	}
}

func TestALoneCallHasPlainSignatures(t *testing.T) {
	envelopes := signAll([]*flight{testFlight(t, 1, certifytest.Key("buyer"), certifytest.Key("seller"))})
	wantGenuine(t, envelopes)
	var signed wire.SignedCall
	if err := signed.UnmarshalVT(envelopes[0].signed); err != nil || signed.Paths != nil {
		t.Errorf("got %v, %v", &signed, err)
	}
}

func TestASignerThatRefusesFailsOnlyItsOwnCalls(t *testing.T) {
	key, refusal := certifytest.Key("buyer"), errors.New("over the limit")
	willing, unwilling := &module{Signer: key}, &module{Signer: key, refusal: refusal}
	envelopes := signAll([]*flight{testFlight(t, 1, willing), testFlight(t, 2, willing), testFlight(t, 3, unwilling)})
	wantGenuine(t, envelopes[:2])
	if !errors.Is(envelopes[2].errs[0], refusal) {
		t.Errorf("another signer with the same public key signed for it: %v", envelopes[2].errs)
	}
}

// silent is a key that signs only once it is woken.
type silent struct {
	crypto.Signer
	woken chan struct{}
}

func (s *silent) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	<-s.woken
	return s.Signer.Sign(random, digest, options)
}

func TestAKeyThatHangsHoldsUpOnlyTheCallsThatNeedIt(t *testing.T) {
	hung, sound := &silent{certifytest.Key("seller"), make(chan struct{})}, &module{Signer: certifytest.Key("buyer")}
	var flights []*flight
	for id := range 2 * slowSigners * identity.BatchSize {
		flights = append(flights, testFlight(t, id, sound, hung))
	}
	free := []*flight{testFlight(t, -1, sound), testFlight(t, -2, certifytest.Key("bank"))}
	delivered := make(chan *envelope, len(flights)+len(free))
	signAttempts(append(flights, free...), func(done []*envelope) {
		for _, e := range done {
			delivered <- e
		}
	})
	for range free {
		if e := <-delivered; !slices.Contains(free, e.flight) {
			t.Fatal("a call was delivered without its second signature")
		}
	}
	close(hung.woken)
	for range flights {
		wantGenuine(t, []*envelope{<-delivered})
	}
}
