package anchor

import (
	"crypto/sha256"
	"fmt"

	"harbourline.example/calltree/wire"
)

// Prover makes anchors from a ledger's own headers. It remembers those that it has met, since neighbours need the same
// ones, so it should last for one page or run of blocks. It is not safe for concurrent use.
type Prover struct {
	handovers []*wire.Certificate
	read      func(height uint64) ([]byte, error)
	ends      map[uint64]Header // by epoch
	headers   map[uint64]Header // by height
}

// NewProver takes a ledger's handovers from epoch 0 on, and a way to read its encoded headers. Both are trusted.
func NewProver(handovers []*wire.Certificate, read func(height uint64) ([]byte, error)) *Prover {
	return &Prover{handovers: handovers, read: read, ends: map[uint64]Header{}, headers: map[uint64]Header{}}
}

// Anchor returns the anchor of an encoded header, which is empty if the header needs none or its epoch has not ended.
// It fails if the epoch has ended and the header is not one of its own, and so it also checks blocks that are copied.
// It reads only later headers, and none that it has anchored, so a run can be checked newest first before it is stored.
func (p *Prover) Anchor(encoded []byte) ([]byte, error) {
	header, err := Decode(encoded)
	if err != nil || header.Epoch >= uint64(len(p.handovers)) {
		return nil, err
	}
	handover, err := remembered(p.ends, header.Epoch, p.end)
	if err != nil {
		return nil, err
	}
	if Beyond(handover, header) {
		return nil, &BeyondCutError{handover, header}
	}
	index, depth, covered := place(handover, header.Height)
	var path []byte
	for level := range depth {
		// The last header under the parent at this level.
		last := header
		if ahead := ^index & (2<<level - 1); ahead > 0 {
			if last, err = remembered(p.headers, header.Height+ahead, p.read); err != nil {
				return nil, fmt.Errorf("the anchor of block %d needs block %d: %w", header.Height, header.Height+ahead, err)
			}
		}
		sibling := hashAt(last.Joins, level)
		if sibling == nil {
			return nil, blame(header, ErrFalse)
		}
		if index>>level%2 == 0 {
			right := join(last.Encoded, last.Joins[:level*sha256.Size])
			sibling = right[:]
		}
		path = append(path, sibling...)
	}
	if err := Check(handover, header, path); err != nil {
		return nil, err
	}
	if covered {
		p.headers[header.Height] = header
	}
	return path, nil
}

// end returns the encoded handover that vouches for an epoch.
func (p *Prover) end(epoch uint64) ([]byte, error) {
	var ends []Header
	for _, handover := range p.handovers[epoch:] {
		end, err := Decode(handover.Header)
		if err != nil {
			return nil, err
		}
		ends = append(ends, end)
	}
	return End(ends, 0).Encoded, nil
}

func remembered(known map[uint64]Header, key uint64, read func(uint64) ([]byte, error)) (Header, error) {
	if header, ok := known[key]; ok {
		return header, nil
	}
	encoded, err := read(key)
	if err != nil {
		return Header{}, err
	}
	header, err := Decode(encoded)
	if err == nil {
		known[key] = header
	}
	return header, err
}
