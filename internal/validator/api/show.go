package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// ErrForged is the cause when a certificate is not signed by the validators that it names.
var ErrForged = errors.New("the certificate is not genuine")

// Show implements the service. Those who show have no keys, so each connection has one place in the line. A forgery ends its
// connection, with all the requests on that, so the next one costs its sender a handshake.
func (s *Server) Show(ctx context.Context, req *connect.Request[wire.ShowRequest]) (*connect.Response[wire.ShowResponse], error) {
	view, shown, from := s.config.Backend.View(), req.Msg.Certificates, visitorOf(ctx)
	if view == nil {
		return nil, errNotReady()
	}
	if len(shown) > limits.ShownCertificates {
		err := fmt.Errorf("the request has %d certificates, and the limit is %d", len(shown), limits.ShownCertificates)
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	reply := &wire.ShowResponse{Epoch: view.Validators.GetEpoch()}
	if epoch, parted := certify.Parting(req.Msg.Handovers, view.HandoverOf); parted && req.Msg.Cuts >= view.Cuts {
		reply.PartedAt = &epoch
		return connect.NewResponse(reply), nil
	}
	for ; len(shown) > 0 && s.config.Show != nil && reply.Contradiction == ""; shown = shown[1:] {
		lacks := false
		err := from.inTurn(ctx, s.showing, func() (err error) {
			reply.Contradiction, err = s.config.Show(shown)
			if errors.Is(err, ErrForged) {
				from.hangUp()
			}
			lacks = err == nil && req.Msg.AsksIfCompared && s.config.Lacks != nil && s.config.Lacks(shown[0])
			return err
		})
		if errors.Is(err, ErrForged) {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		} else if err != nil {
			return nil, unavailable(err)
		}
		reply.Uncompared = reply.Uncompared || lacks && !s.hasStored(ctx, shown[0])
	}
	return connect.NewResponse(reply), nil
}

// hasStored reports whether a block is among those that have moved to storage. It waits in the archive's line, since every
// client's session would otherwise wait behind a slow storage.
func (s *Server) hasStored(ctx context.Context, shown *wire.Certificate) bool {
	header, err := anchor.Decode(shown.GetHeader())
	past := s.config.Backend.Archive()
	if err != nil || past == nil {
		return false
	}
	var own []byte
	err = s.turnsFrom(past, header.Height).take(ctx, nil, func() (err error) {
		own, err = past.Header(header.Height)
		return err
	})
	return err == nil && bytes.Equal(own, shown.Header)
}

// inTurn lets one of a connection's requests at a time wait for a place.
func (v *visitor) inTurn(ctx context.Context, shared place, work func() error) error {
	if v == nil {
		return shared.occupy(ctx, work)
	}
	return v.place.occupy(ctx, func() error { return shared.occupy(ctx, work) })
}
