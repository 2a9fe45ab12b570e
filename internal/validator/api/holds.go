package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// longList is the number of holds from which only one list is in memory at a time, whoever asks.
const longList = 50_000

// Holds implements the service.
func (s *Server) Holds(
	ctx context.Context, req *connect.Request[wire.HoldsRequest], stream *connect.ServerStream[wire.HoldsResponse],
) error {
	if req.Msg.Id != "" && (req.Msg.Key != "" || req.Msg.Root != "") {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("an id cannot be combined with a key or a root"))
	}
	return s.list(ctx, req.Msg.Permit, "Holds", func(who viewer) error {
		list := func() (holds []*wire.HoldDetail, err error) {
			err = s.inspecting.take(ctx, who.key, func() (err error) {
				holds, err = s.config.Backend.Holds(ctx, req.Msg)
				return err
			})
			return holds, err
		}
		return s.listingLong.serveHolds(ctx, list, func(part *wire.HoldsResponse) error { return sendPart(ctx, s, who, stream, part) })
	})
}

// serveHolds takes the place while it sends a long list. If another has it, the list is dropped, and made again once it is free.
func (p place) serveHolds(
	ctx context.Context, list func() ([]*wire.HoldDetail, error), send func(*wire.HoldsResponse) error,
) error {
	holds, err := list()
	switch {
	case err != nil:
		return err
	case len(holds) < longList:
		return sendHolds(holds, send)
	}
	select {
	case p <- struct{}{}:
		defer func() { <-p }()
		return sendHolds(holds, send)
	default:
	}
	return p.occupy(ctx, func() error {
		fresh, err := list()
		if err != nil {
			return err
		}
		return sendHolds(fresh, send)
	})
}

// sendHolds cuts a list into replies by their number and by their bytes.
func sendHolds(holds []*wire.HoldDetail, send func(*wire.HoldsResponse) error) error {
	for len(holds) > 0 {
		count := 0
		for size := 0; count < min(len(holds), limits.APIHolds) && size < exportBytes; count++ {
			size += holds[count].SizeVT()
		}
		if err := send(&wire.HoldsResponse{Holds: holds[:count]}); err != nil {
			return err
		}
		holds = holds[count:]
	}
	return nil
}
