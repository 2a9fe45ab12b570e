package cli_test

import "testing"

func TestAnExportFailsUnlessAQuorumShowsThatItIsCurrent(t *testing.T) {
	_, dir := startDevnet(t, "--seats", "4")
	u := user{t, "-n " + dir}
	u.run("devnet kill east 0")
	u.run(`call east/wallet.pay {"ledger":"east","amount":7} --as alice --patience 1m --timeout 0`)
	u.await("east/wallet/of/fees", "export east").exits(0).says(`{"key":"east/wallet/of/fees","value":1}`)
	u.run("devnet kill east 1")
	u.await("only 2 of its validators answered", "export east").exits(4).omits("east/wallet")
}
