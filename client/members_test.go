package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

func (d *door) Inspect(
	ctx context.Context, req *connect.Request[wire.InspectRequest],
) (*connect.Response[wire.Inspection], error) {
	return (*d.role.Load()).Inspect(ctx, req)
}

type inspected struct {
	wireconnect.ValidatorServiceHandler
	report func() *wire.Inspection
}

func (i inspected) Inspect(context.Context, *connect.Request[wire.InspectRequest]) (*connect.Response[wire.Inspection], error) {
	if report := i.report(); report != nil {
		return connect.NewResponse(report), nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("not yet"))
}

// Two liars and one honest validator name a stolen key. The others are silent until they have been asked several times.
func TestLiarsAndALaggardCannotBringBackAReplacedKey(t *testing.T) {
	const nowMs, far = 5000, 1 << 40
	with := func(key string, height uint64, timeMs int64) *wire.Inspection {
		return &wire.Inspection{Height: height, TimeMs: timeMs, Members: []*wire.Member{{Name: "bob", PublicKey: []byte(key)}}}
	}
	for name, laggard := range map[string]*wire.Inspection{
		"behind": with("stolen", 0, nowMs), "in blocks that a cut has lost": with("stolen", far, nowMs-1),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.with(func() { s.timeMs = nowMs })
			for seat, d := range s.doors {
				var asked atomic.Int32
				d.become(inspected{d.server, func() *wire.Inspection {
					switch {
					case seat < 2:
						return with("stolen", far, far)
					case seat == 2:
						return laggard
					case asked.Add(1) < 4:
						return nil
					}
					return with("new", far, nowMs)
				}})
			}
			members, err := s.client().Members(t.Context(), alice, "cash")
			require.NoError(t, err)
			require.Equal(t, "new", string(members[0].PublicKey))
		})
	}
}

func TestAClosedLedgerGivesNoMembers(t *testing.T) {
	s := newScript(t)
	for seat := range seven.Seats {
		s.doors[seat].become(inspected{s.doors[seat].server, func() *wire.Inspection {
			return &wire.Inspection{Height: 1 << 40, TimeMs: 1 << 50, Withheld: true}
		}})
	}
	_, err := s.client().Members(t.Context(), alice, "cash")
	require.ErrorIs(t, err, client.ErrRefused)
}
