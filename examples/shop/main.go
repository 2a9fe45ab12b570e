// Command shop is a validator, a devnet and a client for two contracts of its own: a store that sells from stock on one
// ledger, and a bank that takes the payment on another.
package main

import (
	"io"

	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/contract"
)

func main() {
	cli.Main(cli.App{Name: "shop", Contracts: []contract.Definition{store, bank}, Devnet: devnet})
}

func devnet() (cli.Layout, error) {
	return cli.Layout{
		Members: []string{"alice", "grocer"},
		Ledgers: []cli.Ledger{
			{Name: "shop", Contracts: []string{"store"}, State: lines(`
				{"key": "shop/store/offer/tea", "value": {"seller": "grocer", "price": 30}}
				{"key": "shop/store/stock/tea", "value": 10}`)},
			{Name: "money", Contracts: []string{"bank"}, State: lines(`
				{"key": "money/bank/account/alice", "value": 100}
				{"key": "money/bank/account/grocer", "value": 0}`)},
		},
	}, nil
}

func lines(state string) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.WriteString(w, state)
		return err
	}
}
