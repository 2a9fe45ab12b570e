package untrusted_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

func TestAOneofEndsAsTheLibraryLeavesIt(t *testing.T) {
	pieces := [][]byte{
		{1<<3 | 2, 3, 1<<3 | 2, 1, 'a'}, {1<<3 | 2, 0}, {3<<3 | 2, 0}, // messages
		{2<<3 | 2, 1, 'b'}, {2<<3 | 2, 0}, {4<<3 | 2, 1, 'c'}, // bytes
		{2 << 3, 1}, // the wrong wire type
	}
	var extend func(encoded []byte, more int)
	extend = func(encoded []byte, more int) {
		got, want := new(wire.InboxQuery), new(wire.InboxQuery)
		if (untrusted.Options{}).Unmarshal(encoded, got) != nil || proto.Unmarshal(encoded, want) != nil || !proto.Equal(got, want) {
			t.Fatalf("%x gave %v, and not %v", encoded, got, want)
		}
		for i := 0; more > 0 && i < len(pieces); i++ {
			extend(slices.Concat(encoded, pieces[i]), more-1)
		}
	}
	extend(nil, 5)
}

func TestAValueThatIsReplacedIsNotDecoded(t *testing.T) {
	encoded := bytes.Repeat(encode(t, &wire.InboxQuery{Action: &wire.InboxQuery_Withdraw{Withdraw: []byte("a")}}), 1000)
	allocations := testing.AllocsPerRun(10, func() { _ = untrusted.Unmarshal(encoded, new(wire.InboxQuery)) })
	if allocations > 100 {
		t.Errorf("%v allocations", allocations)
	}
}
