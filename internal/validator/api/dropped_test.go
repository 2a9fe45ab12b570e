package api_test

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestASenderIsToldOfARequestThatIsDropped(t *testing.T) {
	server, b := newServer()
	kept := call("kept", "alice")
	items := []*wire.Item{item(request.SignCall(call("dropped", "alice"), 1, alice)), item(request.SignCall(kept, 1, alice))}
	items[0].Tag = 7
	go func() {
		server.Dropped((<-b.offered)[:1])
		publish(server, b.view, 1, outcome(kept, 1, wire.Status_STATUS_COMMITTED))
	}()
	update := must(submit(t.Context(), server, &wire.SubmitRequest{Items: items}))
	if len(update.Declines) != 1 || update.Declines[0].Tag != 7 || len(update.Excerpts) != 1 {
		t.Errorf("got %v", update)
	}
}
