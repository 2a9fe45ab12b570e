package anchor

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/wire"
)

var (
	// ErrMissing means that a header may be genuine, but that only its anchor can show it.
	ErrMissing = errors.New("it has no anchor")
	// ErrFalse means that a header is not one of its epoch's, or that its anchor is wrong.
	ErrFalse = errors.New("the handover that ended the epoch does not vouch for it")
)

// Header is a decoded header with its encoding.
type Header struct {
	*wire.Header
	Encoded []byte
}

// Decode checks nothing but a header's encoding.
func Decode(encoded []byte) (Header, error) {
	header := Header{new(wire.Header), encoded}
	if err := proto.Unmarshal(encoded, header.Header); err != nil {
		return Header{}, fmt.Errorf("the header is malformed: %w", err)
	}
	return header, nil
}

// Check refuses a header of an epoch that has ended, unless the trusted handover that ended it vouches for it.
//
// Format 1 committed to nothing, so its headers pass on their certificates alone. Only the handover can say that its
// epoch had any such headers.
func Check(handover, header Header, anchor []byte) error {
	if Beyond(handover, header) {
		return &BeyondCutError{handover, header}
	}
	if header.Height > handover.Height {
		return fmt.Errorf("block %d is signed by validators that retired at block %d, so %w",
			header.Height, handover.Height, ErrFalse)
	}
	var vouched bool
	switch index, depth, covered := place(handover, header.Height); {
	case len(anchor) > depth*sha256.Size:
	case header.Height == handover.Height:
		vouched = bytes.Equal(header.Encoded, handover.Encoded)
	case !covered:
		vouched = header.Version == limits.FirstVersion && (handover.Version == limits.FirstVersion || handover.Earlier.GetPartial())
	case header.Version == limits.FirstVersion:
	case len(anchor) == 0 && depth > 0:
		return blame(header, ErrMissing)
	case len(anchor) == depth*sha256.Size:
		root := merkle.Climb(leafHash(header.Encoded), index, anchor)
		smaller := bits.OnesCount64(handover.Earlier.Count % (1 << depth))
		vouched = bytes.Equal(root[:], hashAt(handover.Earlier.Peaks, smaller))
	}
	if !vouched {
		return blame(header, ErrFalse)
	}
	return nil
}

func blame(header Header, cause error) error {
	return fmt.Errorf("block %d of %s is from epoch %d, which has ended, and %w", header.Height, header.Ledger, header.Epoch, cause)
}

// place returns a height's index among the headers that a handover covers, and the depth of the tree that holds it.
func place(handover Header, height uint64) (index uint64, depth int, covered bool) {
	count := handover.Earlier.GetCount()
	if height >= handover.Height || handover.Height-height > count {
		return 0, 0, false
	}
	index = count - (handover.Height - height)
	return index, bits.Len64(index^count) - 1, true
}

// hashAt returns one of some hashes that lie end to end, or nil if there are too few.
func hashAt(hashes []byte, n int) []byte {
	if len(hashes) < (n+1)*sha256.Size {
		return nil
	}
	return hashes[n*sha256.Size:][:sha256.Size]
}
