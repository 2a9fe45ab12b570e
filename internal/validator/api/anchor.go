package api

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/wire"
)

// Anchor implements the service. Its askers have no keys, and so share one place in the line for the archive.
func (s *Server) Anchor(
	ctx context.Context, req *connect.Request[wire.AnchorRequest],
) (*connect.Response[wire.AnchorResponse], error) {
	header, err := anchor.Decode(req.Msg.Header)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	view, past := s.config.Backend.View(), s.config.Backend.Archive()
	if view == nil || past == nil {
		return nil, errNotReady()
	}
	var reply wire.AnchorResponse
	err = s.turnsFrom(past, header.Height).take(ctx, nil, func() (err error) {
		reply.Anchor, err = anchor.NewProver(view.Handovers, past.Header).Anchor(req.Msg.Header)
		return err
	})
	switch {
	case errors.Is(err, anchor.ErrFalse):
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	case err != nil:
		return nil, unavailable(err)
	}
	return connect.NewResponse(&reply), nil
}
