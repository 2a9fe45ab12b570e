package cli_test

import (
	"net/http"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/genesis"
)

func TestTraceLeavesNoLedgerOutInSilence(t *testing.T) {
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	u.try(`call east/wallet.pay {"ledger":"west","amount":1,"memo":"no"} --as alice --id twice`).exits(3)
	u.run("call %s --as alice --id twice", payEast)

	u.run("devnet kill west all")
	u.try("trace twice --as alice --timeout 5s").exits(5).says("unwanted", "Waiting for west", "no answer from west")
	u.try("trace never --as alice --timeout 2s").exits(5).says("no answer from west").omits("no_record")
	u.try("trace INVé17 --as alice").exits(2).says("INVé17").omits("no answer")
	u.try("trace twice --as alice --submitter No#body").exits(2).says("No#body").omits("no answer")
	u.run("devnet recover west")
	u.run("trace twice --as alice --timeout %v", patience/2).says("unwanted", "committed").omits("no answer")

	// A ledger that does not know the asker has answered.
	dave, public := newcomer(t, dir, "dave")
	u.decree("member east %s", public)
	dave.try("call east/wallet.receive {} --id own").exits(3)
	dave.run("trace own").says("signed by dave", "turned away by west")
}

func TestAnAnswerForEveryLedgerNamesOneThatTheFolderLacks(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	c.foundWest()
	c.start(append(seats("east"), seats("west")...)...)
	c.auditor.run("health east --wait %v", patience/2)
	c.pass("shared/genesis.pb", "stale/genesis.pb")
	c.pass("auditor/members/auditor.key", "stale/members/auditor.key")
	stale := user{t, "-n " + c.path("stale")}
	c.alice.try("call east/wallet.receive {} --id twice").exits(3)
	stale.run("trace twice").omits("west")

	c.govern("ledger east %s", c.path("shared/west.pb"))
	c.auditor.awaitHealth()
	c.auditor.try("call west/wallet.receive {} --id twice").exits(3)
	const lacks = "east has registered the ledger west, which this folder does not know"
	stale.try("trace twice").exits(5).says("east/wallet.receive", lacks).omits("Waiting for west")
	stale.try("trace never").exits(5).says(lacks).omits("no_record")
	stale.try("in-doubt").exits(1).says(lacks).omits("None.")
	stale.try("health").exits(1).says(lacks)
	trouble := text(startExplorer(stale, "auditor").get("find?id=twice&patient", http.StatusOK))
	if !strings.Contains(trouble, lacks) {
		t.Errorf("the explorer's search answered %s", trouble)
	}

	// These do not speak for every ledger.
	stale.run("health east --wait %v", patience/2)
	c.run("health --wait %v --validator %s", patience/2, c.path("east6"))
	c.run("in-doubt --validator %s", c.path("east6"))

	c.auditor.run("trace twice").says("east/wallet.receive", "west/wallet.receive")
	c.auditor.run("in-doubt").says("None.")
	c.govern("expel east west")
	stale.await("no_record", "trace never")
}
