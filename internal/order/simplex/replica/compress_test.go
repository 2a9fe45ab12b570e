package replica

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/golang/snappy"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

type proposing struct {
	Host
	payload []byte
}

func (p proposing) Propose(uint64) []byte { return p.payload }

func TestPayloadsTravelCompressedOnlyIfThatShortensThem(t *testing.T) {
	for name, c := range map[string]struct {
		payload []byte
		most    int
	}{
		"nothing":    {nil, 0},
		"too short":  {[]byte("abc"), 3},
		"repetitive": {bytes.Repeat([]byte("deal"), 1000), 400},
	} {
		r, block := &Replica{host: proposing{payload: c.payload}}, &simplexpb.Block{Height: 1}
		filled := r.fill(block)
		got := r.payloadOf(hashBlock(block), block)
		if filled != (c.payload != nil) || len(block.Payload) > c.most || !bytes.Equal(got, c.payload) {
			t.Errorf("%s: %d bytes travel, and come out as %.20q", name, len(block.Payload), got)
		}
	}
}

func TestFormat7CompressesMoreInTheSameEncoding(t *testing.T) {
	noise := make([]byte, 100<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var payload []byte
	for range 3 {
		for hash := range slices.Chunk(noise, 32) {
			payload = append(append(payload, "title/registry.sell"...), hash...)
		}
	}
	packed := func(format uint32) []byte {
		r, block := &Replica{host: proposing{payload: payload}}, &simplexpb.Block{Height: 1}
		r.config.Format = func() uint32 { return format }
		r.fill(block)
		if got, err := snappy.Decode(nil, block.Payload); err != nil || !bytes.Equal(got, payload) {
			t.Errorf("a block of format %d does not expand to its payload: %v", format, err)
		}
		return block.Payload
	}
	if !bytes.Equal(packed(6), snappy.Encode(nil, payload)) {
		t.Error("a block of format 6 has changed")
	}
	if before, after := len(packed(6)), len(packed(7)); after > before*3/4 {
		t.Errorf("%d bytes travel, where %d did", after, before)
	}
}

func TestWhatCannotBeExpandedIsDeliveredAsItIs(t *testing.T) {
	valid := snappy.Encode(nil, bytes.Repeat([]byte("deal"), 1000))
	for name, block := range map[string]*simplexpb.Block{
		"not marked":    {Payload: valid},
		"cut short":     {Payload: valid[:len(valid)-1], Compressed: true},
		"empty":         {Compressed: true},
		"too long":      {Payload: snappy.Encode(nil, make([]byte, limits.PayloadBytes+1)), Compressed: true},
		"absurdly long": {Payload: binary.AppendUvarint(nil, 1<<60), Compressed: true},
	} {
		if got := new(Replica).payloadOf(hashBlock(block), block); !bytes.Equal(got, block.Payload) {
			t.Errorf("%s: %d bytes became %d", name, len(block.Payload), len(got))
		}
	}
	if hashBlock(&simplexpb.Block{Payload: valid}) == hashBlock(&simplexpb.Block{Payload: valid, Compressed: true}) {
		t.Error("a leader could have one block expanded by some validators only")
	}
}
