package cli_test

import (
	"path/filepath"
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
	u.try("submit %s --json", rival).exits(6).says(`"code":"id_reused"`)
	u.try("submit %s", open).exits(5).says("have that signer sign the draft again", "withdraw it")
	u.run("withdraw %s", open)
	u.try("submit %s", open).exits(3).says("withdrawn")
}
