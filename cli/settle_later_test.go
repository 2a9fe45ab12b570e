package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// strandOne leaves a committed tree of shop's in doubt on tax, and kills shop once the other ledgers have applied it.
func strandOne(u user, ledgers, flags string, applied func(id string)) (tree heldTree) {
	u.run("devnet delay 700 ledgers")
	for round, deadline := 0, time.Now().Add(patience); tree.Serial == ""; round++ {
		if time.Now().After(deadline) {
			u.Fatal("no tree was left in doubt")
		}
		u.run("devnet heal")
		u.await("None.", "holds tax")
		sale := u.try(`call shop/shop.sell {"ledgers":[%s]} --as bob --id sale%d --saved %s`, ledgers, round, flags)
		u.run("devnet cut shop tax")
		if sale.code == 0 {
			applied(fmt.Sprint("sale", round))
			if line, _, _ := strings.Cut(u.run("holds tax --json").stdout, "\n"); line != "" {
				must(u.T, json.Unmarshal([]byte(line), &tree))
			}
		}
	}
	u.run("devnet kill shop all")
	u.run("devnet delay 0")
	u.decree("expel tax shop")
	return tree
}

func TestASettlementAsksALaterLedgerThatOnlyTheRootHasRegistered(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,tax", "--members", "bob")
	u, c := user{t, "-n " + dir}, &consortium{user: user{T: t}, root: t.TempDir(), running: map[string]*process{}}
	t.Cleanup(c.ports.Release)
	plan := fmt.Sprintf("members = [%q]\nauditors = [%q]\n[[ledger]]\nname = 'bank'\nvalidators = [",
		filepath.Join(dir, "members", "bob.json"), filepath.Join(dir, "members", "auditor.json"))
	for _, name := range seats("bank") {
		c.initValidator(name, "bank", "--ledger-genesis bank.pb")
		plan += fmt.Sprintf("%q,", name+".json")
	}
	bank := c.path("shared/bank.pb")
	c.run("genesis assemble --joining %s %s", write(t, c.path("shared/bank.toml"), plan+"]\n"), bank)
	for _, name := range seats("bank") {
		write(t, c.path(name, "genesis.pb"), read(t, filepath.Join(dir, "genesis.pb")))
		c.pass("shared/bank.pb", name+"/bank.pb")
	}
	c.start(seats("bank")...)
	u.decree("ledger shop %s", bank)
	must(t, os.MkdirAll(filepath.Join(dir, "ledgers"), 0o700))
	known := write(t, filepath.Join(dir, "ledgers", "bank.pb"), read(t, bank))

	leg := write(t, c.path("leg.star"), legSource)
	u.run("devnet deploy shop %s", write(t, c.path("shop.star"), shopSource))
	u.run("devnet deploy tax %s", leg)
	for n, change := range []string{"ledger bank shop tax", "contract bank leg --source " + leg} {
		proposal := c.path(fmt.Sprint("proposal", n))
		u.await("Fingerprint", fmt.Sprintf("propose %s --out %s", change, proposal))
		for _, name := range seats("bank")[2:] {
			u.run("approve %s --validator %s", proposal, c.path(name))
		}
		u.run("enact %s", proposal)
	}
	u.await("committed", `call shop/shop.sell {"ledgers":["bank","tax"]} --as bob --id first`)

	tree := strandOne(u, `"bank","tax"`, "", func(id string) { u.await("{}", "read bank/leg/paid/"+id) })
	abort := fmt.Sprintf("propose settle tax shop %s abort --guess --out %s", tree.Serial, c.path("abort"))
	u.try("%s", abort).exits(1).says("it has been applied on bank")
	must(t, os.Rename(known, c.path("away")))
	u.try("%s", abort).exits(1).says("bank")
	must(t, os.Rename(c.path("away"), known))
	// tax has not registered bank, and need not, since the voucher is the root's word.
	u.run("propose settle tax shop %s commit --out %s", tree.Serial, c.path("commit")).says("voucher")
	u.decree("settle tax shop %s commit", tree.Serial)
	u.run("read tax/leg/paid/%s", tree.ID).says("{}")
}

func TestNoTreeIsGuessedAtBeforeItsDeadline(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank,tax", "--members", "bob")
	u, files := user{t, "-n " + dir}, t.TempDir()
	deployShop(u, files)
	tree := strandOne(u, `"tax"`, "--deadline 10m", func(string) {})
	u.decree("expel bank shop")
	u.try("propose settle tax shop %s abort --guess --out %s/abort", tree.Serial, files).exits(1).says("deadline")
}
