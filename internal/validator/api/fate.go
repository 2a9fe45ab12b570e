package api

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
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
	if signed := fate.GetStatement(); signed != nil {
		signed.Certificate = s.certificateFrom(ctx, signed.Signatures[0].Height)
	}
	return connect.NewResponse(fate), nil
}

// certifiedWithin is how long a signed answer waits for a certificate. Another validator's will do as well.
const certifiedWithin = 500 * time.Millisecond

// published is the latest block that has been certified.
type published struct {
	height      uint64
	certificate *wire.Certificate
}

// certificateFrom returns the certificate of a block at or above a height, or nil if there is none in time.
func (s *Server) certificateFrom(ctx context.Context, height uint64) *wire.Certificate {
	if s.published.Load() == nil { // It has had no block since it started.
		_ = s.reading.take(ctx, nil, func() error { return s.recallPublished(height) })
	}
	for until := time.Now().Add(certifiedWithin); ctx.Err() == nil && time.Now().Before(until); time.Sleep(certifiedWithin / 50) {
		if latest := s.published.Load(); latest != nil && latest.height >= height {
			return latest.certificate
		}
	}
	return nil
}

func (s *Server) recallPublished(height uint64) error {
	past := s.config.Backend.Archive()
	if past == nil {
		return errNotReady()
	}
	return past.Read(height, func(block *nodepb.Archived) bool {
		s.published.CompareAndSwap(nil, &published{block.Height, proto.CloneOf(block.Certificate)})
		return false
	})
}
