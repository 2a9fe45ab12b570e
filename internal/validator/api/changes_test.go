package api_test

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// follower asks a server for Alice's changes.
type follower struct {
	*newcomer
	t      *testing.T
	server *api.Server
}

func newFollower(t *testing.T) *follower {
	_, b := newServer()
	view := must(testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "cash"}}}))[0].View()
	view.Members, view.Height, b.view = b.view.Members, 100, view
	n := &newcomer{backend: b}
	return &follower{n, t, api.New(api.Config{Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: n})}
}

// keep gives the server a new archive, which has blocks of one time at some heights.
func (f *follower) keep(dir string, timeMs int64, heights ...uint64) {
	for _, height := range heights {
		header := &wire.Header{Height: height, TimeMs: timeMs, StateDigest: append(make([]byte, 32), limits.Format)}
		block := &nodepb.Archived{Height: height, Certificate: &wire.Certificate{Header: must(header.MarshalVT())}}
		past := must(archive.Open(dir, height-1, 0))
		require.NoError(f.t, errors.Join(past.Append(block), past.Seal()(), past.Close()))
	}
	past := must(archive.Open(dir, 100, 0))
	f.t.Cleanup(func() { _ = past.Close() })
	f.past = past
}

func (f *follower) from(height uint64) (*wire.ChangesResponse, error) {
	asked := &wire.ChangesRequest{Permit: permitFor("Changes", "alice", alice), From: &wire.Position{Height: height}}
	reply, err := f.server.Changes(f.t.Context(), connect.NewRequest(asked))
	if err != nil {
		return nil, err
	}
	return reply.Msg, nil
}

func (f *follower) wantUnavailable(height uint64, words string) {
	f.t.Helper()
	_, err := f.from(height)
	require.Equal(f.t, connect.CodeUnavailable, connect.CodeOf(err), err)
	require.ErrorContains(f.t, err, words)
}

func TestChangesAreCalledPrunedOnlyIfARetentionHasDeletedThem(t *testing.T) {
	f, dir := newFollower(t), t.TempDir()
	f.keep(t.TempDir(), 1, 100)
	f.wantUnavailable(1, "no retention has deleted it")

	require.NoError(t, archive.NoteFloor(dir, 100))
	f.keep(dir, 1, 100)
	require.EqualValues(t, 100, must(f.from(1)).Oldest)
	f.copying = true
	f.wantUnavailable(1, "still copying")
}

func TestAPageOfChangesEndsAtAGapAndOnlyTheNextFails(t *testing.T) {
	f := newFollower(t)
	f.keep(t.TempDir(), 1, 1, 2, 100)
	require.EqualValues(t, 2, must(f.from(1)).Next.Height)
	f.wantUnavailable(3, "")
}

func TestNoChangesAreRememberedFromBeforeARivalCut(t *testing.T) {
	f := newFollower(t)
	for n, cut := range []string{"a cut", "its rival"} {
		f.view.Cuts, f.view.CutDigest = 1, []byte(cut)
		f.keep(t.TempDir(), int64(n+1), 100)
		var page wire.ChangePage
		require.NoError(t, page.UnmarshalVT(must(f.from(100)).Page))
		require.EqualValues(t, n+1, page.Blocks[0].TimeMs, cut)
	}
}

// A contract can be resumed in the same version.
func TestTheRulesChangeWhenAContractIsStoppedOrResumed(t *testing.T) {
	f := newFollower(t)
	f.keep(t.TempDir(), 1, 100)
	rules := func(stopped ...*wire.ContractVersion) []byte {
		f.view.Cut = &wire.CutState{Stopped: stopped}
		var page wire.ChangePage
		require.NoError(t, page.UnmarshalVT(must(f.from(100)).Page))
		return page.Rules
	}
	require.NotEqual(t, rules(), rules(&wire.ContractVersion{Name: "bank", Version: 1}))
}
