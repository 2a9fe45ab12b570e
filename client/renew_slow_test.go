package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// slowAnswers holds each request for handovers or an anchor for a time.
type slowAnswers struct {
	wireconnect.ValidatorServiceHandler
	handovers, anchor time.Duration
	pruned            bool
}

func delay(ctx context.Context, length time.Duration) error {
	select {
	case <-time.After(length):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slowAnswers) Handovers(
	ctx context.Context, req *connect.Request[wire.HandoversRequest],
) (*connect.Response[wire.HandoversResponse], error) {
	if err := delay(ctx, s.handovers); err != nil {
		return nil, err
	}
	return s.ValidatorServiceHandler.Handovers(ctx, req)
}

func (s slowAnswers) Anchor(
	ctx context.Context, req *connect.Request[wire.AnchorRequest],
) (*connect.Response[wire.AnchorResponse], error) {
	if err := delay(ctx, s.anchor); err != nil {
		return nil, err
	}
	if s.pruned {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("that history is gone"))
	}
	return s.ValidatorServiceHandler.Anchor(ctx, req)
}

func TestRenewWaitsForSlowAnswersUntilItsDeadline(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]slowAnswers{
		"handovers": {handovers: 4 * time.Second},
		"anchor":    {anchor: 2 * client.DefaultPatience},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, saved := scriptWithOldReceipt(t)
				for _, d := range s.doors {
					slow.ValidatorServiceHandler = d.server
					d.become(slow)
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				if err := s.client().Renew(ctx, saved); err != nil || len(saved.GetAnchor()) == 0 {
					t.Errorf("the anchor has %d bytes: %v", len(saved.GetAnchor()), err)
				}
			})
		})
	}
}

func TestTwoValidatorsCannotUseUpTheDeadlineOfRenew(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, saved := scriptWithOldReceipt(t)
		for seat, d := range s.doors {
			if d.become(slowAnswers{ValidatorServiceHandler: d.server, pruned: true}); seat < seven.Faulty {
				d.become(slowAnswers{ValidatorServiceHandler: d.server, anchor: 2 * time.Hour})
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := s.client().Renew(ctx, saved); !errors.Is(err, client.ErrRefused) || ctx.Err() != nil {
			t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
		}
	})
}

func scriptWithOldReceipt(t *testing.T) (*script, *wire.Receipt) {
	t.Helper()
	s := newScriptOn(t, listenInMemory)
	saved := must(s.client().Do(patient(t), pay("a", alice))).Statement.Receipt()
	must(s.client().Do(patient(t), pay("b", alice))) // The only block of an epoch needs no anchor.
	leaver := s.doors[6]
	s.seat(6, listenInMemory)
	leaver.stop()
	return s, saved
}

// noHandovers has missed every rotation, or says that it has.
type noHandovers struct {
	wireconnect.ValidatorServiceHandler
}

func (noHandovers) Handovers(
	context.Context, *connect.Request[wire.HandoversRequest],
) (*connect.Response[wire.HandoversResponse], error) {
	return connect.NewResponse(new(wire.HandoversResponse)), nil
}

func TestTwoStaleValidatorsAndTwoLiarsCannotHideAHandover(t *testing.T) {
	t.Parallel()
	for othersTake, want := range map[time.Duration]error{5 * time.Second: nil, time.Hour: client.ErrRefused} {
		synctest.Test(t, func(t *testing.T) {
			s, saved := scriptWithOldReceipt(t)
			for seat, d := range s.doors {
				if d.become(slowAnswers{ValidatorServiceHandler: d.server, handovers: othersTake}); seat < seven.Quorum-1 {
					d.become(noHandovers{d.server})
				}
			}
			if err := s.client().Renew(patient(t), saved); !errors.Is(err, want) || err == nil && len(saved.Anchor) == 0 {
				t.Errorf("the others take %v, and the anchor has %d bytes: %v", othersTake, len(saved.Anchor), err)
			}
		})
	}
}

func TestRenewNeedsAQuorumOnlyToLeaveAReceiptAsItIs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, old := scriptWithOldReceipt(t)
		present := must(s.client().Do(patient(t), pay("c", alice))).Statement.Receipt()
		for up := seven.Seats; up > 0; up-- {
			if err := s.client().Renew(patient(t), present); errors.Is(err, client.ErrRefused) != (up < seven.Quorum) {
				t.Errorf("with %d validators, a receipt of the present epoch gives %v", up, err)
			}
			old.Anchor = nil
			if err := s.client().Renew(patient(t), old); err != nil || len(old.Anchor) == 0 {
				t.Errorf("with %d validators, the anchor has %d bytes: %v", up, len(old.Anchor), err)
			}
			s.doors[up-1].stop()
		}
	})
}
