package client_test

import (
	"math/rand/v2"
	"net"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

func TestAnEntryThatIsArrivingOutlastsAPoll(t *testing.T) {
	t.Parallel()
	s := newScriptOn(t, func(v *wire.Validator) net.Listener { return trickling{listen(v)} })
	data := make([]byte, 220_000)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	event := &wire.Event{Signers: []string{"alice"}, Id: "large", Data: data}
	s.with(func() { s.seal(nil, &wire.Leaf{Statement: &wire.Leaf_Event{Event: event}}) })
	if got, _ := readHistory(t, s.client(), alice, client.Range{}); len(got) != 1 {
		t.Errorf("got %d entries", len(got))
	}
}
