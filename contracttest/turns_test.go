package contracttest_test

import (
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

func TestACallWhoseBranchesCompeteGetsItsVerdict(t *testing.T) {
	bookTwice := func(ctx contract.Context, count int64) (receipt, error) {
		reserveSeats.Start(ctx, count)
		return reserveSeats.Call(ctx, count), nil
	}
	agent := definition("agent", 1, "book", contract.Func(bookTwice, contract.AnyMember))
	network := contracttest.New(t, contracttest.Config{
		Members: []string{"alice"},
		Ledgers: []contracttest.Ledger{
			{Name: "travel", Contracts: []contract.Definition{agent}},
			{Name: "rail", Contracts: []contract.Definition{desk(1)}, State: map[string]any{"desk/seats/train": 10}},
		},
	})
	network.Call("travel/agent.book", 6, "alice").MustAbort(contract.Insufficient)
	network.Call("travel/agent.book", 5, "alice").MustCommit(nil)
}
