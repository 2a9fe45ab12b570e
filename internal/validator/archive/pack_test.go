package archive

import (
	"bytes"
	"encoding/hex"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestARecordIsReadWhetherItIsPackedOrNot(t *testing.T) {
	block := &nodepb.Archived{Height: 300, Leaves: [][]byte{bytes.Repeat([]byte("a posting "), 1000)}}
	packed := new(packer).pack(block, nil)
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

func TestARecordWithASeedInPlaceOfItsSaltsIsReadWhole(t *testing.T) {
	seed := [seedBytes]byte{1, 2, 3}
	salt := ledger.Salts(seed, 1000)
	// Archives are kept for good, so no release of Go may change what a seed gives.
	if got := hex.EncodeToString(salt(999)); got != "505991e8ba9bf3594a86398cf7ec7727" {
		t.Errorf("the last salt is %s", got)
	}
	for _, step := range []int{1, 3} {
		block := &nodepb.Archived{Height: 300}
		for place := 0; place < 1000; place += step {
			block.Leaves, block.Salts = append(block.Leaves, []byte("a posting")), append(block.Salts, salt(place))
			if step > 1 {
				block.Indexes = append(block.Indexes, uint32(place))
			}
		}
		record := new(packer).pack(block, &seed)
		if got, err := unpack(record, block.Height); err != nil || !proto.Equal(got, block) {
			t.Errorf("with one leaf in %d kept, got %d salts and %v", step, len(got.GetSalts()), err)
		}
		if len(record) > 4*len(block.Leaves) {
			t.Errorf("the record of %d leaves has %d bytes", len(block.Leaves), len(record))
		}
	}
}
