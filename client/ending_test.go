package client_test

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// The notice that the commit is applied never comes, and the client learns the rest by sending its call again.
func TestTheWaitAfterACommitEndsWithoutTheNotice(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.with(func() { s.slowApply = true })
	pending := s.client().Submit(pay("d", alice))
	must(pending.Saved(patient(t)))
	s.with(func() { s.outcomes["alice/d"].DroppedBy = []string{"tax"} })
	outcome, err := pending.Applied(patient(t))
	if outcome.Status != wire.Status_STATUS_COMMITTED {
		t.Errorf("got %v, %v", outcome, err)
	}
	wantError(t, err, client.ErrSplit, client.CodeSplit)
	wantError(t, outcome.Err(), client.ErrSplit, client.CodeSplit)
	_, err = s.client().Submit(pay("d", alice)).Saved(patient(t))
	wantError(t, err, client.ErrSplit, client.CodeSplit)
}

func TestACommitThatAnOlderRootHasForgottenMayBeSplit(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.with(func() { s.slowApply = true })
	pending := s.client().Submit(pay("d", alice))
	must(pending.Saved(patient(t)))
	s.with(func() { s.outcomes["alice/d"].Status = wire.Status_STATUS_TOO_OLD })
	_, err := pending.Applied(patient(t))
	wantError(t, err, client.ErrUnknown, client.CodeTooOld)
}

// failing is a key that signs a number of times, and then hangs until the test ends or fails at once.
type failing struct {
	crypto.Signer
	left  atomic.Int32
	ended <-chan struct{}
}

func (f *failing) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if f.left.Add(-1) >= 0 {
		return f.Signer.Sign(random, digest, options)
	}
	if f.ended != nil {
		<-f.ended
	}
	return nil, errors.New("the module is off")
}

func TestACallAndAReadWhoseKeyHangsAreRefused(t *testing.T) {
	t.Parallel()
	c, hung := newScript(t).client(), client.Signer{Name: bob.Name, Key: &failing{Signer: bob.Key, ended: t.Context().Done()}}
	pending := c.Submit(pay("hung", hung))
	read := make(chan error, 1)
	c.GoRead(hung, "cash/bank/k", func(_ json.RawMessage, err error) { read <- err })
	must(c.Do(patient(t), pay("sound", alice)))
	_, err := pending.Saved(patient(t))
	wantError(t, err, client.ErrRefused, client.CodeSigner)
	wantError(t, <-read, client.ErrRefused, client.CodeSigner)

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := must(c.Validators("cash"))[0].Inspect(ended, hung); !errors.Is(err, context.Canceled) {
		t.Errorf("a question under a permit gave %v", err)
	}
}

// The refusal could be an old one, so a client that cannot go on must not say that nothing has changed.
func TestARefusalThatIsNotConfirmedDoesNotStandWhenTheKeyFails(t *testing.T) {
	t.Parallel()
	s, key := newScript(t), &failing{Signer: alice.Key}
	key.left.Store(1)
	s.with(func() { s.decide = func(*request.Call) *wire.Fault { return &wire.Fault{Code: "conflict"} } })
	call := pay("d", client.Signer{Name: alice.Name, Key: key})
	call.Patience = time.Hour
	_, err := s.client().Do(patient(t), call)
	wantError(t, err, client.ErrUnknown, client.CodePending)
}
