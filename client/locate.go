package client

import (
	"context"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Bookmark returns a cursor for the same place as another, with the mark that ties it to this ledger's history. It also returns
// the header of the block that the mark is from.
func (c *Client) Bookmark(ctx context.Context, signer Signer, ledger string, reached Cursor) (Cursor, *wire.Header, error) {
	return (&sources{client: c, signer: signer, ledger: ledger}).bookmark(ctx, reached)
}

func (s *sources) bookmark(ctx context.Context, reached Cursor) (Cursor, *wire.Header, error) {
	if err := s.client.checkUnmarked(s.ledger, reached); err != nil {
		return Cursor{}, nil, err
	}
	if reached.Mark == "" {
		reached = reached.inLastBlock()
	}
	header, err := s.header(ctx, reached.Height)
	if err != nil {
		return Cursor{}, nil, err
	}
	if !request.HasMark(header, reached.markBytes()) {
		return Cursor{}, nil, s.client.foreign(ctx, s.ledger, reached, "the ledger has another block at that height")
	}
	reached.Mark, reached.Cuts = markOf(header), header.Cuts
	return reached, header, nil
}

// header returns the certified header at a height.
func (s *sources) header(ctx context.Context, height uint64) (*wire.Header, error) {
	headers, err := s.headers(ctx, height, nil, func(h []*wire.Header) bool { return len(h) == 1 && h[0].Height == height })
	if err != nil {
		return nil, err
	}
	return headers[0], nil
}

// headers returns the certified headers that a validator locates, if they are the ones that are wanted.
func (s *sources) headers(
	ctx context.Context, height uint64, timeMs *int64, wanted func([]*wire.Header) bool,
) ([]*wire.Header, error) {
	ask := func(ctx context.Context, v *Validator, permit *wire.SignedPermit) ([]*wire.Header, error) {
		asked := &wire.LocateRequest{Permit: permit, Height: height, TimeMs: timeMs, Epoch: s.epoch()}
		reply, err := unary(ctx, v, v.conn.Wary.Locate, asked)
		if err != nil {
			return nil, err
		}
		if len(reply.Excerpts) == 0 && reply.Oldest > 1 {
			return nil, prunedError{reply.Oldest}
		}
		headers := make([]*wire.Header, min(len(reply.Excerpts), 2))
		for i := range headers {
			if headers[i], err = s.client.Trust().OpenHeader(s.ledger, reply.Excerpts[i]); err != nil {
				return nil, v.failure(err)
			}
		}
		if !wanted(headers) {
			return nil, v.failure(ErrOmitted)
		}
		if s.located != nil {
			s.located.Store(reply.Excerpts[0].GetCertificate())
		}
		return headers, nil
	}
	return consult(ctx, s, "Locate", ask)
}
