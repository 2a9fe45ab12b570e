package cli_test

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/genesis"
)

func TestAnIdleGatewayOutlastsAllTheValidatorsThatItKnew(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	idle, explorer := startGateway(u, "alice"), startExplorer(u, "bob")
	for seat := range 7 {
		u.run("devnet rotate east %d", seat)
	}
	// Those who have left still tell of their handovers for a while. The wait ends when the genesis alone is no longer enough.
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		genesis := write(t, filepath.Join(t.TempDir(), "genesis.pb"), read(t, filepath.Join(dir, "genesis.pb")))
		if (user{t, "-n " + filepath.Dir(genesis)}).try("checkpoint --timeout 2s").code == 4 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("the first validators still answer")
		}
	}
	idle.get("/v1/status?ledger=east&id=x&timeout_ms=60000", 200)

	// Nor has anyone had the explorer's page open.
	answers := func(ledger any) bool {
		return at(ledger, "name") == "east" && at(ledger, "condition") != "stopped" && at(ledger, "condition") != "asking"
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		ledgers, _ := explorer.send(http.MethodGet, "state", "", http.StatusOK)["ledgers"].([]any)
		if slices.ContainsFunc(ledgers, answers) {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the explorer shows %v", ledgers)
		}
	}
}

func TestARunningGatewayLearnsOfALaterLedger(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	gateway := startGateway(c.alice, "alice")
	const status = "/v1/status?ledger=west&id=x&timeout_ms=100"
	gateway.get(status, http.StatusNotFound)
	c.foundWest()
	for deadline, code := time.Now().Add(patience), http.StatusNotFound; code == http.StatusNotFound; {
		if time.Sleep(200 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("the gateway still knows no such ledger")
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.url+status, nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+gateway.token)
		response, err := gateway.client.Do(request)
		must(t, err)
		must(t, response.Body.Close())
		code = response.StatusCode
	}
	gateway.get(status, http.StatusServiceUnavailable)
}
