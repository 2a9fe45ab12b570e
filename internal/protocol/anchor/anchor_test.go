package anchor_test

import (
	"errors"
	"math/bits"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// epoch is the headers from height 1, which are not signed, and the handover after them.
type epoch struct {
	headers  [][]byte
	handover []*wire.Certificate
}

func newEpoch(blocks uint64) (e epoch) {
	var peaks anchor.Peaks
	for height := range blocks {
		header := must(proto.Marshal(&wire.Header{Version: 2, Height: height + 1, Joins: peaks.Joins()}))
		e.headers, peaks = append(e.headers, header), peaks.Add(header)
	}
	last := must(proto.Marshal(&wire.Header{Version: 2, Height: blocks + 1, Earlier: peaks.Commitment(blocks)}))
	e.headers, e.handover = append(e.headers, last), []*wire.Certificate{{Header: last}}
	return e
}

func TestEveryHeaderIsAnchoredFromAFewLaterOnes(t *testing.T) {
	for _, blocks := range []uint64{0, 1, 2, 3, 4, 7, 8, 9, 21, 63, 64, 1000} {
		e := newEpoch(blocks)
		handover := must(anchor.Decode(e.handover[0].Header))
		for i, encoded := range e.headers {
			header, reads := must(anchor.Decode(encoded)), 0
			path, err := anchor.NewProver(e.handover, func(height uint64) ([]byte, error) {
				if reads++; height <= header.Height || reads >= bits.Len64(blocks) {
					t.Errorf("block %d of %d: read number %d is of block %d", i+1, blocks, reads, height)
				}
				return e.headers[height-1], nil
			}).Anchor(encoded)
			if err = errors.Join(err, anchor.Check(handover, header, path)); err != nil {
				t.Fatalf("block %d of %d: %v", i+1, blocks, err)
			}
			if anchor.Check(handover, header, slices.Concat(path, make([]byte, 32))) == nil ||
				len(path) > 0 && anchor.Check(handover, header, path[32:]) == nil {
				t.Errorf("block %d of %d passes with an anchor of another length", i+1, blocks)
			}
		}
	}
}

func TestARunIsCheckedNewestFirstBeforeItIsStored(t *testing.T) {
	e := newEpoch(45)
	prover := anchor.NewProver(e.handover, func(uint64) ([]byte, error) { return nil, errors.New("nothing is stored") })
	for _, encoded := range slices.Backward(e.headers) {
		for _, spoil := range []func(*wire.Header){
			func(h *wire.Header) { h.TimeMs++ },
			func(h *wire.Header) { h.Version = 1 },
			func(h *wire.Header) { h.Joins = append(h.Joins, 0)[1:]; h.TimeMs++ },
			func(h *wire.Header) { h.Joins, h.TimeMs = nil, 1 },
		} {
			forged := must(anchor.Decode(encoded)).Header
			spoil(forged)
			if _, err := prover.Anchor(must(proto.Marshal(forged))); !errors.Is(err, anchor.ErrFalse) {
				t.Fatalf("%v: got %v", forged, err)
			}
		}
		must(prover.Anchor(encoded))
	}
}

// Only the headers that the anchor needs are made. Any hash can stand for the peaks of those between them.
func TestAnEpochOfABillionBlocks(t *testing.T) {
	const levels = 30
	headers, peaks := map[uint64][]byte{}, anchor.Peaks{}
	for level := range levels + 1 {
		for lower := range max(level-1, 0) {
			peaks[lower] = slices.Repeat([]byte{byte(level), byte(lower)}, 16)
		}
		height := uint64(1) << level
		headers[height] = must(proto.Marshal(&wire.Header{Version: 2, Height: height, Joins: peaks.Joins()}))
		peaks = peaks.Add(headers[height])
	}
	handover := must(proto.Marshal(&wire.Header{Version: 2, Height: 1<<levels + 1, Earlier: peaks.Commitment(1 << levels)}))
	reads := 0
	path, err := anchor.NewProver([]*wire.Certificate{{Header: handover}}, func(height uint64) ([]byte, error) {
		reads++
		return headers[height], nil
	}).Anchor(headers[1])
	if err != nil || reads != levels || len(path) != levels*32 {
		t.Errorf("%d bytes from %d headers: %v", len(path), reads, err)
	}
}
