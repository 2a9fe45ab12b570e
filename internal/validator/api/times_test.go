package api_test

import (
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

func TestALeaderTellsItsTimesAndProvesABlocksLeavesTogether(t *testing.T) {
	_, b := newServer()
	const gap = 40 * time.Millisecond
	server := api.New(api.Config{
		Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: b,
		NextBlock: func() (time.Time, time.Duration) { return time.Unix(1, 0), gap },
	})
	session := wireconnect.NewValidatorServiceClient(pinned(t, 0), fmt.Sprint("https://", serve(t, server))).Session(t.Context())
	for _, empty := range []*wire.SubmitRequest{{SharedPaths: true}, {}} {
		must(0, session.Send(empty))
		if update := must(session.Receive()); update.BlockGapUs != 40_000 || update.NextBlockUs != -40_000 {
			t.Errorf("a leader whose block is long overdue says %v", update)
		}
	}
	calls := []*wire.Call{call("d", "alice"), call("e", "alice")}
	items := []*wire.Item{item(request.SignCall(calls[0], 1, alice)), item(request.SignCall(calls[1], 1, alice))}
	items[1].Tag = 7
	must(0, session.Send(&wire.SubmitRequest{Items: items}))
	for must(session.Receive()).TakenTag != 7 {
		continue
	}
	rejected := func(c *wire.Call) *wire.Leaf { return outcome(c, 1, wire.Status_STATUS_REJECTED) }
	publish(server, b.view, 1, rejected(calls[0]), rejected(calls[1]), rejected(call("f", "bob")))
	update := new(wire.Update)
	for len(update.Excerpts) == 0 {
		update = must(session.Receive())
	}
	if e := update.Excerpts[0]; len(e.Proofs) != 2 || e.Proofs[0].Path != nil || len(e.Shared.GetSiblings()) != 32 {
		t.Errorf("got %v", e)
	}
}
