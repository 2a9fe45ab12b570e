package cli_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

type inboxLine struct {
	ID, Sender, State, Fingerprint string
	Missing                        []string
}

func TestCoSigningThroughTheInbox(t *testing.T) {
	_, dir := startDevnet(t)
	u, folder := user{T: t, flags: "-n " + dir}, t.TempDir()
	u.awaitHealth()
	u.run("devnet kill east 6")
	alice, bob := user{t, "-n " + ownMachine(t, dir, "alice")}, user{t, "-n " + ownMachine(t, dir, "bob")}
	path := func(name string) string { return filepath.Join(folder, name) }
	send := func(id, signers string) (sent inboxLine) {
		alice.run("prepare %s --id %s --signers %s --out %s", payWest, id, signers, path(id))
		alice.run("send %s --json", path(id)).decode(&sent)
		return sent
	}
	bob.run("inbox").says("No drafts wait for bob")
	before, deal := u.balance("west", "bob"), send("deal", "alice,bob")
	bob.run("inbox").says(deal.Fingerprint[:32], "alice", "east/wallet.pay", "waiting")
	u.run("inbox --all --as auditor").says("No drafts")
	u.try("withdraw %s --as auditor", path("deal")).exits(2).says("not one of the call's signers")
	bob.run("inbox show deal --out %s", path("copy")).says("amount", "by alice")
	bob.run("inbox rehearse deal").says("would commit")
	alice.run("inbox show deal --json").says(`"missing":["bob"]`)
	bob.try("inbox sign deal").exits(2).says("by the fingerprint")
	bob.try("inbox sign %s", deal.Fingerprint[:8]).exits(2).says("has no draft")
	bob.try("inbox --ledger north").exits(2).says("no ledger")
	bob.run("inbox sign %s --receipt %s", deal.Fingerprint[:32], path("receipt")).says("applied on every ledger")
	alice.run("inbox").says("No drafts")
	alice.run("inbox --all").says("committed")
	alice.try("withdraw %s", path("deal")).exits(7).says("had committed")

	declined := send("declined", "alice,bob")
	bob.run("inbox decline declined --receipt %s", path("withdrawn")).says("withdrawn").omits("signed by")
	u.try("verify %s", path("withdrawn")).exits(3).says("bob has withdrawn", "nobody is known to have signed").omits("of alice, bob")
	u.run("verify %s --json --any-outcome", path("withdrawn")).says(`"code":"withdrawn"`).omits(`"signers"`)
	alice.run("inbox show declined").says("bob has withdrawn")
	bob.try("inbox sign %s", declined.Fingerprint).exits(3).says("bob has withdrawn")
	u.try("submit %s --as alice,bob", path("declined")).exits(3).says("bob has withdrawn")

	send("three", "bob,alice,auditor")
	bob.try("inbox rehearse three").exits(4).says("[auditor]")
	u.run("devnet kill east all")
	bob.try("withdraw %s --timeout 1s", path("three")).exits(5).says("not known to be withdrawn")
	u.run("devnet recover east")
	u.await("three", "inbox --all --as bob --ledger east")
	four := send("four", "bob,alice,auditor")
	bob.run("inbox sign %s", four.Fingerprint).lineWith("Yet to sign").says("auditor")
	u.run("inbox sign %s --as auditor", four.Fingerprint).says("committed")
	if got := u.balance("west", "bob") - before; got != 200 {
		t.Errorf("two deals of 100 paid %d", got)
	}
	testVerifyAgainstTerms(bob, dir, path)

	send("unseen", "alice,bob")
	rekeyed := t.TempDir()
	write(t, filepath.Join(rekeyed, "genesis.pb"), read(t, filepath.Join(dir, "genesis.pb")))
	user{T: t}.run("member init bob %s", rekeyed)
	u.decree("key west %s", filepath.Join(rekeyed, "members", "bob.json"))
	bob = user{t, "-n " + rekeyed}
	bob.await("No drafts wait for bob on west.", "inbox --as bob --ledger west")
	bob.try("inbox --as bob").exits(5).says("east", "is not the key of bob").omits("No drafts")
	u.decree("removal east bob")
	bob.await("No drafts wait for bob on west.", "inbox --as bob").exits(0)
}

func testVerifyAgainstTerms(u user, dir string, path func(string) string) {
	offline := user{u.T, "--trust " + filepath.Join(dir, "genesis.pb")}
	offline.run("verify %s --draft %s", path("receipt"), path("copy")).says("these very terms")
	u.run("verify %s %s --id deal --signers alice,bob", path("receipt"), payWest)
	u.try("verify %s --draft %s", path("withdrawn"), path("declined")).exits(3).says("bob has withdrawn")
	u.try("verify %s --draft %s", path("receipt"), path("declined")).exits(1).says("its id is deal")
	u.try("verify %s %s --id deal --signers bob,alice", path("receipt"), payWest).exits(1).says("its signers")
	u.try("verify %s %s --id deal --signers alice,bob", path("receipt"), strings.Replace(payWest, "100", "101", 1)).
		exits(1).says("other arguments")
	u.try("verify %s %s", path("receipt"), payWest).exits(2)
	u.try("verify %s --draft=", path("receipt")).exits(1)
}

func testGatewayInbox(alice, bob, auditor caller) {
	file := func(draft any) string { return text(object{"draft": at(draft, "draft")}) }
	send := func(id string) any {
		terms := fmt.Sprintf(`{"id":%q,"method":"west/wallet.pay","args":{"ledger":"east","amount":9},"signers":["alice","bob"]}`, id)
		alice.want(alice.post("/v1/drafts/send", file(alice.post("/v1/drafts", terms, 200)), 200)["state"], "waiting")
		return bob.get("/v1/inbox?ledger=west", 200)["drafts"].([]any)[0]
	}
	draft := send("sent")
	auditor.want(auditor.get("/v1/inbox?ledger=west&ended=true", 200)["drafts"], "[]")
	auditor.post("/v1/drafts/withdraw", file(draft), 400)
	bob.want(bob.post("/v1/drafts/rehearse", file(draft), 200)["outcome"], "rehearsed")
	receipt := bob.post("/v1/drafts/submit?receipt=true", file(draft), 200)["receipt"]
	alice.want(alice.post("/v1/drafts/withdraw", file(draft), 409)["outcome"], "committed")
	alice.post("/v1/drafts/verify", text(object{"draft": at(draft, "draft"), "receipt": receipt}), 200)

	draft = send("declined")
	alice.post("/v1/drafts/verify", text(object{"draft": at(draft, "draft"), "receipt": receipt}), 400)
	receipt = bob.post("/v1/drafts/withdraw?receipt=true", file(draft), 200)["receipt"]
	alice.post("/v1/drafts/verify", text(object{"draft": at(draft, "draft"), "receipt": receipt}), 422)
	alice.want(at(alice.get("/v1/inbox?ledger=west&ended=true", 200)["drafts"].([]any)[1], "state"), "withdrawn")

	draft = send("taken")
	const other = `{"id":"taken","method":"west/wallet.pay","args":{"ledger":"east","amount":1},"signers":["alice","bob"]}`
	alice.post("/v1/drafts/submit", file(bob.post("/v1/drafts/sign", file(alice.post("/v1/drafts", other, 200)), 200)), 200)
	for _, path := range []string{"/v1/drafts/send", "/v1/drafts/rehearse"} {
		bob.want(at(bob.post(path, file(draft), 409)["standing"], "outcome"), "committed")
	}
}
