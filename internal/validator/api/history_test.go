package api_test

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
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

func TestAPageEndsAtAGapAndOnlyTheNextFails(t *testing.T) {
	_, b := newServer()
	n, dir := &newcomer{backend: b}, t.TempDir()
	for _, height := range []uint64{1, 2, 100} {
		past, header := must(archive.Open(dir, height-1, 0)), &wire.Header{Height: height}
		block := &nodepb.Archived{Height: height, Certificate: &wire.Certificate{Header: must(header.MarshalVT())}}
		if err := errors.Join(past.Append(block), past.Seal()(), past.Close()); err != nil {
			t.Fatal(err)
		}
	}
	n.past = must(archive.Open(dir, 100, 0))
	defer n.past.Close()
	server := api.New(api.Config{Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: n})
	asked := &wire.HistoryRequest{From: &wire.Position{Height: 1}, Permit: must(request.SignPermit(&wire.Permit{
		Version: 1, Consortium: consortium, Ledger: "cash", Signer: "alice", Method: "History",
		ExpiresMs: time.Now().Add(5 * time.Minute).UnixMilli(),
	}, alice))}
	page, err := server.History(t.Context(), connect.NewRequest(asked))
	if err != nil || page.Msg.Next.Height != 3 || !page.Msg.More {
		t.Fatalf("the blocks before the gap give %v, %v", page, err)
	}
	for _, asked.From = range []*wire.Position{page.Msg.Next, {Height: 2, Index: request.EndOfBlock}} {
		if _, err := server.History(t.Context(), connect.NewRequest(asked)); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("from %v, it says %v", asked.From, err)
		}
	}
}
