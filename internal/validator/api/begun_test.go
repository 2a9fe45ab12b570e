package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

func TestABlockOfManyPagesIsReadOnce(t *testing.T) {
	const events = 200
	opened := 0
	past := must(archive.OpenOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			opened++
		}
		return nil
	})), "", 0, 0))
	defer past.Close()
	event := must(proto.Marshal(&wire.Leaf{
		Statement: &wire.Leaf_Event{Event: &wire.Event{Signers: []string{"alice"}, Data: make([]byte, 60<<10)}},
	}))
	block := &nodepb.Archived{Height: 1, Certificate: &wire.Certificate{Header: must(proto.Marshal(&wire.Header{Height: 1}))}}
	for range events {
		block.Leaves, block.Salts = append(block.Leaves, event), append(block.Salts, nil)
	}
	if err := past.Append(block); err != nil {
		t.Fatal(err)
	}

	_, b := newServer()
	server := api.New(api.Config{
		Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: &newcomer{backend: b, past: past},
	})
	asked := &wire.HistoryRequest{From: &wire.Position{Height: 1}, Permit: must(request.SignPermit(&wire.Permit{
		Version: 1, Consortium: consortium, Ledger: "cash", Signer: "alice", Method: "History",
		ExpiresMs: time.Now().Add(5 * time.Minute).UnixMilli(),
	}, alice))}
	var pages, shown int
	for ; asked.From.Height == 1; pages++ {
		reply := must(server.History(t.Context(), connect.NewRequest(asked))).Msg
		asked.From, shown = reply.Next, shown+len(reply.Excerpts[0].Proofs)
	}
	if pages < 5 || shown != events || opened != 1 {
		t.Errorf("%d pages showed %d events, and read the archive %d times", pages, shown, opened)
	}
}
