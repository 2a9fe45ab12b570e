package cli_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// testDelegates is given the gateway of alice's own key, and checks every path against its description.
func testDelegates(u user, own caller) {
	const pay = `call east/wallet.pay {"ledger":"west","amount":7} --as alice/%s --id %s`
	u.run("delegate add clerk --as alice --method east/wallet.pay --read east/wallet/of/alice --expires 1h").says("west", "added")
	u.run("delegate add books --as alice --read west/wallet/ --expires 1h")
	u.run(pay, "clerk", "by-clerk").says("signed by alice", "alice/clerk")
	u.try(pay, "books", "by-books").exits(2).says("alice/books may not call east/wallet.pay")
	u.try("delegate add more --as alice/clerk --read east/ --expires 1h").exits(2).says("only the member's own key")
	u.run("delegate renew clerk --as alice --expires 2h")
	u.run("delegate list --as alice").lineWith("clerk").says("active", "east,west")
	u.run("events east --as alice/clerk").says("[by alice/clerk]")
	u.run("events west --as alice/clerk").omits("by-clerk")
	u.run("events east --as alice/books").omits("by-clerk")
	file := write(u.T, filepath.Join(u.TempDir(), "f.csv"), "ledger,amount\nwest,7\n")
	const batch = "batch %s --as alice/clerk --method east/wallet.pay --name east/alice/clerk --rows 1 --sum amount=7"
	u.try(strings.ReplaceAll(batch, "clerk", "books"), file).exits(2).says("may not call", "Nothing was sent")
	u.run(batch, file)
	u.try(batch, file).says("a run which has ended")
	testAnAuditorsDelegates(u)
	testPairedDelegates(u)

	clerk, books := startGateway(u, "alice/clerk"), startGateway(u, "alice/books")
	clerk.want(at(clerk.post("/v1/calls", payment7("by-token", ""), 200)["actors"].([]any)[0], "name"), "clerk")
	books.want(books.post("/v1/calls", payment7("not-by-token", ""), 403)["code"], "unauthorized")
	books.get("/v1/values?key=east/wallet/of/alice", 403)
	books.get("/v1/listing?prefix=east/wallet/", 403)
	books.want(len(books.get("/v1/delegates", 200)["delegates"].([]any)), "1")
	own.want(len(own.get("/v1/delegates", 200)["delegates"].([]any)), "5")
	books.post("/v1/delegates/revoke", `{"name":"clerk"}`, 403)
	key := strings.TrimSpace(user{T: u.T}.run("delegate init alice/remote %s", u.TempDir()).stdout)
	expiresMs := time.Now().Add(time.Hour).UnixMilli()
	grant := object{"name": "remote", "public_key": key, "reads": []string{"east/"}, "expires_ms": expiresMs}
	own.post("/v1/delegates/add", text(grant), 200)
	own.post("/v1/delegates/revoke?ledger=east", `{"name":"remote"}`, 200)
	own.post("/v1/delegates/add?ledger=west", text(grant), 400)
	own.post("/v1/delegates/revoke", `{"name":"misspelt"}`, 400)
	testARevocationEndsAStream(own, books)

	u.run("delegate revoke clerk --as alice").lineWith("west").says("revoked", "certified in block")
	u.try(pay, "clerk", "by-clerk").exits(5).says("unauthorized", "keep the id")
}

func testAnAuditorsDelegates(u user) {
	u.run("delegate add part --as auditor --read east/ --read west/wallet/ --expires 1h")
	u.run("statement east/wallet/of/alice --as auditor/part").says("by-clerk")
	u.run("export east --as auditor/part").says("of/alice")
	u.try("export west --as auditor/part").says("may read the whole ledger").omits("of/bob")
}

func testPairedDelegates(u user) {
	for _, name := range []string{"maker", "checker"} {
		u.run("delegate add %s --as alice --method east/wallet.* --paired --expires 1h", name)
	}
	prepare := func(id string) (file, fingerprint string) {
		var draft struct{ Fingerprint string }
		file = filepath.Join(u.TempDir(), id)
		u.run(`prepare east/wallet.pay {"ledger":"west","amount":7} --signers alice --id %s --out %s --json`, id, file).decode(&draft)
		return file, draft.Fingerprint
	}
	file, _ := prepare("paired-file")
	u.run("sign %s --as alice/maker", file).lineWith("Yet to sign").says("a second key, with --second, if alice/maker is paired")
	u.try("submit %s", file).exits(2).says("needs a second key")
	u.try("sign %s --as alice/maker --second", file).says("nothing to countersign")
	u.run("sign %s --as alice/checker --second", file)
	u.run("submit %s --as alice/maker", file).says("committed", "alice/maker", "alice/checker")

	file, fingerprint := prepare("paired-inbox")
	u.run("send %s --as alice/maker", file)
	u.run("inbox rehearse %s --as alice/maker", fingerprint).says("would commit")
	u.run("inbox sign %s --as alice/maker", fingerprint).lineWith("Yet to sign").says("alice")
	u.run("inbox sign %s --as alice/checker", fingerprint).says("committed", "alice/maker", "alice/checker")

	u.run("delegate add boss --as alice --method east/wallet.* --expires 1h")
	file, fingerprint = prepare("approved")
	u.run("send %s --as alice/maker", file)
	u.run("inbox sign %s --as alice/boss --receipt %s.receipt", fingerprint, file).says("committed", "alice/maker", "alice/boss")
	u.run("verify %s.receipt", file).says("alice/maker", "alice/boss")
	u.run("trace approved --as alice").says("alice/maker", "alice/boss")
	awaitPage(u.T, startExplorer(u, "alice").url+"find?patient&id=approved", `"actors":["alice/boss","alice/maker"]`)

	signed := func(id, maker string, second ...string) string {
		file, _ := prepare(id)
		u.run("sign %s --as alice/%s", file, maker)
		for _, name := range second {
			u.run("sign %s --as alice/%s --second", file, name)
		}
		return file
	}
	u.run("submit %s --as alice", signed("back-office", "maker", "checker")).says("committed", "alice/maker")
	u.run("submit %s --as alice/boss", signed("third", "maker")).says("committed", "alice/maker", "alice/boss")
	file = signed("sent", "maker")
	u.run("send %s --as alice/checker", file).lineWith("Yet to sign").says("nobody")
	u.run("delegate add leaver --as alice --method east/wallet.* --paired --expires 1h")
	file, sent := signed("left", "leaver", "checker"), signed("left-sent", "leaver")
	u.run("delegate revoke leaver --as alice")
	u.run("submit %s --as alice/boss", file).says("committed", "alice/checker", "alice/boss").omits("leaver")
	u.try("delegate add leaver --as alice --read east/ --expires 1h").exits(2).says("members/alice/leaver.key. Delete the file")
	desk := u.TempDir()
	must(u.T, os.MkdirAll(filepath.Join(desk, "members/alice"), 0o700))
	for _, name := range []string{"genesis.pb", "members/alice/leaver.key", "members/alice/maker.key"} {
		write(u.T, filepath.Join(desk, name), read(u.T, filepath.Join(strings.Fields(u.flags)[1], name)))
	}
	user{u.T, "-n " + desk}.run("prepare %s --signers alice --out %s/draft", payWest, desk).says("version 1").omits("has not said")
	u.run("send %s --as alice/checker", sent).lineWith("Yet to sign").says("alice")
}

func testARevocationEndsAStream(own, books caller) {
	from := own.get("/v1/values?key=west/wallet/of/alice", 200)["values"].([]any)[0]
	own.post("/v1/calls", payment7("before-revocation", ""), 200)
	path := fmt.Sprint("/v1/events/stream?ledger=west&timeout_ms=600000&from=", at(from, "cursor"))
	request, err := http.NewRequestWithContext(own.Context(), http.MethodGet, books.url+path, nil)
	must(own.T, err)
	request.Header.Set("Authorization", "Bearer "+books.token)
	response, err := books.client.Do(request)
	must(own.T, err)
	defer response.Body.Close()
	var entry object
	lines := json.NewDecoder(response.Body)
	must(own.T, lines.Decode(&entry))
	own.want(at(entry, "event", "id"), "before-revocation")
	own.post("/v1/delegates/revoke", `{"name":"books"}`, 200)
	began := time.Now()
	for err == nil {
		err = lines.Decode(&entry)
	}
	own.want(time.Since(began) < 5*time.Minute, "true")
	books.get(path, 403)
}
