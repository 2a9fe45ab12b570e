package request_test

import (
	"bytes"
	"crypto"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

var (
	consortium = bytes.Repeat([]byte{7}, 32)
	alice, bob = certifytest.Key("alice"), certifytest.Key("bob")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func call() *wire.Call {
	return &wire.Call{
		Version: limits.Version, Consortium: consortium, Method: "cash/bank.pay", Args: []byte("{}"),
		Signers: []string{"alice", "bob"}, Id: "d1", ExpiresMs: 1,
	}
}

func query() *wire.Query {
	return &wire.Query{Version: 1, Consortium: consortium, Ledger: "cash", Signer: "alice", ExpiresMs: 1, Keys: []string{"bank/a"}}
}

func proposal() *wire.Proposal {
	return &wire.Proposal{Version: 1, Consortium: consortium, Ledger: "cash", Change: &wire.Proposal_Limits{Limits: &wire.Limits{}}}
}

func wantCause(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want %q", err, cause)
	}
}

func TestOnlyTheSubmitterCanMakeAnotherAttempt(t *testing.T) {
	parsed := must(request.ParseCall(consortium, must(request.SignCall(call(), 1, alice, bob))))
	if parsed.Ledger != "cash" {
		t.Errorf("got %+v", parsed)
	}
	if got := identity.Verify(parsed.Claims); !slices.Equal(got, []bool{true, true}) {
		t.Errorf("the first attempt gave %v", got)
	}
	var signed wire.SignedCall
	if err := proto.Unmarshal(parsed.Raw, &signed); err != nil {
		t.Fatal(err)
	}
	signed.Attempt = 2
	replayed := must(request.ParseCall(consortium, must(proto.Marshal(&signed))))
	if got := identity.Verify(replayed.Claims); !slices.Equal(got, []bool{false, true}) {
		t.Errorf("a renumbered attempt gave %v", got)
	}
}

func TestIntentIsWhatThePartiesAgreed(t *testing.T) {
	for n, test := range []struct {
		same   bool
		change func(*wire.Call)
	}{
		{true, func(c *wire.Call) { c.ExpiresMs, c.DeadlineMs = 99, 99 }},
		{false, func(c *wire.Call) { c.Method += "2" }},
		{false, func(c *wire.Call) { c.Args = []byte("{ }") }},
		{false, func(c *wire.Call) { c.Signers = []string{"alic", "ebob"} }},
		{false, func(c *wire.Call) { c.DryRun = true }},
	} {
		changed := call()
		if test.change(changed); (request.Intent(changed) == request.Intent(call())) != test.same {
			t.Errorf("case %d", n)
		}
	}
}

func TestBadCalls(t *testing.T) {
	for cause, spoil := range map[string]func(*wire.Call){
		"format version 3":       func(c *wire.Call) { c.Version = 3 },
		"another consortium":     func(c *wire.Call) { c.Consortium = []byte("other") },
		"does not know":          func(c *wire.Call) { c.ProtoReflect().SetUnknown([]byte{0x78, 1}) },
		"ledger/contract.method": func(c *wire.Call) { c.Method = "cash/bank/pay" },
		"arguments have 65537":   func(c *wire.Call) { c.Args = make([]byte, limits.ArgsBytes+1) },
		"the limit is 81920":     func(c *wire.Call) { c.Args = make([]byte, limits.RequestBytes) },
		"has 17 signers":         func(c *wire.Call) { c.Signers = make([]string, 17) },
		"named twice":            func(c *wire.Call) { c.Signers[1] = "alice" },
		`signer "böb"`:           func(c *wire.Call) { c.Signers[1] = "böb" },
		"1 signers and 2":        func(c *wire.Call) { c.Signers = c.Signers[:1] },
		`id ""`:                  func(c *wire.Call) { c.Id = "" },
		"no expiry":              func(c *wire.Call) { c.ExpiresMs = -1 },
		"the deadline is":        func(c *wire.Call) { c.DeadlineMs = limits.DeadlineMs + 1 },
	} {
		bad := call()
		spoil(bad)
		_, err := request.ParseCall(consortium, must(request.SignCall(bad, 1, alice, bob)))
		wantCause(t, err, cause)
	}
	_, err := request.ParseCall(consortium, must(request.SignCall(call(), 0, alice, bob)))
	wantCause(t, err, "count from 1")
	_, err = request.ParseCall(consortium, []byte("\xff"))
	wantCause(t, err, "malformed")
}

func TestAQueryOfManySmallItems(t *testing.T) {
	full := query()
	full.Keys, full.Calls = nil, slices.Repeat([]*wire.CallRef{{Submitter: "a", Id: "1"}}, limits.QueryItems)
	if _, err := request.ParseQuery(consortium, must(request.SignQuery(full, alice))); err != nil {
		t.Error(err)
	}
}

func TestBadQueries(t *testing.T) {
	for cause, spoil := range map[string]func(*wire.Query){
		"asks for 1001":   func(q *wire.Query) { q.Keys = slices.Repeat(q.Keys, limits.QueryItems+1) },
		"contract's name": func(q *wire.Query) { q.Keys[0] = "bank" },
		"has 513 bytes":   func(q *wire.Query) { q.Keys[0] = "bank/" + strings.Repeat("k", limits.KeyBytes+1) },
		`submitter ""`:    func(q *wire.Query) { q.Calls = []*wire.CallRef{{Id: "d"}} },
		`signer ""`:       func(q *wire.Query) { q.Signer = "" },
	} {
		bad := query()
		spoil(bad)
		_, err := request.ParseQuery(consortium, must(request.SignQuery(bad, alice)))
		wantCause(t, err, cause)
	}
}

func TestBadDecrees(t *testing.T) {
	empty := proposal()
	empty.Change = nil
	for cause, decree := range map[string][]byte{
		"approves twice":   must(request.SignDecree(proposal(), alice, bob, alice)),
		"has 0 approvals":  must(request.SignDecree(proposal())),
		"has 32 approvals": must(request.SignDecree(proposal(), slices.Repeat([]crypto.Signer{alice}, 32)...)),
		"changes nothing":  must(request.SignDecree(empty, alice)),
	} {
		_, err := request.ParseDecree(consortium, decree)
		wantCause(t, err, cause)
	}
}

func FuzzParse(f *testing.F) {
	permit := must(request.SignPermit(&wire.Permit{Version: 1, Consortium: consortium, Signer: "alice"}, alice))
	seeds := [][]byte{
		must(request.SignCall(call(), 1, alice, bob)), must(request.SignQuery(query(), alice)),
		must(request.SignDecree(proposal(), alice)), must(proto.Marshal(permit)),
	}
	genuine := map[string]bool{}
	for _, seed := range seeds {
		f.Add(seed)
		for _, claim := range claimsOf(seed) {
			genuine[fmt.Sprintf("%x %x", claim.Digest, claim.Signature.PublicKey)] = claim.Valid()
		}
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		for _, claim := range claimsOf(raw) {
			if claim.Valid() && !genuine[fmt.Sprintf("%x %x", claim.Digest, claim.Signature.PublicKey)] {
				t.Error("a signature stands for something that was not signed")
			}
		}
	})
}

// claimsOf reads the same bytes as every kind of request.
func claimsOf(raw []byte) (claims []identity.Claim) {
	if call, err := request.ParseCall(consortium, raw); err == nil {
		claims = append(claims, call.Claims...)
	}
	if query, err := request.ParseQuery(consortium, raw); err == nil {
		claims = append(claims, query.Claim)
	}
	if decree, err := request.ParseDecree(consortium, raw); err == nil {
		claims = append(claims, decree.Claims...)
	}
	if signed := new(wire.SignedPermit); proto.Unmarshal(raw, signed) == nil {
		if permit, err := request.ParsePermit(consortium, signed); err == nil {
			claims = append(claims, permit.Claim)
		}
	}
	return claims
}
