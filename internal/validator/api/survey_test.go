package api_test

import (
	"context"
	"crypto"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/wire"
)

func TestASurveyIsForAuditorsAndItsDraftsForValidators(t *testing.T) {
	_, b := newServer()
	b.view.Members["alice"].Auditor = true
	var asked []bool
	meanwhile := func() {}
	server := api.New(api.Config{
		Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: b,
		Survey: func(_ context.Context, _ string, forValidator bool) (*wire.SurveyResponse, error) {
			asked = append(asked, forValidator)
			meanwhile()
			return new(wire.SurveyResponse), nil
		},
	})
	survey := func(name string, key crypto.Signer, contract string) error {
		question := &wire.SurveyRequest{Permit: permitFor("Survey", name, key), Contract: contract}
		_, err := server.Survey(t.Context(), connect.NewRequest(question))
		return err
	}
	require.NoError(t, survey("seat", committee.Keys[1].Node, "bank"))
	require.NoError(t, survey("alice", alice, "bank"))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(survey("bob", bob, "bank")))
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(survey("alice", alice, "#f")))
	require.Equal(t, []bool{true, false}, asked)
	meanwhile = func() { delete(b.view.Members, "alice") }
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(survey("alice", alice, "bank")))
}
