package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

func TestAShareOfAnAbandonedBlockIsRememberedIfItsPayloadsBecomeFinal(t *testing.T) {
	config := blocklog.Config{FS: vfs.NewMem(), FileBytes: 1 << 16}
	log, err := blocklog.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	slot := uint64(0)
	chain := func(payloads ...string) (hash blocklog.Hash) {
		var parent []byte
		for n, payload := range payloads {
			slot++
			block := &simplexpb.Block{Slot: slot, Height: uint64(n + 1), Parent: parent, Payload: []byte(payload)}
			added := hashBlock(block)
			log.Add(added, block)
			hash, parent = added, added[:]
		}
		return hash
	}
	abandoned := chain("a", "b")
	binds := map[blocklog.Hash]bool{abandoned: true, chain("a", "b"): true, chain("a", "c"): false, chain("c", "b"): false}
	log.AddSigned([]order.Signed{{Height: 2, Digest: []byte("header"), Anticipated: abandoned[:]}})
	if err := log.Sync(); err != nil {
		t.Fatal(err)
	}
	restarted := new(Replica)
	restarted.log, err = blocklog.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	for final, want := range binds {
		if got := restarted.signedBefore(2, final); (got != nil) != want {
			t.Errorf("the block of slot %d has the record %q", log.Block(final).Slot, got)
		}
	}
}
