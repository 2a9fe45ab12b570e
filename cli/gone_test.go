package cli_test

import (
	"path/filepath"
	"testing"
)

func TestALedgerThatHasGoneIsLeftOutOnlyOnceAllTheOthersHaveExpelledIt(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank,tax", "--members", "bob")
	u := user{t, "-n " + dir}
	u.run("devnet kill shop all")
	u.decree("expel bank shop")
	u.try("propose removal @all bob --out %s", filepath.Join(t.TempDir(), "p")).exits(4).says("shop")
	u.try("health").exits(1).says("shop: no quorum")
	u.decree("expel tax shop")
	u.run("member list bob").says("shop does not answer, and is left out")
	u.await("shop does not answer, and is left out", "health").exits(0)
	u.run("in-doubt").says("None.")
	u.run("checkpoint")
	u.decree("removal @all bob").says("of ledger bank", "of ledger tax").omits("of ledger shop")
	u.try("health shop").exits(1)
}
