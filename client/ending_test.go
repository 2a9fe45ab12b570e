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
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/wire"
)

// The notice that the commit is applied never comes, and the client learns the rest by sending its call again.
func TestTheWaitAfterACommitEndsWithoutTheNotice(t *testing.T) {
	t.Parallel()
	for code, change := range map[string]func(*wire.Outcome){
		"":               func(o *wire.Outcome) { o.Status = wire.Status_STATUS_TOO_OLD },
		client.CodeSplit: func(o *wire.Outcome) { o.DroppedBy = []string{"tax"} },
	} {
		s := newScript(t)
		s.with(func() { s.slowApply, s.statesFormat = true, 6 })
		pending := s.client().Submit(pay("d", alice))
		must(pending.Saved(patient(t)))
		s.with(func() { change(s.outcomes["alice/d"]) })
		outcome, err := pending.Applied(patient(t))
		if outcome.Status != wire.Status_STATUS_COMMITTED || code == "" && err != nil {
			t.Errorf("got %v, %v", outcome, err)
		}
		if code == "" {
			continue
		}
		wantError(t, err, client.ErrSplit, code)
		wantError(t, outcome.Err(), client.ErrSplit, code)
		_, err = s.client().Submit(pay("d", alice)).Saved(patient(t))
		wantError(t, err, client.ErrSplit, code)
	}
}

func TestACommitThatAnOlderRootHasForgottenMayBeSplit(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.with(func() { s.slowApply, s.statesFormat = true, 5 })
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
	long.Test(t)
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
