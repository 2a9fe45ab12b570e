package api

import (
	"context"

	"connectrpc.com/connect"

	"harbourline.example/calltree/wire"
)

// Fate implements the service. Its askers have no keys, and so share one place in the line for inspections.
func (s *Server) Fate(ctx context.Context, req *connect.Request[wire.FateRequest]) (*connect.Response[wire.FateResponse], error) {
	if _, err := s.ready(); err != nil {
		return nil, err
	}
	var fate *wire.FateResponse
	err := s.inspecting.take(ctx, nil, func() (err error) {
		fate, err = s.config.Fate(req.Msg)
		return err
	})
	if err != nil {
		return nil, unavailable(err)
	}
	return connect.NewResponse(fate), nil
}
