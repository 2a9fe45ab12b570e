package main

import (
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

func TestBuy(t *testing.T) {
	network := contracttest.New(t, contracttest.Config{
		Members: []string{"alice"},
		Ledgers: []contracttest.Ledger{
			{Name: "shop", Contracts: []contract.Definition{store}, State: map[string]any{
				"store/offer/tea": Offer{Seller: "grocer", Price: 30}, "store/stock/tea": 10,
			}},
			{Name: "money", Contracts: []contract.Definition{bank}, State: map[string]any{
				"bank/account/alice": 100, "bank/account/grocer": 0,
			}},
		},
	})

	var receipt Receipt
	network.Call("shop/store.buy", Order{Item: "tea", Count: 3}, "alice").MustCommit(&receipt)
	network.Call("shop/store.buy", Order{Item: "tea", Count: 1}, "alice").MustAbort(contract.Insufficient)

	if left := network.Balance("shop/store/stock/tea"); receipt.Paid != 90 || left != 7 {
		t.Errorf("paid %d, leaving %d in stock", receipt.Paid, left)
	}
}
