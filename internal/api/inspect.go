package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/request"
	"harbourline.example/calltree/wire"
)

// viewer is the signer of a good permit.
type viewer struct {
	name string
	// seesAll is set for an auditor, and for one of this ledger's validators, which has the data anyway.
	seesAll bool
}

// authorize checks a permit for one method, on a validator that has caught up.
// If it is to see all, its signer must be one who does.
func (s *Server) authorize(ctx context.Context, signed *wire.SignedPermit, method string, all bool) (signer string, err error) {
	view, err := s.ready()
	if err != nil {
		return "", err
	}
	who, err := s.identify(view, signed, method)
	if err != nil {
		return "", connect.NewError(connect.CodeUnauthenticated, err)
	}
	vouch(ctx)
	if all && !who.seesAll {
		err := fmt.Errorf("only auditors and validators see other members' business, and %s is neither", who.name)
		return "", connect.NewError(connect.CodePermissionDenied, err)
	}
	return who.name, nil
}

func (s *Server) identify(view *ledger.View, signed *wire.SignedPermit, method string) (viewer, error) {
	permit, err := request.ParsePermit(s.config.Consortium, signed)
	if err != nil {
		return viewer{}, err
	}
	if err := s.checkLedger(permit.Ledger); err != nil {
		return viewer{}, err
	}
	if permit.Method != method {
		return viewer{}, fmt.Errorf("the permit is for %.80q, not %s", permit.Method, method)
	}
	if left := time.Until(time.UnixMilli(permit.ExpiresMs)); left < 0 || left > limits.PermitLife {
		return viewer{}, fmt.Errorf("the permit must expire within the next %v; check the clock", limits.PermitLife)
	}
	who := viewer{name: permit.Signer, seesAll: true}
	if seated(view, permit.Claim) == nil {
		if err := checkMember(view, permit.Signer, permit.Claim); err != nil {
			return viewer{}, err
		}
		who.seesAll = view.Members[permit.Signer].Auditor
	}
	if !s.config.Verifier.Signatures([]identity.Claim{permit.Claim})[0] {
		return viewer{}, errors.New("the permit's signature does not match")
	}
	return who, nil
}

// Inspect implements the service.
func (s *Server) Inspect(
	ctx context.Context, req *connect.Request[wire.InspectRequest],
) (*connect.Response[wire.Inspection], error) {
	if _, err := s.authorize(ctx, req.Msg.Permit, "Inspect", false); err != nil {
		return nil, err
	}
	inspection, err := s.config.Backend.Inspect(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(inspection), nil
}

// Holds implements the service.
func (s *Server) Holds(
	ctx context.Context, req *connect.Request[wire.HoldsRequest], stream *connect.ServerStream[wire.HoldsResponse],
) error {
	if _, err := s.authorize(ctx, req.Msg.Permit, "Holds", true); err != nil {
		return err
	}
	holds, err := s.config.Backend.Holds(ctx, req.Msg.Key, req.Msg.Root)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	for part := range slices.Chunk(holds, limits.APIHolds) {
		if err := stream.Send(&wire.HoldsResponse{Holds: part}); err != nil {
			return err
		}
	}
	return nil
}

// Export implements the service.
func (s *Server) Export(
	ctx context.Context, req *connect.Request[wire.ExportRequest], stream *connect.ServerStream[wire.ExportResponse],
) error {
	if _, err := s.authorize(ctx, req.Msg.Permit, "Export", true); err != nil {
		return err
	}
	var (
		part    wire.ExportResponse
		size    int
		sendErr error
	)
	err := s.config.Backend.Export(ctx, func(key string, json []byte) bool {
		part.Entries = append(part.Entries, &wire.StateEntry{Key: key, Json: bytes.Clone(json)})
		if size += len(key) + len(json); size >= updateBytes/4 {
			sendErr = stream.Send(&part)
			part.Entries, size = part.Entries[:0], 0
		}
		return sendErr == nil
	})
	if err = errors.Join(err, sendErr); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return stream.Send(&part)
}
