package cli_test

import (
	"path/filepath"
	"testing"
	"time"
)

func TestAnIdleGatewayOutlastsAllTheValidatorsThatItKnew(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	idle := startGateway(u, "alice")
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
}
