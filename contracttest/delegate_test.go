package contracttest_test

import (
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

const deskSource = `
def book(ctx):
    return ctx.submitter
def close(ctx):
    pass
def may_read(member, key):
    return True
method(book, any_member = True)
method(close, any_member = True)
`

func TestADelegateActsAsItsMemberWithinItsScope(t *testing.T) {
	network := contracttest.New(t, contracttest.Config{Members: []string{"bob"}, Ledgers: []contracttest.Ledger{{Name: "bank"}}})
	network.DeploySource("bank", "desk", deskSource)
	network.AddDelegate("bob/ann", contracttest.Scope{Methods: []string{"bank/desk.book"}, Reads: []string{"bank/desk/a"}})
	network.AddDelegate("bob/ben", contracttest.Scope{Methods: []string{"bank/desk.*"}, Paired: true, ValidFor: time.Hour})
	var submitter string
	network.Call("bank/desk.book", struct{}{}, "bob/ann").MustCommit(&submitter)
	if submitter != "bob" || !network.MayRead("bob/ann", "bank/desk/a1") || network.MayRead("bob/ann", "bank/desk/b1") {
		t.Errorf("the contract saw %s, or the prefix does not hold", submitter)
	}
	network.Call("bank/desk.close", struct{}{}, "bob/ann").MustAbort(contract.Unauthorized)
	network.Call("bank/desk.book", struct{}{}, "bob/ben").MustAbort(contract.Unauthorized)
	network.Call("bank/desk.book", struct{}{}, "bob/ben+ann").MustCommit(nil)
	network.Advance(2 * time.Hour)
	network.Call("bank/desk.book", struct{}{}, "bob/ben+ann").MustAbort(contract.Unauthorized)
	network.RevokeDelegate("bob/ann")
	network.Call("bank/desk.book", struct{}{}, "bob/ann").MustAbort(contract.Unauthorized)
	if network.MayRead("bob/ann", "bank/desk/a1") {
		t.Error("a revoked key may still read")
	}
}
