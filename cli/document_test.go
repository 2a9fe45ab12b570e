package cli_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/documents"
)

func put(u user, file, to string) string {
	u.Helper()
	return strings.TrimSpace(u.run("document put %s --to %s", file, to).stdout)
}

func draftWith(u user, id, reference string) string {
	file := filepath.Join(u.TempDir(), id)
	u.run(`prepare east/wallet.pay {"ledger":"west","amount":1,"memo":%q} --signers alice,bob --id %s --out %s`, reference, id, file)
	return file
}

// Carol joins, changes her key, has the new one stolen, and is removed.
func TestDocumentsFollowTheKeysThatALedgerLists(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	u, alice, store := user{t, "-n " + dir}, user{t, "--as alice -n " + dir}, t.TempDir()
	file, out := write(t, filepath.Join(t.TempDir(), "invoice"), "26,000.00"), filepath.Join(t.TempDir(), "out")
	reads := func(who user, reference string) result { return who.try("document get %s --out -", reference) }
	join := func() (user, string, string) {
		carol, public := newcomer(t, dir, "carol")
		return carol, public, strings.TrimSuffix(public, ".json") + ".documents"
	}
	const announce = "document init --store %s --ledger east"
	u.awaitHealth()
	alice.try("document put %s --to bob", file).exits(2).says("names no store of documents")
	alice.try(announce, store+"/unmounted").exits(4).says("there is no folder")
	alice.run(announce, store)
	alice.try("document put %s --to bob", file).exits(4).says("bob has no document key")
	huge := write(t, filepath.Join(t.TempDir(), "huge"), "")
	must(t, os.Truncate(huge, documents.MostBytes+1))
	alice.try("document put %s --to alice", huge).exits(2).says("limit of 1 GiB")

	first, public, firstKeys := join()
	first.run(announce, store)
	alice.try("document put %s --to carol", file).exits(2).says(`"carol" is not a member of east`)
	u.decree("member east %s", public)
	early := put(alice, file, "carol")
	first.run("document get %s --out %s", early, out)
	first.try("document get %s --out %s", early, out).exits(2).says("must name a new file")

	second, public, secondKeys := join()
	u.decree("key east %s", public)
	reads(first, put(alice, file, "carol")).exits(0) // The new key has announced nothing yet.
	second.run(announce, store)
	during := put(alice, file, "carol")
	reads(first, during).exits(3).says("not for any key")
	reads(second, early).exits(3).says("copy the member's earlier document keys")
	earlier, _ := filepath.Glob(firstKeys + "/*") // The pattern is well formed.
	write(t, filepath.Join(secondKeys, filepath.Base(earlier[0])), read(t, earlier[0]))
	reads(second, early).exits(0).says("26,000.00")

	third, public, thirdKeys := join()
	u.decree("member east %s", public)
	alice.try("document put %s --to carol", file).exits(4).says("carol has no document key")
	third.run(announce, store)
	cards, _ := filepath.Glob(store + "/keys/carol/*") // The pattern is well formed.
	own, _ := filepath.Glob(thirdKeys + "/*")
	present := filepath.Join(store, "keys/carol", strings.TrimSuffix(filepath.Base(own[0]), ".age"))
	for _, card := range cards {
		if card != present { // The thief can write to the store.
			write(t, present, read(t, card))
			alice.try("document put %s --to carol", file).exits(4).says("carol has no document key")
		}
	}
	third.run("document init")
	late := put(alice, file, "carol")
	reads(second, late).exits(3)
	reads(third, late).exits(0)
	alice.run("document share %s --to carol", during)
	reads(third, during).exits(0).says("26,000.00")
	must(t, os.Remove(own[0]))
	third.try("document init").exits(2).says("has announced a document key that is not in")

	u.decree("removal east carol")
	alice.try("document share %s --to carol", late).exits(2).says("not a member")

	reference, err := documents.ParseReference(late)
	must(t, err)
	write(t, filepath.Join(store, reference.Folder(), "part-0"), "another invoice")
	empty := t.TempDir()
	alice.try("document get %s --out %s/out", late, empty).exits(4).says("has been changed in the store")
	if left, _ := os.ReadDir(empty); len(left) > 0 || read(t, out) != "26,000.00" {
		t.Errorf("a failed get has left %v, and a sound one %q", left, read(t, out))
	}
}

func (c caller) download(reference string) (string, error) {
	const path = "/v1/documents/get"
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, c.url+path+"?reference="+reference, nil)
	must(c.T, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.client.Do(request)
	must(c.T, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return string(content), err
}

// testDocuments is given the gateways of the members' own keys.
func testDocuments(u user, alice, bob caller) {
	store, content := u.TempDir(), strings.Repeat("coffee ", 1<<20)
	alice.want(alice.post("/v1/documents/put?to=bob", content[:9], 400)["code"], "no_store")
	u.run("document init --as alice --store %s --ledger east", store)
	u.run("document init --as bob")
	reference := alice.post("/v1/documents/put?to=alice", content, 200)["reference"].(string)
	alice.post("/v1/documents/put?to=alice", "", 400)
	alice.get("/v1/documents/get?reference=ctdoc1:short", 400)
	bob.get("/v1/documents/get?reference="+reference, 403)
	bob.post("/v1/documents/share?to=bob&reference="+reference, "", 403)

	// No way of signing takes a draft whose document the signer cannot read.
	file := draftWith(u, "with-document", reference)
	draft := text(object{"draft": []byte(read(u.T, file))})
	for _, action := range []string{"sign", "send", "submit"} {
		u.try("%s %s --as bob", action, file).exits(4).says("was not signed", "not for any key")
		bob.want(bob.post("/v1/drafts/"+action, draft, 503)["code"], "document")
	}
	var sent struct{ Fingerprint string }
	u.run("send %s --as alice --json", file).decode(&sent)
	u.try("inbox sign %s --as bob", sent.Fingerprint).exits(4).says("was not signed")
	u.run("sign %s --as bob --without-documents", file)
	alice.post("/v1/documents/share?to=bob&reference="+reference, "", 200)
	bob.post("/v1/drafts/sign", draft, 200)
	u.try("inbox sign %s --as bob", sent.Fingerprint).exits(3).says("no memos")

	u.run("delegate add teller --as bob --read east/wallet/ --read west/ --method east/documents.share --expires 1h")
	u.run("delegate add papers --as bob --read east/documents/ --expires 1h")
	u.run("delegate add courier --as bob --read east/documents/ --method east/documents.share --expires 1h")
	teller, clerk := startGateway(u, "bob/teller"), startGateway(u, "bob/papers")
	teller.get("/v1/documents/get?reference="+reference, 403)
	teller.post("/v1/documents/share?to=alice&reference="+reference, "", 403)
	clerk.post("/v1/documents/share?to=alice&reference="+reference, "", 403)
	startGateway(u, "bob/courier").post("/v1/documents/share?to=alice&reference="+reference, "", 200)
	got, err := alice.download(clerk.post("/v1/documents/put?to=alice", "a clerk's", 200)["reference"].(string))
	alice.want([]any{got, err}, "[a clerk's <nil>]")
	got, err = clerk.download(reference)
	alice.want([]any{got == content, err}, "[true <nil>]")
	u.run("delegate revoke papers --as bob")
	clerk.get("/v1/documents/get?reference="+reference, 403)

	parsed, err := documents.ParseReference(reference)
	must(u.T, err)
	write(u.T, filepath.Join(store, parsed.Folder(), "part-1"), "tea")
	got, err = bob.download(reference)
	alice.want([]any{strings.HasPrefix(content, got), err}, "[true unexpected EOF]")
	u.run("document erase %s --as alice", reference)
	bob.get("/v1/documents/get?reference="+reference, 404)
}
