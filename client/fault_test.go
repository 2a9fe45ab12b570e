package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// liar answers each item of a session as it likes.
type liar struct {
	wireconnect.ValidatorServiceHandler
	answer func(*wire.Item) *wire.Update
}

func (l liar) Session(_ context.Context, stream *connect.BidiStream[wire.SubmitRequest, wire.Update]) error {
	for {
		batch, err := stream.Receive()
		if err == nil {
			err = stream.Send(&wire.Update{})
		}
		if err != nil {
			return err
		}
		for _, item := range batch.Items {
			if err := stream.Send(l.answer(item)); err != nil {
				return err
			}
		}
	}
}

func (d *door) lie(answer func(*wire.Item) *wire.Update) {
	d.become(liar{d.server, answer})
}

// forgery is a rejection of a call, under a certificate that is given.
func (d *door) forgery(item *wire.Item, certify func(header []byte) *wire.Certificate) *wire.Update {
	call := must(request.ParseCall(d.genesis.ID, item.GetCall()))
	leaf := must(proto.Marshal(outcomeLeaf(&wire.Outcome{
		Signers: call.Signers, Id: call.Id, Intent: call.Intent[:], Attempt: call.Attempt, Status: wire.Status_STATUS_REJECTED,
		ExpiresMs: call.ExpiresMs,
	})))
	root := merkle.LeafHash(nil, leaf)
	header := must(proto.Marshal(&wire.Header{Version: 1, Consortium: d.genesis.ID, Ledger: "cash", LeafRoot: root[:]}))
	return &wire.Update{Excerpts: []*wire.Excerpt{{Certificate: certify(header), Proofs: []*wire.Proof{{Leaf: leaf}}}}}
}

// Seat 0 is named as the leader, and seat 1 comes after it, so a client meets both.
func TestTwoFaultyValidatorsChangeNoOutcome(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, spoil := range map[string]func(*door){
		"dead":      func(d *door) { d.stop() },
		"censoring": func(d *door) { d.take = func([]pool.Request) bool { return true } },
		"busy":      func(d *door) { d.take = func([]pool.Request) bool { return false } },
		"frozen": func(d *door) {
			d.lie(func(*wire.Item) *wire.Update { <-d.t.Context().Done(); return &wire.Update{} })
		},
		"denying, then submitting": func(d *door) {
			d.lie(func(item *wire.Item) *wire.Update {
				d.order([]pool.Request{{Raw: item.GetCall()}})
				return &wire.Update{Declines: []*wire.Decline{{Tag: item.Tag, Code: "invalid"}}}
			})
		},
		"forging with four keys": func(d *door) {
			d.lie(func(item *wire.Item) *wire.Update {
				return d.forgery(item, func(header []byte) *wire.Certificate { return d.committee.Certify(header, 0, 1, 2, 3) })
			})
		},
		"forging under another block": func(d *door) {
			d.lie(func(item *wire.Item) *wire.Update {
				return d.forgery(item, func([]byte) *wire.Certificate { return d.committee.Seal(d.genesis.ID, &wire.Header{}) })
			})
		},
		"talking nonsense": func(d *door) {
			d.lie(func(*wire.Item) *wire.Update {
				return &wire.Update{Leader: 99, Declines: []*wire.Decline{{Tag: 1 << 60}, {}}}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t)
			spoil(s.doors[0])
			spoil(s.doors[1])
			c := s.client()
			for round := range 5 {
				payMany(t, c, fmt.Sprint("r", round, "-"), 30)
			}
			if attempts, _ := s.count(); attempts != 150 {
				t.Errorf("150 calls made %d attempts", attempts)
			}
		})
	}
}

// Validators whose clocks are behind the client's decline a call that expires too far ahead, but only for the present.
func TestThreeDenialsDoNotRejectACallThatALiarCanKeep(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	for _, d := range s.doors {
		d.lie(func(item *wire.Item) *wire.Update {
			return &wire.Update{Declines: []*wire.Decline{{Tag: item.Tag, Code: request.Invalid, Reason: "it expires too late"}}}
		})
	}
	_, err := s.client().Do(patient(t), pay("d", alice))
	wantError(t, err, client.ErrUnknown, "invalid")
}

func TestRetiredKeysCertifyNothing(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	retired := s.committee
	s.rotate(6)
	for _, d := range s.doors[:2] {
		d.lie(func(item *wire.Item) *wire.Update {
			return d.forgery(item, func(header []byte) *wire.Certificate { return retired.Certify(header) })
		})
	}
	c := s.client()
	c.Refresh(patient(t))
	for round := range 5 {
		payMany(t, c, fmt.Sprint("r", round, "-"), 3)
	}
}

func replayOf(outcome *client.Outcome) *wire.Update {
	old := outcome.Statement.Receipt()
	return &wire.Update{Excerpts: []*wire.Excerpt{{Certificate: old.Certificate, Proofs: []*wire.Proof{old.Proof}}}}
}

// A liar would otherwise be left with a signed call that outlives the ledger's memory of its id.
func TestAnOldOutcomeDoesNotAnswerACallThatExpiresLater(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	call := pay("d", alice)
	call.Expires = time.Now().Add(time.Hour)
	replay := replayOf(must(s.client().Do(patient(t), call)))
	for _, d := range s.doors {
		d.lie(func(item *wire.Item) *wire.Update {
			update := must(d.server.Submit(t.Context(), connect.NewRequest(&wire.SubmitRequest{Items: []*wire.Item{item}}))).Msg
			update.Excerpts = slices.Concat(replay.Excerpts, update.Excerpts)
			return update
		})
	}
	call.Expires = call.Expires.Add(time.Hour)
	if outcome := must(s.client().Do(patient(t), call)); outcome.ExpiresMs != call.Expires.UnixMilli() {
		t.Errorf("believed %v", outcome.Outcome)
	}
}

func TestAnOldRefusalDoesNotEndALaterAttempt(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.decide = refuseBefore(2, "conflict")
	first := pay("d", alice)
	first.Patience, first.Expires = client.OneAttempt, time.Now().Add(time.Hour)
	outcome, _ := s.client().Do(patient(t), first)
	replay := replayOf(outcome)

	// Every validator shows the old refusal, and nothing else, until the second attempt has been shown it twice.
	var replays atomic.Int32
	for _, d := range s.doors {
		d.lie(func(item *wire.Item) *wire.Update {
			if must(request.ParseCall(s.genesis.ID, item.GetCall())).Attempt == 1 || replays.Add(1) <= 2 {
				return replay
			}
			return must(d.server.Submit(t.Context(), connect.NewRequest(&wire.SubmitRequest{Items: []*wire.Item{item}}))).Msg
		})
	}
	first.Patience = time.Minute
	if outcome, err := s.client().Do(patient(t), first); err != nil || outcome.Attempt != 2 {
		t.Errorf("got %v, %v", outcome, err)
	}
}

func TestABusyLedgerIsSparedCallsThatWereNotSigned(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	var open atomic.Bool
	for _, d := range s.doors {
		d.room = func(r pool.Request) bool { return open.Load() || r.Submitter == "bob" }
	}
	c, ctx := s.client(), patient(t)
	var signed []*client.Pending
	for n := 0; ; n++ {
		call := pay(fmt.Sprint(n), alice)
		call.Patience = client.OneAttempt
		pending := c.Submit(call)
		soon, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		_, err := pending.Saved(soon)
		cancel()
		if errors.Is(err, client.ErrUnknown) && ctx.Err() == nil {
			signed = append(signed, pending)
			continue
		}
		if refusal := wantError(t, err, client.ErrRefused, "overloaded"); refusal.RetryAfter <= 0 || refusal.Attempts != 0 {
			t.Fatalf("got %+v", refusal)
		}
		break
	}
	if _, err := c.Do(ctx, pay("bystander", bob)); err != nil {
		t.Errorf("another submitter got %v", err)
	}
	open.Store(true)
	committed := 1
	for _, pending := range signed {
		if _, err := pending.Saved(ctx); err == nil {
			committed++
		} else {
			wantError(t, err, client.ErrRefused, "overloaded")
		}
	}
	if attempts, _ := s.count(); committed == 1 || attempts != committed {
		t.Errorf("the client saw %d commits, and the ledger made %d", committed, attempts)
	}
}

func TestAnUnreachableLedgerIsNamed(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	for _, d := range s.doors {
		d.stop()
	}
	pending := s.client().Submit(pay("d", alice))
	for ctx := patient(t); ctx.Err() == nil; {
		soon, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		_, err := pending.Saved(soon)
		cancel()
		if wantError(t, err, client.ErrUnknown, client.CodePending); strings.Contains(err.Error(), "validator cash-") {
			return
		}
	}
	t.Error("the error never named a validator")
}

func TestAPendingCallSaysWhyTheValidatorsAreBusy(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	for _, d := range s.doors {
		d.room = func(pool.Request) bool { return false }
	}
	pending, ctx := s.client().Submit(pay("a", alice)), patient(t)
	for {
		soon, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		_, err := pending.Saved(soon)
		cancel()
		if wantError(t, err, client.ErrUnknown, client.CodePending); strings.Contains(err.Error(), "queue is full") {
			return
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}
