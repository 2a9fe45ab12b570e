package port_test

import (
	"encoding/hex"
	"reflect"
	"testing"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

var page = port.Page{Port: "core", Place: []byte{0xaa, 0xbb}, Orders: []port.Order{
	{Verb: port.Try, ID: port.NewID(0x0102, 7), Terms: []byte("{}")},
	{Verb: port.Cancel, ID: port.NewID(0x0102, 8), Terms: []byte{}},
}}

// Outside systems that cannot be upgraded parse these bytes.
func TestTheLeafOfAPageIsPinned(t *testing.T) {
	const want = "2234" + "f20131" + "01" + "04636f7265" + "02aabb" +
		"01" + "00000000000001020000000000000007" + "00027b7d" + "03" + "00000000000001020000000000000008" + "0000"
	leaf, err := (&wire.Leaf{Statement: &wire.Leaf_Answer{Answer: &wire.Answer{Orders: page.Encode()}}}).MarshalVT()
	if got := hex.EncodeToString(leaf); err != nil || got != want {
		t.Fatalf("got %s, %v, and want %s", got, err, want)
	}
}

func TestOnlyWholePagesParse(t *testing.T) {
	encoded, parsed := page.Encode(), 0
	for size := range encoded {
		if _, err := port.ParsePage(encoded[:size]); err == nil {
			parsed++
		}
	}
	if parsed != len(page.Orders) {
		t.Errorf("%d beginnings of the page parse, and only those that end before an order should", parsed)
	}
	if got, err := port.ParsePage(encoded); err != nil || !reflect.DeepEqual(got, page) {
		t.Errorf("got %v, %v", got, err)
	}
	encoded[0]++
	if _, err := port.ParsePage(encoded); err == nil {
		t.Error("a later format parses")
	}
}

func TestNoOrderChangesAnIdThatHasEnded(t *testing.T) {
	for state := port.Rejected; state.Valid(); state++ {
		for verb := port.Try; verb.Valid(); verb++ {
			if after := state.After(verb); after != state {
				t.Errorf("%s turns %s into %s", verb, state, after)
			}
		}
	}
}
