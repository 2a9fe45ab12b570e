// Command dropversion is a program with the versions of one contract that -ldflags "-X main.versions=12" names.
package main

import (
	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/contract"
)

var versions = "12"

func counter(version uint32) contract.Definition {
	const counts contract.Records[int64] = "count/"
	add := func(ctx contract.Context, _ struct{}) (int64, error) {
		count, _ := counts.GetForUpdate(ctx, "c")
		counts.Put(ctx, "c", count+1)
		return count + 1, nil
	}
	methods := map[string]contract.Handler{"add": contract.Func(add, contract.AnyMember)}
	return contract.Definition{Name: "counter", Version: version, Program: contract.Native{Methods: methods}}
}

func layout() (cli.Layout, error) {
	ledgers := []cli.Ledger{{Name: "a", Contracts: []string{"counter"}}}
	return cli.Layout{Members: []string{"bob", "auditor"}, Auditors: []string{"auditor"}, Ledgers: ledgers}, nil
}

func main() {
	app := cli.App{Name: "dropversion", Devnet: layout}
	for _, digit := range versions {
		app.Contracts = append(app.Contracts, counter(uint32(digit-'0')))
	}
	cli.Main(app)
}
