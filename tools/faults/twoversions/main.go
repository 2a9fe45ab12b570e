// Command twoversions is a program with two versions of one contract, of which the second adds a field to a record.
package main

import (
	"io"

	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/contract"
)

type none = struct{}

type cargo struct {
	Moves int64 `json:"moves"`
}

type freezable struct {
	Moves  int64 `json:"moves"`
	Frozen bool  `json:"frozen"`
}

// change returns a method that edits the one cargo, after a call to the bank if pays is set.
func change[T any](pays bool, edit func(*T)) contract.Handler {
	cargoes := contract.Records[T]("cargo/")
	return contract.Func(func(ctx contract.Context, _ none) (T, error) {
		if pays {
			// This hold shows that the call has begun.
			contract.Records[none]("").Put(ctx, "begun", none{})
			contract.Remote[none, none]("bank/leg.pay").Call(ctx, none{})
		}
		record, _ := cargoes.GetForUpdate(ctx, "c")
		edit(&record)
		cargoes.Put(ctx, "c", record)
		return record, nil
	}, contract.AnyMember)
}

func title(version uint32, methods map[string]contract.Handler) contract.Definition {
	everyone := func(_, _ string) bool { return true }
	return contract.Definition{Name: "title", Version: version, Program: contract.Native{Methods: methods, Readable: everyone}}
}

func layout() (cli.Layout, error) {
	shop := cli.Ledger{Name: "shop", Contracts: []string{"title"}, State: func(w io.Writer) error {
		_, err := io.WriteString(w, `{"key": "shop/title/cargo/c", "value": {"moves": 0}}`)
		return err
	}}
	ledgers := []cli.Ledger{{Name: "bank"}, shop}
	return cli.Layout{Members: []string{"bob", "auditor"}, Auditors: []string{"auditor"}, Ledgers: ledgers}, nil
}

func main() {
	cli.Main(cli.App{Name: "twoversions", Devnet: layout, Contracts: []contract.Definition{
		title(1, map[string]contract.Handler{"move": change(true, func(c *cargo) { c.Moves++ })}),
		title(2, map[string]contract.Handler{
			"move":   change(true, func(c *freezable) { c.Moves++ }),
			"freeze": change(false, func(c *freezable) { c.Frozen = true }),
		}),
	}})
}
