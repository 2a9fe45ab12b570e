package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sort"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	// headWait is how long a validator waits for a block that another has already shown to the client.
	headWait = 2 * time.Second
	// pageBlocks bounds the certificates that a client must check before it can use a page.
	pageBlocks = 512
	// pageTime ends a page whose blocks are far apart in storage.
	pageTime = 500 * time.Millisecond
)

// reader is one request's way into the archive.
type reader struct {
	excerpter
	past   *archive.Archive
	oldest uint64
}

// readArchive checks a permit, waits for a block, and does some work in the signer's turn at the disk. The work reads no block
// below the one that lowest returns.
func (s *Server) readArchive(
	ctx context.Context, permit *wire.SignedPermit, method string, height, epoch uint64,
	lowest func(*reader) uint64, work func(viewer, *reader) error,
) error {
	who, err := s.authorize(ctx, permit, method, false)
	if err != nil {
		return err
	}
	past := s.config.Backend.Archive()
	if past == nil {
		return errNotReady()
	}
	s.awaitBlock(ctx, past, height, headWait)
	oldest, next := past.Span()
	view := s.config.Backend.View()
	if view == nil || height >= next {
		return errNotReady()
	}
	r := &reader{newExcerpter(view, past, epoch), past, oldest}
	err = s.turnsFrom(past, lowest(r)).take(ctx, who.key, func() error { return work(who, r) })
	if err := s.recheck(who, false); err != nil {
		return err
	}
	switch {
	case errors.Is(err, errPruned):
		return s.checkPruned(past, oldest)
	case err == nil:
		return nil
	case connect.CodeOf(err) == connect.CodeUnknown:
		return unavailable(err)
	}
	return err
}

// errPruned ends a request for what is older than the archive. Its reply says only where that begins.
var errPruned = errors.New("pruned")

func (r *reader) block(height uint64) (found *nodepb.Archived, err error) {
	if height < r.oldest {
		return nil, errPruned
	}
	err = r.past.Read(height, func(block *nodepb.Archived) bool {
		found = block
		return false
	})
	if err == nil && found == nil {
		err = fmt.Errorf("%w: height %d is yet to come", archive.ErrMissing, height)
	}
	return found, err
}

func (r *reader) header(height uint64) (*wire.Header, *wire.Certificate, error) {
	block, err := r.block(height)
	if err != nil {
		return nil, nil, err
	}
	header := new(wire.Header)
	return header, block.Certificate, header.UnmarshalVT(block.Certificate.GetHeader())
}

// Postings implements the service.
func (s *Server) Postings(
	ctx context.Context, req *connect.Request[wire.PostingsRequest],
) (*connect.Response[wire.PostingsResponse], error) {
	asked, reply := req.Msg, new(wire.PostingsResponse)
	lowest := func(*reader) uint64 { return min(asked.From.GetHeight(), asked.HeadHeight) }
	err := s.readArchive(ctx, asked.Permit, "Postings", asked.HeadHeight, asked.Epoch, lowest, func(who viewer, r *reader) error {
		head, err := r.openHead(who, asked)
		if err != nil {
			return err
		}
		w := &walk{reader: r, key: head.Key, asked: asked, from: asked.From.GetHeight(), began: time.Now()}
		_, err = w.follow(head.Earlier)
		reply.Excerpts, reply.Oldest = w.excerpts, r.oldest
		return err
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(reply), nil
}

// openHead returns the head that a request shows, if this ledger has lately given it to the signer. The contract's rule was
// asked then, in the ledger's own order, so a validator needs neither the contract nor the state here.
func (r *reader) openHead(who viewer, asked *wire.PostingsRequest) (*wire.BalanceHead, error) {
	header, _, err := r.header(asked.HeadHeight)
	if err != nil {
		return nil, err
	}
	var leaf wire.Leaf
	if !merkle.Verify(header.LeafRoot, asked.Head) || leaf.UnmarshalVT(asked.Head.Leaf) != nil ||
		leaf.GetAnswer().GetHead() == nil || leaf.GetAnswer().Head.Member != who.name || !who.scope.Reads(leaf.GetAnswer().Head.Key) {
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the ledger has not given that head to %s", who.name))
	}
	if age := time.Duration(r.view.TimeMs-header.TimeMs) * time.Millisecond; age.Abs() > limits.PermitLife {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the head is over %v old", limits.PermitLife))
	}
	return leaf.GetAnswer().Head, nil
}

// walk gathers one page of a balance's postings. It reads only the blocks that it shows, and the few that lead to them.
type walk struct {
	*reader
	key   string
	asked *wire.PostingsRequest
	// from is the lowest height that is still wanted.
	from           uint64
	excerpts       []*wire.Excerpt
	shown, scanned int
	began          time.Time
}

// follow shows, oldest first, every wanted posting that some links lead to, until the page is full.
func (w *walk) follow(heights []uint64) (more bool, err error) {
	for _, height := range heights {
		if height < w.from {
			continue
		}
		block, err := w.block(height)
		if err != nil {
			return false, err
		}
		proofs, earlier := w.find(block)
		if more, err := w.follow(earlier); !more {
			return false, err
		}
		if more, err := w.show(block, proofs); !more {
			return false, err
		}
		w.from = height + 1
	}
	return true, nil
}

// find returns the balance's postings in a block, and the links of the first.
func (w *walk) find(block *nodepb.Archived) (proofs []*wire.Proof, earlier []uint64) {
	key := []byte(w.key)
	for n, encoded := range block.Leaves {
		w.scanned += leafOverhead + len(encoded)
		var leaf wire.Leaf
		if !request.IsPosting(encoded) || !bytes.Contains(encoded, key) ||
			leaf.UnmarshalVTUnsafe(encoded) != nil || leaf.GetPosting().GetKey() != w.key {
			continue
		}
		if proofs == nil {
			earlier = leaf.GetPosting().Earlier
		}
		proofs = append(proofs, &wire.Proof{Leaf: encoded, Salt: block.Salts[n], Index: archive.Index(block, n)})
	}
	return proofs, earlier
}

func (w *walk) show(block *nodepb.Archived, proofs []*wire.Proof) (more bool, err error) {
	if block.Height == w.asked.From.GetHeight() {
		proofs = proofs[before(proofs, w.asked.From.GetIndex()):]
	}
	if len(proofs) == 0 {
		return true, nil
	}
	header, tree, until, n := new(wire.Header), archive.Tree(block), w.asked.Until, 0
	if err := header.UnmarshalVT(block.Certificate.GetHeader()); err != nil {
		return false, err
	}
	for more = true; more && n < len(proofs); n++ {
		w.shown += proofs[n].SizeVT() + tree.Depth()*sha256.Size
		inside := cmp.Or(cmp.Compare(block.Height, until.GetHeight()), cmp.Compare(proofs[n].Index, until.GetIndex())) < 0
		more = inside && w.shown < pageLimit(w.asked.PageBytes)
	}
	excerpt := w.excerpt(header, block.Certificate)
	prove(excerpt, tree, proofs[:n], w.asked.SharedPaths)
	w.excerpts = append(w.excerpts, excerpt)
	w.shown += block.Certificate.SizeVT() + len(excerpt.Anchor)
	late := block.Height < w.past.LocalFrom() && time.Since(w.began) > pageTime
	return more && w.scanned < 2*scannedBytes && len(w.excerpts) < pageBlocks && !late, nil
}

// Locate implements the service.
func (s *Server) Locate(
	ctx context.Context, req *connect.Request[wire.LocateRequest],
) (*connect.Response[wire.LocateResponse], error) {
	asked, reply := req.Msg, new(wire.LocateResponse)
	var from uint64
	lowest := func(r *reader) uint64 {
		from = asked.Height
		if asked.TimeMs != nil {
			from = min(r.lowestFor(*asked.TimeMs), asked.Height)
		}
		return from
	}
	err := s.readArchive(ctx, asked.Permit, "Locate", asked.Height, asked.Epoch, lowest, func(_ viewer, r *reader) (err error) {
		reply.Oldest = r.oldest
		if asked.Height < r.oldest {
			return errPruned
		}
		first, last := asked.Height, asked.Height
		if asked.TimeMs != nil {
			if last, err = r.firstAt(*asked.TimeMs, from, asked.Height); err != nil {
				return err
			}
			first = max(last-1, 1)
			if first < r.oldest {
				return errPruned
			}
		}
		for height := first; height <= last; height++ {
			header, certificate, err := r.header(height)
			if err != nil {
				return err
			}
			reply.Excerpts = append(reply.Excerpts, r.excerpt(header, certificate))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(reply), nil
}

// lowestFor returns the height from which to search for a time. That is in storage only if the disk has nothing so old.
func (r *reader) lowestFor(timeMs int64) uint64 {
	if local := r.past.LocalFrom(); local > r.oldest {
		if header, _, err := r.header(local); err == nil && header.TimeMs < timeMs {
			return local
		}
	}
	return r.oldest
}

// firstAt returns the first block from a height on that has reached a time, given one that has.
func (r *reader) firstAt(timeMs int64, from, reached uint64) (height uint64, err error) {
	n := sort.Search(int(reached-from), func(n int) bool {
		if err != nil {
			return true
		}
		var header *wire.Header
		header, _, err = r.header(from + uint64(n))
		return header.GetTimeMs() >= timeMs
	})
	return from + uint64(n), err
}
