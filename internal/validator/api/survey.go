package api

import (
	"context"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Survey implements the service.
func (s *Server) Survey(
	ctx context.Context, req *connect.Request[wire.SurveyRequest],
) (*connect.Response[wire.SurveyResponse], error) {
	who, err := s.authorize(ctx, req.Msg.Permit, "Survey", true)
	if err != nil {
		return nil, err
	}
	if err := request.CheckName("contract", req.Msg.Contract); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	isValidator := who.judged.Validators.Seat(who.key) >= 0 || who.judged.IsObserver(who.key)
	var found *wire.SurveyResponse
	err = s.surveying.take(ctx, who.key, func() (err error) {
		found, err = s.config.Survey(ctx, req.Msg.Contract, isValidator)
		return err
	})
	if err != nil {
		return nil, unavailable(err)
	}
	if err := s.recheck(who, true); err != nil {
		return nil, err
	}
	return connect.NewResponse(found), nil
}
