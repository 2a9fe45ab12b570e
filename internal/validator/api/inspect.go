package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// exportBytes is the size past which one part of an export, or of a list of holds, is sent.
const exportBytes = 256 << 10

// Inspect implements the service.
func (s *Server) Inspect(
	ctx context.Context, req *connect.Request[wire.InspectRequest],
) (*connect.Response[wire.Inspection], error) {
	who, err := s.authorizeBy(ctx, s.lastKnown, req.Msg.Permit, "Inspect", false)
	if err != nil {
		return nil, err
	}
	var inspection *wire.Inspection
	err = s.inspecting.take(ctx, who.key, func() (err error) {
		inspection, err = s.config.Backend.Inspect(ctx)
		return err
	})
	if err != nil {
		return nil, unavailable(err)
	}
	if err := s.recheck(who, false); err != nil {
		return nil, err
	}
	if who.isShutOut() {
		inspection = outline(inspection)
	}
	return connect.NewResponse(inspection), nil
}

// outline keeps of an inspection what others need in order to accept a ledger's cut, and to see what it waits for.
func outline(whole *wire.Inspection) *wire.Inspection {
	state := whole.GetCut()
	return &wire.Inspection{
		Withheld: true, Ledger: whole.Ledger, Height: whole.Height, TimeMs: whole.TimeMs, ClockMs: whole.ClockMs,
		StateDigest: whole.StateDigest, Format: whole.Format, Era: whole.Era, NextProposal: whole.NextProposal, Limits: whole.Limits,
		Validators: whole.Validators, Rotation: whole.Rotation, Observers: whole.Observers, Sites: whole.Sites, Peers: whole.Peers,
		Cut: &wire.CutState{
			Header: state.GetHeader(), Closed: state.GetClosed(), Loss: state.GetLoss(), Unconfirmed: state.GetUnconfirmed(),
			Awaited: state.GetAwaited(), Splits: state.GetSplits(),
		},
	}
}

// Export implements the service.
func (s *Server) Export(
	ctx context.Context, req *connect.Request[wire.ExportRequest], stream *connect.ServerStream[wire.ExportResponse],
) error {
	return s.list(ctx, req.Msg.Permit, "Export", func(who viewer) error {
		var (
			part    wire.ExportResponse
			size    int
			sendErr error
		)
		err := s.config.Backend.Export(ctx, func(key string, json []byte) bool {
			part.Entries = append(part.Entries, &wire.StateEntry{Key: key, Json: bytes.Clone(json)})
			size += len(key) + len(json)
			if size >= exportBytes {
				sendErr = sendPart(ctx, s, who, stream, &part)
				part.Entries, size = part.Entries[:0], 0
			}
			return sendErr == nil
		})
		if err = errors.Join(err, sendErr); err != nil {
			return err
		}
		return sendPart(ctx, s, who, stream, &part)
	})
}

// list serves a stream that shows everyone's business.
func (s *Server) list(ctx context.Context, permit *wire.SignedPermit, method string, send func(viewer) error) error {
	who, err := s.authorizeBy(ctx, s.lastKnown, permit, method, true)
	if err != nil {
		return err
	}
	err = s.listing.of(method+string(who.key)).occupy(ctx, func() error {
		if time.Now().After(who.expires) {
			return errors.New("the permit has expired behind this key's other requests")
		}
		return cmp.Or(send(who), s.recheck(who, true)) // An empty list says something too.
	})
	switch code := connect.CodeOf(err); {
	case err == nil || code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied:
		return err
	default:
		return unavailable(err)
	}
}

// sendPart hangs up on a client that has stopped reading. A validator cannot close its store under an export.
func sendPart[Part any](ctx context.Context, s *Server, who viewer, stream *connect.ServerStream[Part], part *Part) error {
	if err := s.recheck(who, true); err != nil {
		return err
	}
	defer time.AfterFunc(limits.APIWait, visitorOf(ctx).hangUp).Stop()
	return stream.Send(part)
}
