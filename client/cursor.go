package client

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// CodeForeignCursor rejects a cursor that is ahead of its ledger, from another ledger, or beyond a cut. For the last, the
// cause is a *LostCursorError.
const CodeForeignCursor = "foreign_cursor"

var cursorPattern = regexp.MustCompile(`^(\d+)(?:\.(\d+)(?:\.([0-9a-f]{16}))?)?(?:@(\d+))?(?:-([0-9a-f]{16}))?$`)

// Cursor is a place in one ledger's history. It means the same on every validator, and is written HEIGHT.INDEX.MARK.
// Once the ledger has had a cut, @CUTS follows. A cursor of changes ends with -RULES.
type Cursor struct {
	Height uint64
	Index  uint32
	// Mark is the start of a digest of the block, in hex. It ties the cursor to one history, and may be empty.
	Mark string
	// Cuts is the number of the ledger's latest cut when the cursor was made, as in a block's header.
	Cuts uint32
	// Rules is set by Changes. It is a fingerprint, in hex, of the rules by which the changes up to here were shown.
	Rules string
}

// ParseCursor reads what String wrote, or a height alone.
func ParseCursor(text string) (Cursor, error) {
	if parts := cursorPattern.FindStringSubmatch(text); parts != nil {
		height, heightErr := strconv.ParseUint(parts[1], 10, 64)
		index, indexErr := strconv.ParseUint(cmp.Or(parts[2], "0"), 10, 32)
		cuts, cutsErr := strconv.ParseUint(cmp.Or(parts[4], "0"), 10, 32)
		if cmp.Or(heightErr, indexErr, cutsErr) == nil {
			return Cursor{Height: height, Index: uint32(index), Mark: parts[3], Cuts: uint32(cuts), Rules: parts[5]}, nil
		}
	}
	return Cursor{}, fmt.Errorf("cursor %.80q is not HEIGHT.INDEX.MARK or HEIGHT.INDEX", text)
}

func (c Cursor) String() string {
	text := fmt.Sprintf("%d.%d", c.Height, c.Index)
	if c.Mark != "" {
		text += "." + c.Mark
	}
	if c.Cuts > 0 {
		text += fmt.Sprint("@", c.Cuts)
	}
	if c.Rules != "" {
		text += "-" + c.Rules
	}
	return text
}

func markOf(header *wire.Header) string { return hex.EncodeToString(request.Mark(header)) }

// inLastBlock returns the same place, as one in the last block that it has passed any of. The next may not have been made yet.
func (c Cursor) inLastBlock() Cursor {
	if c.Index == 0 && c.Height > 1 {
		return Cursor{Height: c.Height - 1, Index: request.EndOfBlock, Cuts: c.Cuts}
	}
	return c
}

// inNextBlock returns the same place, as one in the first block that it has not passed all of. That may cost it its mark.
func (c Cursor) inNextBlock() Cursor {
	if c.Index >= request.EndOfBlock {
		return Cursor{Height: c.Height + 1, Cuts: c.Cuts, Rules: c.Rules}
	}
	return c
}

// markBytes is for a cursor that is known to be well formed.
func (c Cursor) markBytes() []byte {
	mark, _ := hex.DecodeString(c.Mark)
	return mark
}

// Compare orders cursors as cmp.Compare orders numbers.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Height, other.Height), cmp.Compare(c.Index, other.Index))
}
