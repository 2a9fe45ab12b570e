package cli_test

import "testing"

func TestTraceLeavesNoLedgerOutInSilence(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	u.try(`call east/wallet.pay {"ledger":"west","amount":1,"memo":"no"} --as alice --id twice`).exits(3)
	u.run("call %s --as alice --id twice", payEast)

	u.run("devnet kill west all")
	u.try("trace twice --as alice --timeout 5s").exits(5).says("unwanted", "Waiting for west", "no answer from west")
	u.try("trace never --as alice --timeout 2s").exits(5).says("no answer from west").omits("no_record")
	u.run("devnet recover west")
	u.run("trace twice --as alice --timeout %v", patience/2).says("unwanted", "committed").omits("no answer")

	// A ledger that does not know the asker has answered.
	dave, public := newcomer(t, dir, "dave")
	u.decree("member east %s", public)
	dave.try("call east/wallet.receive {} --id own").exits(3)
	dave.run("trace own").says("signed by dave", "turned away by west")
}
