package api_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/wire"
)

func TestOnlyAQuestionAboutHealthIsDiagnosed(t *testing.T) {
	_, b := newServer()
	diagnoses := 0
	server := api.New(api.Config{
		Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: b,
		Diagnose: func(health *wire.HealthResponse) { diagnoses, health.Unlinked = diagnoses+1, []string{"v3"} },
	})
	must(submit(t.Context(), server, &wire.SubmitRequest{}))
	health := must(server.Health(t.Context(), connect.NewRequest(&wire.HealthRequest{}))).Msg
	if diagnoses != 1 || !slices.Equal(health.Unlinked, []string{"v3"}) {
		t.Errorf("after %d diagnoses, the health is %v", diagnoses, health)
	}
}
