package api_test

import (
	"context"
	"crypto"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/wire"
)

// unconfirmed is a cut that may have brought back a key which had been removed.
var unconfirmed = &wire.CutState{Closed: true, Unconfirmed: true}

var whyUnconfirmed = reason.Text(&wire.Fault{Cause: string(reason.Unconfirmed), Details: []string{"cash"}})

func TestAClosedLedgerShowsNoMemberItsChanges(t *testing.T) {
	f := newFollower(t)
	f.keep(t.TempDir(), 1, 100)
	require.NotEmpty(t, must(f.from(100)).Page)
	f.view.Cut = unconfirmed
	f.wantUnavailable(100, whyUnconfirmed)
}

func TestAClosedLedgerIsSurveyedOnlyByItsValidators(t *testing.T) {
	_, b := newServer()
	b.view.Members["alice"].Auditor = true
	server := api.New(api.Config{
		Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: b,
		Survey: func(context.Context, string, bool) (*wire.SurveyResponse, error) {
			b.view.Cut = unconfirmed
			return new(wire.SurveyResponse), nil
		},
	})
	survey := func(name string, key crypto.Signer) error {
		question := &wire.SurveyRequest{Permit: permitFor("Survey", name, key), Contract: "bank"}
		_, err := server.Survey(t.Context(), connect.NewRequest(question))
		return err
	}
	require.ErrorContains(t, survey("alice", alice), whyUnconfirmed, "it has closed meanwhile")
	require.ErrorContains(t, survey("alice", alice), whyUnconfirmed)
	require.NoError(t, survey("seat", committee.Keys[1].Node))
}

func TestAClosedLedgerTakesNoQueryAboutAPort(t *testing.T) {
	for _, state := range []*wire.CutState{unconfirmed, {Closed: true}} {
		server, b := newServer()
		b.view.Cut = state
		asked := new(wire.SubmitRequest)
		for _, about := range []*wire.PortQuery{
			{Port: "core", Action: &wire.PortQuery_OpenAfter{}},
			{Port: "core", Action: &wire.PortQuery_Report{Report: &wire.PortReport{Limit: 1}}},
		} {
			query := must(request.SignQuery(&wire.Query{
				Version: limits.Version, Consortium: consortium, Ledger: "cash", Signer: "alice", Port: about,
				ExpiresMs: time.Now().Add(time.Minute).UnixMilli(),
			}, alice))
			asked.Items = append(asked.Items, &wire.Item{Signed: &wire.Item_Query{Query: query}})
		}
		declines := must(submit(t.Context(), server, asked)).Declines
		require.Len(t, declines, len(asked.Items))
		for _, decline := range declines {
			require.Equal(t, reason.Text(&wire.Fault{Cause: string(reason.Closed), Details: []string{"cash"}}), decline.Reason)
		}
		require.Empty(t, b.offered)
	}
}
