package archive

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// errUnjudged means that a block could not be checked, for a reason that lies outside its own segment.
var errUnjudged = errors.New("it cannot be checked yet")

// readCold yields checked blocks from storage, from a height on. It returns the height after the last of them.
func (a *Archive) readCold(from uint64, yield func(*nodepb.Archived) bool) (next uint64, more bool, err error) {
	if block := a.cold.heldBlock(from); block != nil {
		return from + 1, yield(block), nil
	}
	return a.readStored(from, func(block *nodepb.Archived) bool {
		if block.Height == from {
			a.cold.holdBlock(block)
		}
		return yield(block)
	})
}

func (c *cold) heldBlock(height uint64) *nodepb.Archived {
	if c == nil {
		return nil
	}
	block := new(nodepb.Archived)
	if encoded, ok := c.blocks.Get(height); !ok || proto.Unmarshal(encoded, block) != nil {
		return nil
	}
	return block
}

func (c *cold) holdBlock(block *nodepb.Archived) {
	encoded := encode(block)
	if held, _ := c.blocks.ContainsOrAdd(block.Height, encoded); !held {
		c.blockBytes.Add(int64(len(encoded)))
	}
	for c.blockBytes.Load() > heldBlockBytes && c.blocks.Len() > 0 {
		c.blocks.RemoveOldest()
	}
}

// readStored is readCold for one segment.
//
// Most readers want one block, and the others many. So it checks one at first, and twice as many together each time.
func (a *Archive) readStored(from uint64, yield func(*nodepb.Archived) bool) (next uint64, more bool, err error) {
	next, more = from, true
	if err := a.fetchAnchor(from); err != nil {
		return next, more, err
	}
	err = a.cold.use(from, func(in extent) error {
		anchors := a.cold.judge.anchors(a)
		for count := uint64(1); more && next < in.end; count = min(2*count, checkedTogether) {
			blocks, err := in.take(next, min(next+count, in.end))
			if err == nil {
				err = a.cold.judge.check(anchors, blocks, next+uint64(len(blocks)))
			}
			if err != nil {
				return err
			}
			for ; more && len(blocks) > 0; blocks, next = blocks[1:], next+1 {
				more = yield(blocks[0])
			}
		}
		return nil
	})
	return next, more, err
}

// fetchAnchor gets the headers that a block's check needs, one segment at a time, and each is kept. So no reader needs two
// segments in memory at once, where the one that comes could push out the other for ever.
func (a *Archive) fetchAnchor(height uint64) error {
	header, err := a.coldHeader(height)
	if err != nil {
		return err
	}
	err = anchored(a.cold.judge.anchors(a), header)
	if errors.Is(err, errUnjudged) {
		return fmt.Errorf("%w: height %d: %w", ErrMissing, height, err)
	}
	if err != nil { // The check of its block finds the same, and blames the segment.
		a.cold.headers.Remove(height)
	}
	return nil
}

func (in extent) scanContents(from uint64, yield func(*nodepb.Archived) bool) (more bool, err error) {
	return in.scan(bytes.NewReader(in.contents), from, yield)
}

// take returns some blocks of a segment that is in memory.
func (in extent) take(from, end uint64) (blocks []*nodepb.Archived, err error) {
	in.end = end
	_, err = in.scanContents(from, func(block *nodepb.Archived) bool {
		blocks = append(blocks, block)
		return true
	})
	return blocks, err
}

// coldHeader returns a header that the validators of its epoch have signed. It is not anchored, since anchors are made of these.
func (a *Archive) coldHeader(height uint64) (header []byte, err error) {
	if a.cold != nil {
		if header, ok := a.cold.headers.Get(height); ok {
			return header, nil
		}
	}
	err = a.cold.use(height, func(in extent) error {
		blocks, err := in.take(height, height+1)
		if err != nil {
			return err
		}
		if _, err := a.cold.judge.certified(a.cold.judge.anchors(a), blocks[0], height); err != nil {
			return err
		}
		header = blocks[0].GetCertificate().GetHeader()
		a.cold.headers.Add(height, header)
		return nil
	})
	return header, err
}

// anchored tells a false block from one whose anchor needs a header that cannot be had.
func anchored(anchors *anchor.Prover, header []byte) error {
	_, err := anchors.Anchor(header)
	if errors.Is(err, ErrMissing) {
		return fmt.Errorf("%w: %w", errUnjudged, err)
	}
	return err
}
