package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

// newcomer has no history below height 100.
type newcomer struct {
	*backend
	past    *archive.Archive
	copying bool
}

func (n *newcomer) Archive() *archive.Archive { return n.past }

func (n *newcomer) Health() *wire.HealthResponse {
	return &wire.HealthResponse{Ready: true, HistoryCopying: n.copying}
}

func TestHistoryThatIsStillBeingCopiedIsNotCalledPruned(t *testing.T) {
	_, b := newServer()
	dir := t.TempDir()
	if err := archive.NoteFloor(dir, 100); err != nil {
		t.Fatal(err)
	}
	n := &newcomer{backend: b, past: must(archive.Open(dir, 99, 0)), copying: true}
	defer n.past.Close()
	server := api.New(api.Config{Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: n})
	permit := must(request.SignPermit(&wire.Permit{
		Version: 1, Consortium: consortium, Ledger: "cash", Signer: "alice", Method: "History",
		ExpiresMs: time.Now().Add(5 * time.Minute).UnixMilli(),
	}, alice))
	from := func(height uint64) (*connect.Response[wire.HistoryResponse], error) {
		asked := &wire.HistoryRequest{Permit: permit, From: &wire.Position{Height: height}}
		return server.History(t.Context(), connect.NewRequest(asked))
	}
	if _, err := from(1); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("while it copies, it says %v", err)
	}
	if n.copying = false; must(from(1)).Msg.GetOldest() != 100 {
		t.Error("once nobody has more, it should say where its history begins")
	}
	if _, err := from(101); connect.CodeOf(err) != connect.CodeOutOfRange {
		t.Errorf("of a height ahead of it, it says %v", err)
	}
	n.past = must(archive.Open(t.TempDir(), 99, 0))
	defer n.past.Close()
	if _, err := from(1); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("of history that no retention has deleted, it says %v", err)
	}
}
