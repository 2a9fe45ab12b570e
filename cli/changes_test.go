package cli_test

import (
	"fmt"
	"net/http"
	"testing"
)

func TestChangesThroughTheCommandLineAndTheGateway(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519", "--observers", "1")
	u := user{t, "--network " + dir}
	u.awaitHealth()
	gateway := startGateway(u, "alice")
	before := gateway.send("GET", "/v1/changes?ledger=east&from=now", "", http.StatusOK)["cursor"]
	u.run(`call east/wallet.pay {"ledger":"west","amount":10} --as alice --id rent`)

	u.run("changes east --as alice").says("rent of alice on east", `{"ledger":"west","amount":10}`, "of/alice is 999989").
		omits("fees")
	u.run("changes west --as bob --observer west-o0").says("west/wallet/of/bob is 1000010", "Resume with").omits("rent")
	u.run("changes west --observer west-o0 --observer-alone").says("of/bob  +10, leaving 1000010", "wallet.received")
	u.run("delegate add clerk --as auditor --read east/wallet/of/fees --expires 1h")
	clerks := u.run("changes east --as auditor/clerk").says("of/fees  +1, leaving 1")
	clerks.omits("of/alice")
	clerks.omits("amount")
	u.run("history east/wallet/nothing --as alice").says("No changes")
	u.try("changes east --from yesterday").exits(2).says("--from")
	u.try("history east").exits(3).says("invalid")

	found := gateway.send("GET", fmt.Sprint("/v1/changes?ledger=east&from=", before), "", http.StatusOK)
	if blocks := found["blocks"].([]any); len(blocks) != 1 || found["more"] != false {
		t.Errorf("the gateway gives %v", found)
	}
	found = gateway.send("GET", fmt.Sprint("/v1/changes?ledger=east&wait_ms=300&from=", found["cursor"]), "", http.StatusOK)
	if len(found["blocks"].([]any)) != 0 {
		t.Errorf("the gateway repeats %v", found)
	}
	u.run("changes east --as alice --json --from %s", found["cursor"]).says(`"deals":[]`).omits("rent")
}
