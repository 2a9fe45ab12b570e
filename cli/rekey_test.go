package cli_test

import (
	"path/filepath"
	"strings"
	"testing"
)

// payEast touches none of the balances that a load does.
const payEast = `west/wallet.pay {"ledger":"east","amount":100}`

func TestAKeyIsReplacedUnderLoadWithNoFailedDeal(t *testing.T) {
	_, dir := startDevnet(t)
	scratch := t.TempDir()
	path := func(name string) string { return filepath.Join(scratch, name) }
	u, bob := user{t, "-n " + dir}, user{t, "-n " + ownMachine(t, dir, "bob")}
	old := user{t, "-n " + ownMachine(t, dir, "alice")}
	renewed, public := newcomer(t, dir, "alice")
	oldLoad, oldGateway := startLoad(t, dir, "west"), startGateway(old, "alice")
	oldLoad.await(1)

	const joint = `west/wallet.pay {"ledger":"east","amount":9} --signers alice,bob`
	for _, id := range []string{"during", "after"} {
		old.run("prepare %s --id %s --out %s", joint, id, path(id))
		old.run("send %s", path(id))
	}
	old.run("call %s --id before --receipt %s", payEast, path("receipt"))
	calls := write(t, path("calls.jsonl"), `{"id":"line","method":"west/wallet.pay","args":{"ledger":"east","amount":1}}`)
	old.run("batch %s --rows 1 --name west/alice/line", calls)

	// The new key comes to one ledger before the other. A call that uses it too soon is refused, and keeps its id.
	u.decree("key west %s", public).says("accept its old one too", "old key")
	oldLoad.await(1)
	renewed.try("call %s --id early --patience 0", payEast).exits(4).says("alice is changing its key")
	u.try("propose retirement @all alice --out %s", path("soon")).exits(1).says("enact the new key on every ledger first")
	u.decree("key @all %s", public).says("of ledger east").omits("of ledger west")
	renewed.run("call %s --id early", payEast)
	u.run("member list alice").says("OLD KEY", "east,west")
	u.run("describe east --json").says(`"old_key"`)
	_, third := newcomer(t, dir, "alice")
	u.try("propose key @all %s --out %s", third, path("third")).exits(1).says("retire the old one first")

	// Both keys work, on the same ids.
	newLoad, newGateway := startLoad(t, strings.TrimPrefix(renewed.flags, "-n "), "west"), startGateway(renewed, "alice")
	newLoad.await(1)
	oldLoad.await(1)
	const viaGateway = `{"id":"both","method":"west/wallet.pay","args":{"ledger":"east","amount":1}}`
	first, again := oldGateway.post("/v1/calls", viaGateway, 200), newGateway.post("/v1/calls", viaGateway, 200)
	if first["height"] != again["height"] {
		t.Errorf("one id ran under each key: %v and %v", first, again)
	}
	sign := func(who user, id string) result {
		var draft struct{ Fingerprint string }
		who.run("inbox show %s --json", id).decode(&draft)
		return who.run("inbox sign %s", draft.Fingerprint)
	}
	sign(bob, "during").says("committed")
	oldLoad.stop()

	u.run("propose retirement east alice --out %s --json", path("retire")).
		says(`"ledger":"east"`, `"member":{"name":"alice"`).omits("oldKey")
	u.run("devnet approve %s", path("retire"))
	u.run("enact %s --json", path("retire")).says(`"enacted":true`)
	newLoad.await(1)
	u.decree("retirement @all alice").says("of ledger west").omits("of ledger east")
	newLoad.await(1)
	u.run("member list alice").says("east,west").omits("OLD KEY")

	// The old key can do nothing, and nothing that it did is lost.
	old.try("call %s --id stolen", payEast).exits(5).says("is not the key of alice")
	old.try("read east/wallet/of/alice").exits(3)
	old.try("events west").exits(3)
	renewed.try("status west stolen").exits(5).says("no_record")
	renewed.run("verify %s %s --id before --signers alice", path("receipt"), payEast)
	renewed.run("events west").says("call before of alice", "call early of alice")
	before := u.balance("west", "alice")
	if renewed.run("batch %s --rows 1 --name west/alice/line", calls); u.balance("west", "alice") != before {
		t.Error("a line of a batch was paid under each key")
	}
	sign(bob, "during").says("committed")
	sign(bob, "after").lineWith("Yet to sign").says("alice")
	sign(renewed, "after").says("committed")

	// A change whose new key has been lost is taken back.
	u.decree("key @all %s", third)
	u.decree("key @all %s", public)
	u.decree("retirement @all alice")
	u.try("propose member @all %s --out %s", public, path("same")).exits(1).says("nothing to change")
	newLoad.await(1)

	newLoad.stop()
	newLoad.commits = append(newLoad.commits, oldLoad.commits...)
	newLoad.audit(u, "west")
}
