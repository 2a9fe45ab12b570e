package cli_test

import "testing"

func TestAnIdleGatewayOutlastsAllTheValidatorsThatItKnew(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	idle := startGateway(u, "alice")
	for seat := range 7 {
		u.run("devnet rotate east %d", seat)
	}
	u.run("checkpoint")
	idle.get("/v1/status?ledger=east&id=x&timeout_ms=60000", 200)
}
