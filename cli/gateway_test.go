package cli_test

import (
	"bufio"
	"cmp"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

type object = map[string]any

// caller uses a gateway, and checks each of its answers against its own description.
type caller struct {
	*testing.T
	client      *http.Client
	url, token  string
	description object
	used        map[string]bool
}

func startGateway(u user, member string) caller {
	return startGatewayFor(u, member, http.DefaultClient)
}

func startGatewayFor(u user, member string, client *http.Client) caller {
	output, input := io.Pipe()
	p := startProcess(u.T, input, strings.Fields("gateway --listen 127.0.0.1:0 --as "+member+" "+u.flags)...)
	go func() {
		<-p.ended
		input.Close()
	}()
	var address, tokenFile string
	reader := bufio.NewReader(output)
	_, err := fmt.Fscanf(reader, "Gateway %s\nToken %s\n", &address, &tokenFile)
	must(u.T, err)
	c := caller{T: u.T, client: client, url: address, used: map[string]bool{}}
	c.description = c.send(http.MethodGet, "/openapi.json", "", http.StatusOK)
	c.token = strings.TrimSpace(read(u.T, tokenFile))
	return c
}

func (c caller) send(method, path, body string, want int) (answer object) {
	c.Helper()
	request, err := http.NewRequestWithContext(c.Context(), method, c.url+path, strings.NewReader(body))
	must(c.T, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.client.Do(request)
	must(c.T, err)
	defer response.Body.Close()
	must(c.T, json.NewDecoder(response.Body).Decode(&answer))
	if response.StatusCode != want {
		c.Fatalf("%s %.200s: status %d, want %d: %v", path, body, response.StatusCode, want, answer)
	}
	if operation, _ := at(c.description, "paths", request.URL.Path, strings.ToLower(method)).(object); operation != nil {
		c.used[request.URL.Path] = true
		described := c.resolve(cmp.Or(at(operation, "responses", fmt.Sprint(want)), at(operation, "responses", "default")))
		if misfit := c.misfit(answer, at(described, "content", "application/json", "schema")); misfit != "" {
			c.Errorf("%s: the answer does not fit its description: %s", path, misfit)
		}
	}
	return answer
}

func (c caller) get(path string, want int) object {
	c.Helper()
	return c.send(http.MethodGet, path, "", want)
}

func (c caller) post(path, body string, want int) object {
	c.Helper()
	return c.send(http.MethodPost, path, body, want)
}

func at(value any, path ...string) any {
	for _, name := range path {
		fields, _ := value.(object)
		value = fields[name]
	}
	return value
}

func (c caller) resolve(described any) any {
	if reference, ok := at(described, "$ref").(string); ok {
		return at(c.description, strings.Split(reference, "/")[1:]...)
	}
	return described
}

// misfit names a part of a value that a schema lacks, demands, or gives another type.
func (c caller) misfit(value, schema any) string {
	schema = c.resolve(schema)
	if choices, ok := at(schema, "oneOf").([]any); ok {
		return min(c.misfit(value, choices[0]), c.misfit(value, choices[1]))
	}
	types := object{"string": "", "integer": 0.0, "boolean": false, "array": []any{}, "object": object{}}
	if kind, ok := at(schema, "type").(string); ok && fmt.Sprintf("%T", value) != fmt.Sprintf("%T", types[kind]) {
		return fmt.Sprintf("%v is no %s", value, kind)
	}
	required, _ := at(schema, "required").([]any)
	fields, _ := value.(object)
	for _, name := range required {
		if _, given := fields[name.(string)]; !given {
			return fmt.Sprint(name, " is missing")
		}
	}
	var misfit string
	if properties, ok := at(schema, "properties").(object); ok {
		for name, field := range fields {
			if properties[name] == nil {
				return name + " is not described"
			}
			misfit += c.misfit(field, properties[name])
		}
	}
	elements, _ := value.([]any)
	for _, element := range elements {
		misfit += c.misfit(element, at(schema, "items"))
	}
	return misfit
}

func (c caller) want(got any, want string) {
	c.Helper()
	if fmt.Sprint(got) != want {
		c.Errorf("got %v, want %s", got, want)
	}
}

func text(value any) string {
	encoded, _ := json.Marshal(value)
	return string(encoded)
}

func testGateway(u user) {
	alice, bob, auditor := startGateway(u, "alice"), startGateway(u, "bob"), startGateway(u, "auditor")
	bob.used, auditor.used = alice.used, alice.used
	alice.want(alice.get("/v1/member", 200)["ledgers"], "[east west]")
	before := bob.get("/v1/values?key=west/wallet/of/bob&key=east/wallet/of/bob", 200)["values"].([]any)[0]
	unchanged := auditor.get("/v1/changes?ledger=west&from=now", 200)["cursor"]
	testGatewayCalls(alice)
	testGatewayDrafts(alice, bob)
	testGatewayEvents(alice)
	testAQuietStreamMovesOn(bob)
	testGatewayMistakes(alice, bob)
	testGatewayInbox(alice, bob, auditor)

	sheet := auditor.get(fmt.Sprint("/v1/statement?key=west/wallet/of/bob&from=", at(before, "cursor")), 200)
	first := sheet["changes"].([]any)[0]
	bob.want([]any{at(first, "id"), at(first, "amount"), at(sheet, "opening", "balance") == at(before, "value")}, "[g+1 7 true]")
	page := auditor.get("/v1/listing?prefix=west/wallet/&limit=2", 200)
	page = auditor.get(fmt.Sprint("/v1/listing?prefix=west/wallet/&cursor=", page["next"]), 200)
	bob.want(at(page["values"].([]any)[0], "key"), "west/wallet/of/fees")
	bob.want(len(bob.get("/v1/listing?prefix=west/wallet/", 200)["values"].([]any)), "1")

	blocks := auditor.get(fmt.Sprint("/v1/changes?ledger=west&limit=1&from=", unchanged), 200)["blocks"].([]any)
	bob.want(at(at(blocks[0], "deals").([]any)[0], "id"), "g+1")
	bob.want(bob.get("/v1/history?key=west/wallet/nothing", 200)["blocks"], "[]")
	bob.want(bob.get("/v1/changes/stream?ledger=west&from=now", 200)["cursor"] != "", "true")
	bob.want(bob.get("/v1/timers?prefix=east", 200)["timers"], "[]")

	testDelegates(u, alice)
	described := slices.Sorted(maps.Keys(alice.description["paths"].(object)))
	alice.want(slices.Sorted(maps.Keys(alice.used)), fmt.Sprint(described))
	testGatewayGuards(u)
	testGatewayUnderTLS(u, alice.token)
}

func payment7(id, more string) string {
	return fmt.Sprintf(`{"id":%q,"method":"east/wallet.pay","args":{"ledger":"west","amount":7%s}}`, id, more)
}

func testGatewayCalls(c caller) {
	c.want(c.post("/v1/dry-runs", payment7("g+1", ""), 200)["outcome"], "rehearsed")
	c.want(c.get("/v1/status?ledger=east&id=g%2B1", 200)["code"], "no_record")
	first := c.post("/v1/calls?receipt=true", payment7("g+1", ""), 200)
	c.want([]any{first["outcome"], first["applied"], first["result"]}, "[committed true map[fee:1]]")
	const rewritten = `{"args": {"amount": 7, "ledger": "\u0077est"}, "method": "east/wallet.pay", "id": "g+1"}`
	again := c.post("/v1/calls?until=saved", rewritten, 200)
	c.want(c.post("/v1/dry-runs", payment7("g+1", ""), 200)["outcome"], "committed")
	c.want(again["height"], fmt.Sprint(first["height"]))
	c.want(c.get("/v1/status?ledger=east&id=g%2B1", 200)["height"], fmt.Sprint(first["height"]))
	c.want(at(c.post("/v1/calls", payment7("g+1", "0"), 409), "standing", "outcome"), "committed")
	c.want(c.post("/v1/calls", payment7("g2", `,"memo":"m"`), 422)["code"], "unwanted")
	late := `{"id":"g3","method":"east/wallet.pay","args":{"ledger":"west","amount":1},"deadline_ms":600001}`
	c.want(c.post("/v1/calls", late, 400)["outcome"], "invalid")

	receipt := text(first["receipt"])
	c.want(at(c.post("/v1/verify", receipt, 200)["entries"].([]any)[0], "call", "id"), "g+1")
	c.post("/v1/verify", strings.Replace(receipt, "{", "{"+strings.Repeat(" ", 2<<20), 1), 200) // Handovers can make it so long.
	c.post("/v1/verify", strings.Replace(receipt, `"east"`, `"west"`, 1), 400)
}

func testGatewayDrafts(alice, bob caller) {
	file := func(draft object) string { return text(object{"draft": draft["draft"]}) }
	terms := `{"id":"joint","method":"east/wallet.pay","args":{"ledger":"west","amount":9},"signers":["alice","bob"]}`
	draft := alice.post("/v1/drafts", terms, 200)
	alice.want(alice.post("/v1/drafts/submit", file(draft), 503)["code"], "unsigned")
	shown := bob.post("/v1/drafts/show", file(draft), 200)
	bob.want([]any{shown["args"], shown["missing"], shown["contract_version"]}, "[map[amount:9 ledger:west] [alice bob] 1]")
	signed := bob.post("/v1/drafts/sign", file(draft), 200)
	alice.want(alice.post("/v1/drafts/submit", file(signed), 200)["signers"], "[alice bob]")
	bob.want(bob.get("/v1/status?ledger=east&id=joint&submitter=alice", 200)["outcome"], "committed")
	bob.post("/v1/drafts/sign", file(alice.post("/v1/drafts", strings.Replace(terms, `,"bob"`, "", 1), 200)), 400)
	dryTerms := strings.Replace(terms, `,"bob"]`, `],"dry_run":true`, 1)
	alice.want(alice.post("/v1/drafts/submit", file(alice.post("/v1/drafts", dryTerms, 200)), 409)["code"], "id_reused")
	alice.post("/v1/drafts/submit", text(object{"draft": signed["draft"], "dry_run": true}), 400)
	dry := alice.post("/v1/drafts", strings.Replace(dryTerms, "joint", "trial", 1), 200)
	rehearsed := alice.post("/v1/drafts/submit?receipt=true", file(dry), 200)
	alice.post("/v1/drafts/verify", text(object{"draft": dry["draft"], "receipt": rehearsed["receipt"]}), 400)
	bob.post("/v1/drafts/show", `{"draft":"AAAA"}`, 400)
	// Arguments that would not be shown are neither prepared nor signed.
	number, quoted := strings.Repeat("9", 700), `"`+strings.Repeat("9", 698)+`"`
	bob.post("/v1/drafts", strings.Replace(terms, "9", number, 1), 400)
	seen := bob.post("/v1/drafts", strings.Replace(terms, "9", quoted, 1), 200)
	unseen, _ := base64.StdEncoding.DecodeString(seen["draft"].(string))
	refusal := bob.post("/v1/drafts/sign", text(object{"draft": []byte(strings.Replace(string(unseen), quoted, number, 1))}), 400)
	bob.want(strings.Contains(refusal["reason"].(string), "too long a number"), "true")
	bob.post("/v1/drafts", strings.Replace(terms, "east/", "north/", 1), 400)
}

func testGatewayEvents(c caller) {
	var ids []any
	stretch := object{"cursor": "", "more": true}
	for stretch["more"] == true {
		stretch = c.get(fmt.Sprint("/v1/events?ledger=west&limit=700&from=", stretch["cursor"]), 200)
		for _, entry := range stretch["entries"].([]any) {
			ids = append(ids, at(entry, "event", "id"))
		}
	}
	c.want([]any{len(ids), ids[len(ids)-2:]}, "[2004 [g+1 joint]]")
	quiet := c.get(fmt.Sprint("/v1/events?ledger=west&wait_ms=1&from=", stretch["cursor"]), 200)
	c.want([]any{quiet["entries"], quiet["more"], quiet["cursor"] != stretch["cursor"]}, "[[] false true]")
	paid := make(chan struct{})
	go func() {
		defer close(paid)
		payer := c
		payer.used = map[string]bool{}
		payer.post("/v1/calls", payment7("awaited", ""), 200)
	}()
	next := c.get(fmt.Sprint("/v1/events?ledger=west&wait_ms=100000&from=", quiet["cursor"]), 200)
	<-paid
	c.want(at(next["entries"].([]any)[0], "event", "id"), "awaited")
	testGatewayStream(c, quiet["cursor"])
}

func testGatewayStream(c caller, from any) {
	path := fmt.Sprint("/v1/events/stream?ledger=west&timeout_ms=100000&from=", from)
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, c.url+path, nil)
	must(c.T, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.client.Do(request)
	must(c.T, err)
	defer response.Body.Close()
	c.want(response.Header.Get("Content-Type"), "application/x-ndjson")
	lines := json.NewDecoder(response.Body)
	for n, id := range []string{"awaited", "streamed-1", "streamed-2"} {
		if n > 0 {
			c.post("/v1/calls", payment7(id, ""), 200)
		}
		var entry object
		must(c.T, lines.Decode(&entry))
		c.want([]any{at(entry, "event", "id"), c.misfit(entry, at(c.description, "components", "schemas", "Entry"))}, "["+id+" ]")
	}
	c.want(c.get("/v1/events/stream?ledger=west&from=99999999.0", 400)["code"], "foreign_cursor")
	c.get("/v1/events/stream?ledger=west&everyone=true", 403)
}

func testAQuietStreamMovesOn(c caller) {
	before := c.get("/v1/events?ledger=east", 200)["cursor"].(string)
	place := c.get("/v1/events/stream?ledger=east&timeout_ms=3000&from="+before, 200)
	misfit := c.misfit(place, at(c.description, "components", "schemas", "Entry"))
	c.want([]any{place["call"], place["event"], misfit}, "[<nil> <nil> ]")
	if after, _ := place["cursor"].(string); after == before || strings.Count(after, ".") != 2 {
		c.Errorf("the cursor has gone from %s to %s", before, after)
	}
	c.post("/v1/calls", payment7("after-quiet", ""), 200)
	next := c.get(fmt.Sprint("/v1/events/stream?ledger=east&timeout_ms=3000&from=", place["cursor"]), 200)
	c.want(at(next, "call", "id"), "after-quiet")
}

func testGatewayMistakes(alice, bob caller) {
	for _, token := range []string{"", "x", bob.token} {
		stranger := alice
		stranger.token = token
		stranger.get("/v1/member", 401)
		stranger.post("/v1/calls", payment7("stolen", ""), 401)
	}
	for body, want := range map[string]string{
		payment7("", ""): "no id", payment7("x", `,"amount":8`): "duplicate", `{"id":"x","argz":{}}`: `"argz"`,
		"[]": "not a JSON object",
		"":   "bad JSON", payment7("x", strings.Repeat(" ", 1<<20)): "larger than", `{"id":"x","method":"north/a.b"}`: "no ledger",
	} {
		if reason := alice.post("/v1/calls", body, 400)["reason"].(string); !strings.Contains(reason, want) {
			alice.Errorf("%.80s: %s", body, reason)
		}
	}
	for path, status := range map[string]int{
		"/v1/values?key=west/wallet/of/bob": 403, "/v1/statement?key=west/wallet/of/bob": 403,
		"/v1/events?ledger=west&everyone=true": 403,
		"/v1/values?key=north/a/b":             404, "/v1/nothing": 404, "/v1/calls": 405,
		"/v1/values": 400, "/v1/values?key=west": 400, "/v1/member?x=1": 400, "/v1/events?ledger=west&limit=0": 400,
		"/v1/events?ledger=west&from=999999999.0": 400, "/v1/status?ledger=east&id=a&id=b": 400,
		"/v1/statement?key=a/b/c&to=" + url.QueryEscape("1/2/2027"): 400, "/v1/member?timeout_ms=soon": 400,
	} {
		alice.get(path, status)
	}
	alice.want(alice.get("/v1/status?ledger=east&id=stolen", 200)["code"], "no_record")
}

func testGatewayGuards(u user) {
	u.try("gateway --as alice --listen :0").exits(2).says("needs TLS")
	u.try("gateway --as alice,bob").exits(2).says("one member")
	token := write(u.T, filepath.Join(u.TempDir(), "token"), "short\n")
	u.try("gateway --as alice --listen 127.0.0.1:0 --token-file %s", token).exits(1).says("at least 16")
	for _, mode := range []os.FileMode{0o604, 0o602} {
		must(u.T, os.Chmod(token, mode))
		u.try("gateway --as alice --listen 127.0.0.1:0 --token-file %s", token).exits(1).says("open to other users")
	}
}

// testGatewayUnderTLS borrows the certificate of Go's test server, whose client trusts it.
func testGatewayUnderTLS(u user, token string) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	pair := lender.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	must(u.T, err)
	save := func(kind string, data []byte) string {
		return write(u.T, filepath.Join(u.TempDir(), "pem"), string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})))
	}
	u.flags += " --tls-cert " + save("CERTIFICATE", pair.Certificate[0]) + " --tls-key " + save("PRIVATE KEY", key)
	c := startGatewayFor(u, "alice", lender.Client())
	c.want([]any{c.url[:6], c.token == token, c.get("/v1/member", 200)["member"]}, "[https: true alice]")
}
