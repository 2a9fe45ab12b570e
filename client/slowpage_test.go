package client_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

func TestAnEntryThatIsArrivingOutlastsAPoll(t *testing.T) {
	t.Parallel()
	synctest.Test(t, awaitATricklingEntry)
}

func awaitATricklingEntry(t *testing.T) {
	s := newTricklingScript(t)
	data := make([]byte, 220_000)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	event := &wire.Event{Signers: []string{"alice"}, Id: "large", Data: data}
	s.with(func() { s.seal(nil, &wire.Leaf{Statement: &wire.Leaf_Event{Event: event}}) })
	if got, _ := readHistory(t, s.client(), alice, client.Range{}); len(got) != 1 {
		t.Errorf("got %d entries", len(got))
	}
}
