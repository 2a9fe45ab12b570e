package cli_test

import (
	"bufio"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
)

const limitedDesk = `
def pay(ctx, amount):
    return ctx.call("west/desk.book", {"amount": amount})
def book(ctx, amount):
    ctx.require_limit(ctx.submitter, "USD", amount)
    return amount
method(pay, takes = {"amount": int}, any_member = True)
method(book, takes = {"amount": int}, called_by = ["east/desk"])
`

func TestControlsOnStaff(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t)
	u := user{t, "-n " + dir}
	source := write(t, filepath.Join(t.TempDir(), "desk.star"), limitedDesk)
	u.run("devnet deploy east %s", source)
	u.run("devnet deploy west %s", source)
	const add = "delegate add %s --as alice --method east/desk.pay --expires 1h "
	u.run(add+"--role maker --limit USD=50", "ann")
	u.run(add+"--role checker --limit USD=900 --paired", "ben")
	u.run(add+"--limit USD=900", "cat")
	u.try(add+"--limit USD=5,000", "odd").exits(2).says("plain digits")
	u.try(add+"--limit USD=-1", "odd").exits(2).says("below zero")
	u.try(add+"--role maker --limit USD=5000", "ann").says("another scope")
	u.run("delegate renew ann --as alice --expires 2h")
	u.run("delegate list --as alice").lineWith("ann").says("maker,USD=50")

	testAMakerAndAChecker(u)
	testAFileUnderFourEyes(u)
	testAnIdentityProvider(u)

	u.run(add+"--limit USD=900 --ledger east", "two")
	u.run(add+"--limit USD=1 --ledger west", "two")
	u.try(`call east/desk.pay {"amount":9} --as alice/two --patience 0`).exits(4).says("roles or limits on ledger west")
}

func testAMakerAndAChecker(u user) {
	u.run(`call east/desk.pay {"amount":50} --as alice/ann`).says("alice/ann (maker,USD=50)")
	var refusal struct{ Attempts int }
	u.try(`call east/desk.pay {"amount":51} --as alice/ann --id large --json`).exits(4).says("at least 51").decode(&refusal)
	if refusal.Attempts != 1 {
		u.Errorf("a key that is not enough made %d attempts", refusal.Attempts)
	}
	for id, checker := range map[string]string{"large": "alice/ben", "own": "alice", "unpaired": "alice/cat"} {
		var draft struct{ Fingerprint string }
		file := filepath.Join(u.TempDir(), id)
		u.run(`prepare east/desk.pay {"amount":51} --signers alice --id %s --out %s --json`, id, file).decode(&draft)
		u.run("send %s --as alice/ann", file)
		u.run("inbox show %s --as alice/ben", id).lineWith("Acting").says("alice/ann (maker,USD=50)")
		u.run("inbox sign %s --as %s --receipt %s.receipt", draft.Fingerprint, checker, file).says("committed")
		shown := map[string]string{"large": "alice/ben (checker,USD=900)", "own": "member's own key", "unpaired": "alice/cat"}[id]
		u.run("verify %s.receipt", file).says("alice/ann (maker,USD=50)", shown)
	}
	u.run("changes east --as alice --json").lineWith(`"large"`).says(`"roles":["maker"]`, `"limits":{"USD":900}`)
}

func testAFileUnderFourEyes(u user) {
	folder := u.TempDir()
	file, signed := write(u.T, filepath.Join(folder, "pay.csv"), "id,amount\nf1,800\nf2,7\n"), filepath.Join(folder, "signed")
	batch := func(file, key, more string) result {
		return u.try("batch %s --method east/desk.pay --name east/alice/f --rows 2 --sum amount=807 --as alice/%s %s", file, key, more)
	}
	batch(file, "ben", "").exits(2).says("needs a second key", "Nothing was sent")
	batch(file, "ann", "--prepare "+signed).exits(0).says("sent nothing")
	batch(file, "ann", "--approve "+signed).exits(2).says("this key is the maker's", "Nothing was sent")
	edited := write(u.T, filepath.Join(folder, "edited.csv"), "id,amount\nf1,806\nf2,1\n")
	batch(edited, "ben", "--approve "+signed).exits(2).says("another call under this line's id", "Nothing was sent")
	rows := strings.SplitAfter(read(u.T, signed), "\n")
	batch(file, "ben", "--approve "+write(u.T, signed+".short", rows[0]+rows[1])).exits(2).says("has not signed this line")
	batch(file, "ben", "--approve "+file).exits(2).says("not a file that")
	batch(file, "ben", "--json --approve "+signed).exits(0).lineWith(`"f1"`).says("committed", `"name":"ann"`, `"name":"ben"`)
	batch(file, "ben", "--approve "+signed).exits(0).lineWith("f1").says("repeat")
}

func testAnIdentityProvider(u user) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	must(u.T, err)
	forger, err := rsa.GenerateKey(rand.Reader, 2048)
	must(u.T, err)
	provider := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}}
	issuer := httptest.NewServer(provider)
	defer issuer.Close()
	provider.SetIssuer(issuer.URL)
	token := func(key *rsa.PrivateKey, claim string, value any) string {
		claims := object{"iss": issuer.URL, "aud": "pay", "sub": "u1", "exp": time.Now().Add(time.Hour).Unix()}
		claims[claim] = value
		encoded, err := json.Marshal(claims)
		must(u.T, err)
		return oidctest.SignIDToken(key, "k", oidc.RS256, string(encoded))
	}
	command := func(subjects string) string {
		return fmt.Sprintf("gateway --listen 127.0.0.1:0 --oidc-issuer %s --oidc-audience pay --oidc-subjects %s",
			issuer.URL, write(u.T, filepath.Join(u.TempDir(), "subjects.toml"), subjects))
	}
	u.try("%s", command(`u1 = "alice"`)).exits(2).says("must be a delegate's")
	u.try("%s", command("u1 = 'alice/ann'\nu2 = 'alice/ann'")).exits(2).says("two subjects")

	output, input := io.Pipe()
	p := startProcess(u.T, input, strings.Fields(command("u1 = 'alice/ann'\nu2 = 'alice/ben'")+" "+u.flags)...)
	go func() {
		<-p.ended
		input.Close()
	}()
	c := caller{T: u.T, client: http.DefaultClient, used: map[string]bool{}}
	_, err = fmt.Fscanf(bufio.NewReader(output), "Gateway %s\n", &c.url)
	must(u.T, err)
	c.description = c.get("/openapi.json", http.StatusOK)
	const call = `{"id":"by-%s","method":"east/desk.pay","args":{"amount":5}}`
	for _, c.token = range []string{
		token(forger, "sub", "u1"), token(key, "aud", "other"), token(key, "iss", "other"), token(key, "sub", "u3"),
		token(key, "exp", time.Now().Add(-time.Minute).Unix()), token(key, "exp", nil), "sixteen-characters",
	} {
		c.post("/v1/calls", fmt.Sprintf(call, "nobody"), http.StatusUnauthorized)
	}
	c.token = token(key, "sub", "u1")
	c.want(at(c.post("/v1/calls", fmt.Sprintf(call, "u1"), http.StatusOK)["actors"].([]any)[0], "name"), "ann")
	c.want(c.post("/v1/calls", `{"id":"much","method":"east/desk.pay","args":{"amount":51}}`, 403)["code"], "beyond_authority")
	c.token = token(key, "sub", "u2")
	c.post("/v1/calls", fmt.Sprintf(call, "u2"), http.StatusForbidden)
}
