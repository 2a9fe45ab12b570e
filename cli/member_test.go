package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const payWest = `east/wallet.pay {"ledger":"west","amount":100}`

// TestMembers runs a member's commands on a consortium whose two ledgers have different engines.
func TestMembers(t *testing.T) {
	_, dir := startDevnet(t, "--engine", "comet,simplex")
	for name, scenario := range map[string]func(user, string){
		"privacy in the SDK": testPrivacyInTheSDK,
		"calls":              testCalls, "privacy": testPrivacy, "co-signing": testCosigning, "receipts": testReceipts,
		"profiles": testProfiles, "governance": testGovernance,
	} {
		t.Run(name, func(t *testing.T) { scenario(user{T: t}, dir) })
	}
}

func (u user) balance(ledger, member string) (amount int64) {
	u.Helper()
	u.run("read %s/wallet/of/%s", ledger, member).decode(&amount)
	return amount
}

func testCalls(u user, _ string) {
	alice, bob := u.balance("east", "alice"), u.balance("west", "bob")
	u.run("call %s --as alice --dry-run", payWest).says("nothing changed", "reservation of -101 on east/wallet/of/alice")
	u.run("call %s --as alice --id once", payWest).says("applied on every ledger", `{"fee":1}`, "west/wallet.receive")
	u.run("call %s --as alice --id once --json", payWest).says(`"outcome":"committed"`)
	u.run("status east once --as alice --json").says(`"outcome":"committed"`, `"result":{"fee":1}`)

	u.try(`call east/wallet.pay {"ledger":"west","amount":7} --as alice --id once`).exits(6).says("id_reused", "that call committed")
	u.try(`call east/wallet.pay {"ledger":"west","amount":7,"memo":"\u001b[2J"} --as alice`).exits(3).
		says("unwanted at west/wallet.receive", `\x1b[2J`).omits("\x1b")
	u.try(`call east/wallet.receive {} --as alice --json`).exits(3).says(`"code":"unauthorized"`)
	u.run("trace once").says("committed", "east/wallet.pay", "└─ west/wallet.receive", "east-v")
	u.try(`call east/wallet.pay {"ledger":"west","amount":1,"memo":"\u001b[2J"} --as bob --id once`).exits(3)
	u.run("trace once").says("signed by alice", "signed by bob", "unwanted at west/wallet.receive", `Why: no memos, such as \x1b[2J`)
	u.try("status east never --as alice").exits(5).says("no_record")
	if spent, got := alice-u.balance("east", "alice"), u.balance("west", "bob")-bob; spent != 101 || got != 100 {
		u.Errorf("alice spent %d and bob got %d, want one payment of 100 and its fee", spent, got)
	}

	u.try("call east.pay --as alice").exits(2).says("ledger/contract.method")
	u.try("call north/wallet.pay --as alice").exits(2).says("there are east, west")
	u.try("call east/wallet.pay {nope --as alice").exits(2).says("not JSON")
	u.try("call east/wallet.pay %q --as alice", strings.Repeat("x", 70_000)).exits(2).says("limit")
	u.try("call east/wallet.pay").exits(2).says("--as")
	u.try("call east/wallet.pay --as carol").exits(1).says(`no key for member "carol"`)
	args := write(u.T, filepath.Join(u.TempDir(), "args.json"), "\ufeff{\"ledger\": \"east\",\r\n\"amount\": 1}\r\n")
	u.run("call west/wallet.pay @%s --as alice", args)
}

func testPrivacy(u user, _ string) {
	u.run("call %s --as alice --id private", payWest)
	u.run("events east --as alice").says("call private of alice")
	u.run("events west --as alice").says("event wallet.received 100, in call private")

	u.try("read east/wallet/of/alice --as bob").exits(3).says("unauthorized")
	traced := u.try("trace private --as bob").exits(5)
	traced.omits("east/wallet")
	traced.omits("west/wallet")
	u.try("status east private --submitter alice --as bob").exits(5).omits("fee")
	for _, ledger := range []string{"east", "west"} {
		u.run("events %s --as bob", ledger).omits("private")
		u.try("events %s --as bob --everyone", ledger).omits("private")
	}
	u.try("export east --as bob").exits(3).omits("alice")
	u.try("holds east --as bob").exits(3)
	u.try("holds east --id any --as bob").exits(3)
	u.run("export east --as auditor").says(`{"key":"east/wallet/of/alice","value":`)
}

// ownMachine makes the network folder that one member would have.
func ownMachine(t *testing.T, devnet, member string) string {
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "members"), 0o700))
	for _, name := range []string{"genesis.pb", "members/" + member + ".key"} {
		write(t, filepath.Join(dir, name), read(t, filepath.Join(devnet, name)))
	}
	return dir
}

func testCosigning(u user, dir string) {
	alice, bob := user{u.T, "-n " + ownMachine(u.T, dir, "alice")}, user{u.T, "-n " + ownMachine(u.T, dir, "bob")}
	file := filepath.Join(u.TempDir(), "deal")
	alice.run("prepare %s --signers alice,bob --id joint --out %s", payWest, file)
	alice.try("prepare %s --signers alice --out %s", payWest, file).exits(1).says("exists")
	alice.run("sign %s", file)
	alice.try("submit %s", file).exits(4).says("bob")
	bob.run("show %s", file).says("east/wallet.pay", "amount", "100", "Yet to sign  bob")

	changed := write(u.T, file+"-changed", strings.Replace(read(u.T, file), `"amount":100`, `"amount":900`, 1))
	bob.try("sign %s", changed).exits(1).says("has been changed")

	bob.run("show %s --json", file).says(`"missing":["bob"]`, `"args":{"ledger":"west","amount":100}`)
	bob.run("sign %s", file).says("nobody")
	bob.run("submit %s", file).says("committed", "signed by alice, bob")
	bob.run("status east joint --submitter alice")
	bob.run("trace joint").says("signed by alice, bob")
}

// otherFiles are what a slip of the hand may name in place of an output.
var otherFiles = []string{
	"-----BEGIN PRIVATE KEY-----\n", "id,amount\n1,5\n", `{"id":"1"}`, `{"version":2,"ledgers":[]}`,
	`{"version":2,"handovers":[]}`,
}

func testReceipts(u user, dir string) {
	file, genesis := filepath.Join(u.TempDir(), "receipt"), filepath.Join(dir, "genesis.pb")
	for _, other := range otherFiles {
		kept := write(u.T, filepath.Join(u.TempDir(), "kept"), other)
		if u.try("call %s --as bob --receipt %s", payWest, kept).exits(2).says("not a file of receipts"); read(u.T, kept) != other {
			u.Errorf("%q has been added to", other)
		}
	}
	u.run("call %s --as bob --id early --receipt %s", payWest, file)
	u.run("devnet rotate east 2")
	u.run("call %s --as bob --id late --receipt %s", payWest, file)
	u.run("verify %s --trust %s", file, genesis).says("call early of bob", "call late of bob", "committed")
	testRenewal(u, file, genesis)

	var first struct{ Cursor string }
	u.run("events east --as bob --json").lineWith(`"id":"early"`).decode(&first)
	exported := u.run("events east --as bob --receipts --from %s", first.Cursor).stdout
	u.run("verify %s --trust %s", write(u.T, file, exported), genesis).says("call late of bob").omits("early")

	forged := strings.Replace(exported, `"ledger":"east"`, `"ledger":"west"`, 1)
	u.try("verify %s", write(u.T, file, forged)).exits(1).says("line 1")
	u.try("verify %s", write(u.T, file, "")).exits(1).says("no receipt")
}

func testProfiles(u user, dir string) {
	u.run("profile set work %s --as bob", dir)
	u.run("profile list").says("work", "bob")
	u.run("read east/wallet/of/bob --profile work")
	u.try("read east/wallet/of/alice --profile work").exits(3)
	u.run("__complete read --profile w").says("work")
	u.run("__complete devnet kill e").says("east")
	u.run("profile remove work")
	u.try("read east/wallet/of/bob --profile work").exits(2).says("no profile")
}

func (u user) decree(format string, args ...any) result {
	u.Helper()
	file := filepath.Join(u.TempDir(), "proposal")
	u.run("propose "+format+" --out "+file, args...)
	shown := u.run("devnet approve %s", file)
	u.run("enact %s", file)
	return shown
}

func testGovernance(u user, dir string) {
	join := func(flags string) (user, string) {
		home := u.TempDir()
		write(u.T, filepath.Join(home, "genesis.pb"), read(u.T, filepath.Join(dir, "genesis.pb")))
		u.run("member init carol %s %s", home, flags)
		return user{u.T, "-n " + home}, filepath.Join(home, "members", "carol.json")
	}
	const ask = "read west/wallet/of/carol"
	carol, public := join("--p256")
	carol.try(ask).exits(3).says("unauthorized")
	u.decree("member west %s", public).says("admit member carol")
	carol.run(ask).says("null")

	rekeyed, public := join("")
	u.decree("member west %s", public)
	rekeyed.run(ask)
	carol.try(ask).exits(3)

	u.decree("removal west carol")
	rekeyed.try(ask).exits(3)

	u.decree("limits west --trees 777")
	u.decree("limits west --id-retention 3h").says("ids kept 3h0m0s, 777 trees")
	u.try("propose contract west wallet --version 9 --out %s", filepath.Join(u.TempDir(), "p")).exits(1).says("wallet version 9")
}
