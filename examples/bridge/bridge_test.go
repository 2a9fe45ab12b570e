package bridge

import (
	"maps"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

type payment struct {
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

// open returns both ledgers after alice has sent 60 of her 100 tokens across to bob.
func open(t *testing.T) *contracttest.Network {
	n := contracttest.New(t, contracttest.Config{
		Members: []string{"alice", "bob", "issuer"},
		Ledgers: []contracttest.Ledger{{Name: "home"}, {Name: "away"}},
	})
	n.Deploy("home", "token.star")
	n.Deploy("away", "wrapped.star")
	n.Call("home/token.issue", payment{"alice", 100}, "issuer").MustCommit(nil)
	var sent struct{ Locked, Minted int64 }
	if n.Call("home/token.send", payment{"bob", 60}, "alice").MustCommit(&sent); sent.Locked != 60 || sent.Minted != 60 {
		t.Fatalf("sending 60 returned %+v", sent)
	}
	return n
}

func TestTokensCrossAndReturn(t *testing.T) {
	n := open(t)
	n.Call("away/wrapped.redeem", payment{"bob", 25}, "bob").MustCommit(nil)
	want := map[string]string{
		"home/token/balance/alice": "40", "home/token/balance/bob": "25", "home/token/locked": "35",
		"away/wrapped/balance/bob": "35", "away/wrapped/supply": "35",
	}
	if got := n.State(); !maps.Equal(got, want) {
		t.Errorf("the state is %v, want %v", got, want)
	}
}

func TestNothingIsMintedOrLostByAFailure(t *testing.T) {
	n := open(t)
	before := n.State()
	n.Call("home/token.send", payment{"bob", 41}, "alice").MustAbort(contract.Insufficient)
	n.Call("home/token.send", payment{"bob", -1}, "alice").MustAbort(contract.Invalid)
	n.Call("away/wrapped.mint", payment{"bob", 1}, "bob").MustAbort(contract.Unauthorized)
	n.Call("home/token.unlock", payment{"bob", 1}, "bob").MustAbort(contract.Unauthorized)
	n.Fail("away/wrapped.mint")
	n.Fail("home/token.unlock")
	n.Call("home/token.send", payment{"bob", 1}, "alice").MustAbort(contract.Failed)
	n.Call("away/wrapped.redeem", payment{"bob", 1}, "bob").MustAbort(contract.Failed)
	if after := n.State(); !maps.Equal(before, after) {
		t.Errorf("the state is %v, want %v", after, before)
	}
}
