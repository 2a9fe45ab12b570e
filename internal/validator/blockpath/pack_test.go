package blockpath

import (
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang/snappy"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

func TestBatchesTravelCompressedOnlyToLedgersThatCanReadThem(t *testing.T) {
	const argumentBytes = 20_000
	for format, want := range map[uint32]bool{limits.SharedFormat: false, 6: false, 7: true, limits.Format: true} {
		w := newWorldIn(t, format)
		w.forget()
		w.cash.await(w.cash.seat(0).submit("alice", "fx put "+strings.Repeat("x", argumentBytes)), time.Second)
		if sent := w.bytes[mesh.Relay]; (sent < argumentBytes) != want {
			t.Errorf("in format %d, %d bytes crossed", format, sent)
		}
	}
}

func TestBatchesThatCannotBeExpandedAreDropped(t *testing.T) {
	valid := snappy.Encode(nil, make([]byte, 1<<20))
	for name, batches := range map[string][][]byte{
		"cut short":                {valid[:len(valid)-1]},
		"empty":                    {nil},
		"a few bytes claim a lot":  {binary.AppendUvarint(nil, 1<<20)},
		"together they are larger": slices.Repeat([][]byte{valid}, mesh.Relay.Limit()>>20+1),
	} {
		encoded := encode(&relaypb.Message{Packed: true, Body: &relaypb.Message_Delivery{Delivery: &wire.Delivery{Batches: batches}}})
		if m := Decode(mesh.Relay, encoded); m.body != nil || m.unpacked > min(greatestExpansion*len(encoded), mesh.Relay.Limit()) {
			t.Errorf("%s: %d bytes became %d, and were kept: %t", name, len(encoded), m.unpacked, m.body != nil)
		}
	}
}

// noise is text that does not compress.
func noise(length int) string {
	random := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	return base64.StdEncoding.EncodeToString(random)[:length]
}
