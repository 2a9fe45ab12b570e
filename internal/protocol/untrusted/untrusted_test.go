package untrusted_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

func encode(t testing.TB, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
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

// agree checks that the library's decoder and ours accept the same input, and find the same in it.
func agree(t *testing.T, encoded []byte, kind proto.Message) {
	want := kind.ProtoReflect().New().Interface()
	refusal := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, want)
	for _, borrow := range []bool{false, true} {
		options, got := untrusted.Options{DiscardUnknown: true, Borrow: borrow}, proto.Clone(kind)
		err := options.Unmarshal(encoded, got)
		if options.Accepts(encoded, kind) != (err == nil) {
			t.Fatalf("%x: Accepts differs from Unmarshal, which says %v", encoded, err)
		}
		if !errors.Is(err, untrusted.ErrSwarm) && ((err == nil) != (refusal == nil) || err == nil && !proto.Equal(got, want)) {
			t.Fatalf("%x: decoded %v (%v), want %v (%v)", encoded, got, err, want, refusal)
		}
	}
}

var samples = []proto.Message{
	&wire.Payload{Version: 1, Calls: [][]byte{{1}}, Deliveries: []*wire.Delivery{{Head: &wire.Proof{Index: 2}}}},
	&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: &wire.Outcome{Signers: []string{"é", "b"}, Applied: true, Status: 2}}},
	&wire.Trace{Spans: []*wire.Span{{Method: "m", StartedMs: -300, EndedMs: new(int32)}}},
	&ledgerpb.Batch{Commits: []uint64{1, 2}, Counted: []uint32{1, 300}, Calls: []*ledgerpb.Call{{
		Tree: &ledgerpb.Tree{Root: "a", Serial: 1}, Awaited: []uint64{1 << 63},
	}}},
}

func TestGeneratedDecodersAcceptWhatTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, sample := range samples {
		sound := encode(t, sample)
		for range 20_000 {
			encoded := slices.Clone(sound)
			for range random.IntN(3) {
				at := random.IntN(len(encoded))
				switch random.IntN(4) {
				case 0:
					encoded[at] ^= 1 << random.IntN(8)
				case 1:
					encoded = append(encoded, sound...)
				case 2: // Widens a varint, perhaps past 32 bits or past 64.
					encoded[at] |= 0x80
					encoded = slices.Insert(encoded, at+1, append(bytes.Repeat([]byte{0x80}, random.IntN(10)), byte(random.IntN(32)))...)
				default:
					encoded = encoded[:at+1]
				}
			}
			agree(t, encoded, sample)
		}
	}
}

func FuzzUnmarshal(f *testing.F) {
	for _, sample := range samples {
		f.Add(encode(f, sample))
	}
	f.Add(bytes.Repeat([]byte{0x22, 0}, 100))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, sample := range samples {
			agree(t, encoded, sample)
		}
		var got wire.Payload
		if untrusted.Unmarshal(encoded, &got) == nil && len(got.Deliveries) > 16+len(encoded)/16 {
			t.Fatalf("%d deliveries from %d bytes", len(got.Deliveries), len(encoded))
		}
	})
}
