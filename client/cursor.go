package client

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// Cursor is a place in one ledger's history. It means the same on every validator, and is written HEIGHT.INDEX.
type Cursor struct {
	Height uint64
	Index  uint32
}

// ParseCursor reads what String wrote, or a height alone.
func ParseCursor(text string) (Cursor, error) {
	first, second, dotted := strings.Cut(text, ".")
	height, err := strconv.ParseUint(first, 10, 64)
	var index uint64
	if err == nil && dotted {
		index, err = strconv.ParseUint(second, 10, 32)
	}
	if err != nil {
		return Cursor{}, fmt.Errorf("cursor %.80q is not HEIGHT.INDEX", text)
	}
	return Cursor{Height: height, Index: uint32(index)}, nil
}

func (c Cursor) String() string { return fmt.Sprintf("%d.%d", c.Height, c.Index) }

// Compare orders cursors as cmp.Compare orders numbers.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Height, other.Height), cmp.Compare(c.Index, other.Index))
}
