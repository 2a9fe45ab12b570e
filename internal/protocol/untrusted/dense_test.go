package untrusted_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/structpb"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// scatter encodes fields in any order and any number of times, some of them unknown or of the wrong type.
func scatter(random *rand.Rand, message protoreflect.MessageDescriptor, depth int, stray bool) (encoded []byte) {
	for range min(random.IntN(7), 7*message.Fields().Len()) {
		field, times := message.Fields().Get(random.IntN(message.Fields().Len())), 1<<random.IntN(11)
		var one []byte
		switch tag := protowire.AppendTag(nil, field.Number(), protowire.BytesType); {
		case stray && random.IntN(8) == 0:
			one = protowire.AppendFixed32(protowire.AppendTag(nil, field.Number(), protowire.Fixed32Type), 1)
		case field.Message() != nil && depth > 0:
			one, times = protowire.AppendBytes(tag, scatter(random, field.Message(), depth-1, stray)), 1+random.IntN(2)
		case field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind:
			one = protowire.AppendBytes(tag, []byte{byte(random.IntN(128)), 1})
		case field.IsList() && field.Message() == nil && random.IntN(2) == 0:
			one = protowire.AppendVarint(protowire.AppendTag(nil, field.Number(), protowire.VarintType), random.Uint64())
		case field.IsList() && field.Message() == nil:
			one = protowire.AppendBytes(tag, bytes.Repeat([]byte{byte(random.IntN(2))}, 8))
		case field.Kind() == protoreflect.Uint64Kind || field.Kind() == protoreflect.BoolKind:
			one, times = protowire.AppendVarint(protowire.AppendTag(nil, field.Number(), protowire.VarintType), random.Uint64N(2)), 1
		}
		encoded = append(encoded, bytes.Repeat(one, times)...)
	}
	return encoded
}

func TestADenseEncodingIsDecodedAsTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kinds := []proto.Message{&wire.Payload{}, &wire.Leaf{}, &ledgerpb.Batch{}, &nodepb.Transfer{}, &nodepb.Past{}}
	for n := range 250 {
		kind := kinds[n%len(kinds)].ProtoReflect()
		encoded, got, want := scatter(random, kind.Descriptor(), 3, n%2 == 0), kind.New().Interface(), kind.New().Interface()
		options := untrusted.Options{DiscardUnknown: n%3 > 0, SmallParts: 1000, Borrow: n%7 > 2}
		err, wanted := options.Unmarshal(encoded, got), proto.UnmarshalOptions{DiscardUnknown: n%3 > 0}.Unmarshal(encoded, want)
		if err != nil || wanted != nil || !proto.Equal(got, want) {
			t.Fatalf("encoding %d gives %v and %v, or another message", n, err, wanted)
		}
	}
}

func TestADenseEncodingMayHaveAMap(t *testing.T) {
	want := &structpb.Struct{Fields: map[string]*structpb.Value{strings.Repeat("k", 2000): structpb.NewBoolValue(true)}}
	for n := range 200 {
		want.Fields[strconv.Itoa(n)] = structpb.NewBoolValue(true)
	}
	encoded, _ := proto.Marshal(want)
	got := new(structpb.Struct)
	if err := (untrusted.Options{SmallParts: 1000}).Unmarshal(encoded, got); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %d entries of %d, and %v", len(got.Fields), len(want.Fields), err)
	}
}

func TestListsOfTinyElementsAreMadeOnce(t *testing.T) {
	tiny := slices.Repeat([][]byte{{1}}, 50_000)
	encoded, _ := proto.Marshal(&wire.Payload{Calls: tiny[1:], Deliveries: []*wire.Delivery{{Batches: tiny}}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := untrusted.Options{Borrow: true}.Unmarshal(encoded, new(wire.Payload))
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / uint64(len(encoded)); err != nil || each > 12 {
		t.Errorf("it took %d bytes for each, and gave %v", each, err)
	}
}

func TestALongListOfNumbersIsPutInOnePiece(t *testing.T) {
	piece, _ := proto.Marshal(&ledgerpb.Batch{Counted: make([]uint32, 100)})
	whole, _ := proto.Marshal(&ledgerpb.Batch{Counted: make([]uint32, 100*100)})
	if got, err := (untrusted.Options{}).Regular(bytes.Repeat(piece, 100), new(ledgerpb.Batch)); !bytes.Equal(got, whole) {
		t.Errorf("got %d bytes for %d, and %v", len(got), len(whole), err)
	}
}
