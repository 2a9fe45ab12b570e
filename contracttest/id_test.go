package contracttest_test

import (
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

const lettersOfCredit = `
def apply(ctx):
    ctx.put("lc|" + ctx.id, ctx.raw_id)
def draw(ctx, id):
    if ctx.get("lc|" + key_part(id) + "|approved") == None:
        ctx.reject("unapproved", "the bank has not approved it")
method(apply, any_member = True)
method(draw, takes = {"id": str}, any_member = True)
`

func TestAnIDCannotNameAnotherKey(t *testing.T) {
	for separator := range strings.SplitSeq("./:+,()#@=", "") {
		note := contract.Func(func(ctx contract.Context, _ struct{}) (struct{}, error) {
			notes.Put(ctx, ctx.ID(), ctx.RawID())
			return struct{}{}, nil
		}, contract.AnyMember)
		network := contracttest.New(t, contracttest.Config{
			Members: []string{"bob"},
			Ledgers: []contracttest.Ledger{{Name: "bank", Contracts: []contract.Definition{definition("go", 1, "note", note)}}},
		})
		network.DeploySource("bank", "lc", strings.ReplaceAll(lettersOfCredit, "|", separator))

		id := "LC1" + separator + "approved"
		network.CallWithID(id, "bank/lc.apply", struct{}{}, "bob").MustCommit(nil)
		network.Call("bank/lc.draw", map[string]string{"id": "LC1"}, "bob").MustAbort("unapproved")
		network.CallWithID("2"+id, "bank/go.note", struct{}{}, "bob").MustCommit(nil)

		state, escaped := network.State(), contract.KeyPart(id)
		if state["bank/lc/lc"+separator+escaped] != `"`+id+`"` || state["bank/go/note/2"+escaped] != `"2`+id+`"` {
			t.Errorf("%s: the state is %v", id, state)
		}
	}
}

func TestARefusedCallRunsAgainUnderItsID(t *testing.T) {
	const relay = `
def go(ctx):
    ctx.put("runs", (ctx.get("runs") or "") + "x")
    if ctx.ledger == "a":
        ctx.call("b/relay.go", {})
method(go, any_member = True, called_by = ["a/relay"])
`
	network := contracttest.New(t, contracttest.Config{
		Members: []string{"bob"}, Ledgers: []contracttest.Ledger{{Name: "a"}, {Name: "b"}},
	})
	network.DeploySource("a", "relay", relay)
	network.DeploySource("b", "relay", relay)
	send := func() *contracttest.Submission { return network.CallWithID("INV-1", "a/relay.go", struct{}{}, "bob") }
	for range 2 {
		release := network.HoldBack(contracttest.Message{To: "b"})
		refused := send()
		network.Advance(time.Minute)
		refused.MustAbort(contract.Unavailable)
		release()
		network.Advance(time.Minute)
	}
	send().MustCommit(nil)
	send().MustCommit(nil)
	if runs := network.State()["b/relay/runs"]; runs != `"x"` {
		t.Errorf("its runs have left %s", runs)
	}
}
