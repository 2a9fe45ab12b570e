package api_test

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

// changing has alice as an auditor until a request has been let in and comes for its data, and then as another member.
type changing struct {
	api.Backend
	past    *archive.Archive
	later   atomic.Pointer[wire.Member]
	changed atomic.Bool
}

func (c *changing) Health() *wire.HealthResponse { return &wire.HealthResponse{Ready: true} }

func (c *changing) View() *ledger.View {
	member := &wire.Member{PublicKey: must(identity.PublicKey(alice)), Auditor: true}
	if c.changed.Load() {
		member = c.later.Load()
	}
	return &ledger.View{Height: 1, Validators: committee.Set, Members: map[string]*wire.Member{"alice": member}}
}

func (c *changing) Archive() *archive.Archive {
	c.changed.Store(true)
	return c.past
}

func (c *changing) Inspect(context.Context) (*wire.Inspection, error) {
	c.changed.Store(true)
	return &wire.Inspection{}, nil
}

func (c *changing) Holds(context.Context, *wire.HoldsRequest) ([]*wire.HoldDetail, error) {
	c.changed.Store(true)
	return []*wire.HoldDetail{{Key: "bank/secret"}}, nil
}

func (c *changing) Export(_ context.Context, yield func(string, []byte) bool) error {
	c.changed.Store(true)
	yield("bank/secret", []byte("1"))
	return nil
}

func firstPart[Part any](stream *connect.ServerStreamForClient[Part], err error) error {
	if err != nil {
		return err
	}
	defer stream.Close()
	if stream.Receive() {
		return nil
	}
	return stream.Err()
}

func TestAValidatorThatLagsAnswersAMemberButNoDelegate(t *testing.T) {
	f, lags := newFollower(t), false
	f.keep(t.TempDir(), 1, 100)
	clerk := &wire.Delegate{Name: "clerk", PublicKey: must(identity.PublicKey(bob)), Reads: []string{"cash/"}, ExpiresMs: 1 << 50}
	f.view.Delegates = map[string][]*wire.Delegate{"alice": {clerk}}
	server := api.New(api.Config{
		Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: f.newcomer, Lags: func() bool { return lags },
	})
	ask := func(key crypto.Signer) []error {
		from := &wire.Position{Height: 100}
		history := &wire.HistoryRequest{Permit: permitFor("History", "alice", key), From: from}
		changes := &wire.ChangesRequest{Permit: permitFor("Changes", "alice", key), From: from}
		_, first := server.History(t.Context(), connect.NewRequest(history))
		_, second := server.Changes(t.Context(), connect.NewRequest(changes))
		return []error{first, second}
	}
	require.NoError(t, errors.Join(ask(bob)...))
	lags = true
	require.NoError(t, errors.Join(ask(alice)...))
	for _, err := range ask(bob) {
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
	}
}

func TestAccessThatEndsWhileARequestWaitsGetsNoAnswer(t *testing.T) {
	b := &changing{past: must(archive.Open(t.TempDir(), 0, 0))}
	defer b.past.Close()
	if err := b.past.Append(&nodepb.Archived{Height: 1, Certificate: &wire.Certificate{}}); err != nil {
		t.Fatal(err)
	}
	server := api.New(api.Config{Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: b})
	c, ctx := wireconnect.NewValidatorServiceClient(pinned(t, 0), fmt.Sprint("https://", serve(t, server))), t.Context()
	methods := map[string]func(*wire.SignedPermit) error{
		"Export": func(p *wire.SignedPermit) error {
			return firstPart(c.Export(ctx, connect.NewRequest(&wire.ExportRequest{Permit: p})))
		},
		"Holds": func(p *wire.SignedPermit) error {
			return firstPart(c.Holds(ctx, connect.NewRequest(&wire.HoldsRequest{Permit: p})))
		},
		"History": func(p *wire.SignedPermit) error {
			_, err := c.History(ctx, connect.NewRequest(&wire.HistoryRequest{Permit: p, Everyone: true, From: &wire.Position{Height: 2}}))
			return err
		},
		"Inspect": func(p *wire.SignedPermit) error {
			_, err := c.Inspect(ctx, connect.NewRequest(&wire.InspectRequest{Permit: p}))
			return err
		},
		"Locate": func(p *wire.SignedPermit) error {
			_, err := c.Locate(ctx, connect.NewRequest(&wire.LocateRequest{Permit: p, Height: 1}))
			return err
		},
	}
	hers, his := must(identity.PublicKey(alice)), must(identity.PublicKey(bob))
	for change, later := range map[string]*wire.Member{
		"kept": {PublicKey: hers, Auditor: true}, "demoted": {PublicKey: hers},
		"re-keyed": {PublicKey: his, Auditor: true}, "removed": nil,
	} {
		for method, ask := range methods {
			b.later.Store(later)
			b.changed.Store(false)
			err := ask(must(request.SignPermit(&wire.Permit{
				Version: 1, Consortium: consortium, Ledger: "cash", Signer: "alice", Method: method,
				ExpiresMs: time.Now().Add(5 * time.Minute).UnixMilli(),
			}, alice)))
			allowed := change == "kept" || change == "demoted" && (method == "Inspect" || method == "Locate")
			denied := connect.CodeOf(err) == connect.CodeUnauthenticated || connect.CodeOf(err) == connect.CodePermissionDenied
			if allowed && err != nil || !allowed && !denied {
				t.Errorf("%s, for an auditor that is %s meanwhile: %v", method, change, err)
			}
		}
	}
}
