package cli_test

import (
	"path/filepath"
	"regexp"
	"testing"

	"harbourline.example/calltree/internal/protocol/genesis"
)

func TestADraftThatHasEndedIsKnownAfterItsCoSignersKeyIsRetired(t *testing.T) {
	c, scratch := found(t, genesis.DefaultEngine, `limits = {id_retention = "1s"}`), t.TempDir()
	c.start(seats("east")...)
	u := c.alice
	u.await("", "read east/wallet/of/alice")
	draft := func(name, id, flags string, amount int) string {
		path := filepath.Join(scratch, name)
		const terms = `east/wallet.pay {"ledger":"east","amount":%d} --signers alice,auditor`
		u.run("prepare "+terms+" --id %s --out %s %s", amount, id, path, flags)
		u.run("sign %s", path)
		c.auditor.run("sign %s", path)
		return path
	}
	withdrawn, open, rival := draft("withdrawn", "withdrawn", "", 1), draft("open", "open", "", 1), draft("rival", "old", "", 2)
	u.run("withdraw %s", withdrawn)
	old := draft("old", "old", "--valid-for 10s", 1)
	u.run("submit %s", old)
	u.await(`"brief":true`, "status east old --json")
	_, public := newcomer(t, c.path("alice"), "auditor")
	c.govern("member east %s", public)

	u.run("submit %s", old).says("committed")
	u.try("submit %s", withdrawn).exits(3).says("withdrawn")
	u.try("submit %s", rival).exits(6).says("that call committed")
	u.try("submit %s --json", rival).exits(6).says(`"code":"id_reused"`, `"standing":{"outcome":"committed","height":`)
	u.try("submit %s", open).exits(5).says("have that signer sign the draft again", "withdraw it")
	u.run("withdraw %s", open)
	u.try("submit %s", open).exits(3).says("withdrawn")
}

func TestSigningADraftThatHasEndedGivesItsOutcomeAfterItsCoSignerIsRemoved(t *testing.T) {
	_, dir := startDevnet(t)
	u, scratch := user{t, "-n " + dir}, t.TempDir()
	send := func(id string) (fingerprint string) {
		path := filepath.Join(scratch, id)
		u.run(`prepare east/wallet.pay {"ledger":"east","amount":1} --signers alice,bob --id %s --out %s`, id, path)
		return regexp.MustCompile(`[0-9a-f]{32,}`).FindString(u.run("send %s --as bob", path).stdout)
	}
	committed, withdrawn, open := send("committed"), send("withdrawn"), send("open")
	u.run("inbox sign %s --as alice", committed)
	u.run("inbox decline %s --as alice", withdrawn)
	aside, receipt := send("aside"), filepath.Join(scratch, "receipt")
	u.run("submit %s --as alice,bob", filepath.Join(scratch, "aside")) // The inbox never gets alice's signature.
	proposal := filepath.Join(scratch, "removal")
	u.run("propose removal east bob --out %s", proposal)
	u.run("devnet approve %s", proposal)
	u.run("enact %s", proposal)

	u.run("inbox sign %s --as alice", committed).says("committed")
	u.run("inbox sign %s --as alice --receipt %s", aside, receipt).says("committed")
	u.run("verify %s --draft %s", receipt, filepath.Join(scratch, "aside")).says("these very terms")
	u.try("inbox sign %s --as alice", withdrawn).exits(3).says("withdrawn")
	u.try("inbox sign %s --as alice --receipt %s", withdrawn, receipt).exits(3).says("no receipt of that was saved")
	u.try("inbox sign %s --as alice", open).exits(2).says("bob is not a member")
}
