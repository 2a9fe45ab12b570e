package client_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/batch"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// meetCut has a client learn of a cut, as it would from a validator, and gives it time to act on that.
func (s *script) meetCut(c *client.Client) *wire.Succession {
	file := s.cut(1)
	_ = c.Trust().Follow("cash", file.Handovers) // It stops at the cut.
	time.Sleep(time.Second)
	return file
}

func TestACallThatIsRefusedAtACutIsNeverSent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		s.publish([]string{"kept"})
		var open atomic.Bool
		for _, d := range s.doors {
			d.room = func(pool.Request) bool { return open.Load() }
		}
		c := s.client()
		var calls []*client.Pending
		for n := range 20 {
			call := pay(fmt.Sprint(n), alice)
			call.Patience = time.Hour
			calls = append(calls, c.Submit(call))
			time.Sleep(50 * time.Millisecond)
		}
		again := c.Submit(pay("0", alice))
		must(0, c.Trust().Accept(s.meetCut(c)))
		_, err := again.Saved(patient(t))
		wantError(t, err, client.ErrUnknown, client.CodeUnacceptedCut)
		_, err = calls[len(calls)-1].Saved(patient(t))
		wantError(t, err, client.ErrRefused, client.CodeUnacceptedCut)
		open.Store(true)
		must(c.Do(patient(t), pay("later", alice)))
		if attempts, _ := s.count(); attempts != 1 {
			t.Errorf("the ledger has run %d calls", attempts)
		}
	})
}

func TestAChangeToAnInboxThatHasLeftIsNotRefusedAtACut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		s.publish([]string{"kept"})
		for _, d := range s.doors {
			d.take = func([]pool.Request) bool { return true }
		}
		c, call := s.client(), pay("d", alice)
		call.ContractVersion = 1
		draft := must(client.Prepare(s.genesis.ID, call))
		var asking sync.WaitGroup
		var sent, withdrawn, read error
		asking.Go(func() { _, sent = c.Send(patient(t), alice, draft) })
		asking.Go(func() { _, withdrawn = c.Withdraw(patient(t), alice, draft) })
		asking.Go(func() { _, read = c.Inbox(patient(t), alice, "cash", false) })
		time.Sleep(time.Second)
		s.meetCut(c)
		asking.Wait()
		wantError(t, sent, client.ErrUnknown, client.CodeUnacceptedCut)
		wantError(t, withdrawn, client.ErrUnknown, client.CodeUnacceptedCut)
		wantError(t, read, client.ErrRefused, client.CodeUnacceptedCut)
		_, unsent := c.Send(patient(t), alice, draft)
		wantError(t, unsent, client.ErrRefused, client.CodeUnacceptedCut)
	})
}

func TestALineWhoseCommitIsLostFailsItsBatch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		s.with(func() { s.slowApply = true })
		sender := batch.Sender{Client: s.client(), Keys: map[string]client.Signer{"alice": alice}, Parallel: 1}
		sender.Progress = sync.OnceValue(func() error {
			s.meetCut(sender.Client.(*client.Client))
			return nil
		})
		lines := []*batch.Line{{Number: 1, ID: "d", Method: "cash/bank.pay", Signers: []string{"alice"}}}
		err := sender.Send(patient(t), lines, func(r batch.Result) error { return r.Err })
		if !errors.Is(err, client.ErrUnknown) || !client.Lost(err) {
			t.Errorf("the line has ended with %v", err)
		}
	})
}
