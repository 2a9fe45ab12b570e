package cli_test

import (
	"path/filepath"
	"testing"
	"time"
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
	u.run("inbox --as bob").says("shop does not answer, and is left out", "No drafts wait for bob on bank, tax.")
	u.decree("removal @all bob").says("of ledger bank", "of ledger tax").omits("of ledger shop")
	u.try("health shop").exits(1)
}

func TestAGoneLedgerIsLeftOutThoughValidatorsHangAndTheTimeoutIsShort(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank", "--members", "bob")
	u := user{t, "-n " + dir}
	u.decree("expel bank shop")
	u.run("devnet pause shop all")
	const hurried = "member list bob --timeout 3s"
	r := u.try(hurried)
	for deadline := time.Now().Add(patience); r.code != 0 && time.Now().Before(deadline); { // A slow machine may need more time.
		r = u.try(hurried)
	}
	r.exits(0).says("shop does not answer, and is left out")
	u.run("devnet pause bank 6")
	u.await("shop does not answer, and is left out", "member list bob")
}

// The bank gives its inbox at once, and is then silent from before the search for ledgers that have gone until after it.
func TestAnInboxLeavesOutAGoneLedgerThoughTheOthersMissTheSearch(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank", "--members", "bob")
	u := user{t, "-n " + dir}
	u.decree("expel bank shop")
	u.run("devnet kill shop all")
	listed := make(chan result, 1)
	go func() { listed <- u.try("inbox --as bob --timeout %v", patience/3) }()
	time.Sleep(1500 * time.Millisecond)
	u.run("devnet pause bank all")
	time.Sleep(6 * time.Second)
	u.run("devnet recover bank")
	(<-listed).exits(0).says("shop does not answer, and is left out", "No drafts wait for bob on bank.")
}
