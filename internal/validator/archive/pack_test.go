package archive

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestARecordIsReadWhetherItIsPackedOrNot(t *testing.T) {
	block := &nodepb.Archived{Height: 300, Leaves: [][]byte{bytes.Repeat([]byte("a posting "), 1000)}}
	packed := new(packer).pack(block)
	if len(packed) > proto.Size(block)/10 {
		t.Errorf("the record has %d bytes", len(packed))
	}
	for _, record := range [][]byte{packed, encode(block)} {
		if got, err := unpack(record, block.Height); err != nil || !proto.Equal(got, block) {
			t.Errorf("got height %d and %v", got.GetHeight(), err)
		}
	}
}

func TestARunForAnotherValidatorIsBoundedByItsUnpackedSize(t *testing.T) {
	const blockBytes, limit = 100 << 10, 1 << 20
	a, err := Open(t.TempDir(), 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	for height := range uint64(100) {
		if err := a.Append(&nodepb.Archived{Height: height + 1, Leaves: [][]byte{make([]byte, blockBytes)}}); err != nil {
			t.Fatal(err)
		}
	}
	run, read := (&Lender{Archive: a}).Answer(&nodepb.Past{Before: 90})
	if blocks := run.GetBlocks(); len(blocks) != limit/blockBytes || blocks[len(blocks)-1].Height != 89 {
		t.Errorf("the run has %d blocks", len(blocks))
	}
	if read < 89*blockBytes { // They take less than the limit on disk.
		t.Errorf("it owns up to reading only %d bytes", read)
	}
}
