package untrusted_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

func encode(t testing.TB, payload *wire.Payload) []byte {
	encoded, err := proto.Marshal(payload)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestSwarmsAreRefusedAtAnyDepth(t *testing.T) {
	const many = 10_000
	for name, payload := range map[string]*wire.Payload{
		"messages": {Deliveries: slices.Repeat([]*wire.Delivery{{}}, many)},
		"strings":  {Calls: make([][]byte, many)},
		"nested":   {Deliveries: []*wire.Delivery{{Handovers: slices.Repeat([]*wire.Certificate{{}}, many)}}},
	} {
		if err := untrusted.Unmarshal(encode(t, payload), &wire.Payload{}); !errors.Is(err, untrusted.ErrSwarm) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestManySmallElementsAreNoSwarm(t *testing.T) {
	want := &wire.Payload{Deliveries: []*wire.Delivery{{Batches: slices.Repeat([][]byte{{8, 1}}, 100_000)}}}
	var got wire.Payload
	if err := untrusted.Unmarshal(encode(t, want), &got); err != nil || !proto.Equal(&got, want) {
		t.Fatalf("got %v", err)
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(encode(f, &wire.Payload{Version: 1, Deliveries: []*wire.Delivery{{Head: &wire.Proof{Index: 2}}}}))
	f.Add(bytes.Repeat([]byte{0x22, 0}, 100))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var got, want wire.Payload
		if untrusted.Unmarshal(encoded, &got) != nil {
			return
		}
		if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, &want); err != nil || !proto.Equal(&got, &want) {
			t.Fatalf("decoded %v, want %v (%v)", &got, &want, err)
		}
		if len(got.Deliveries) > 16+len(encoded)/16 {
			t.Fatalf("%d deliveries from %d bytes", len(got.Deliveries), len(encoded))
		}
	})
}
