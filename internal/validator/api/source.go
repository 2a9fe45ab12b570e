package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"harbourline.example/calltree/wire"
)

// Source implements the service.
func (s *Server) Source(
	ctx context.Context, req *connect.Request[wire.SourceRequest],
) (*connect.Response[wire.SourceResponse], error) {
	_, err := s.authorize(ctx, req.Msg.Permit, "Source", false)
	view, unready := s.ready()
	if err := cmp.Or(err, unready); err != nil {
		return nil, err
	}
	active := view.Sources[req.Msg.Contract]
	return connect.NewResponse(&wire.SourceResponse{Version: active.GetVersion(), Source: active.GetSource()}), nil
}
