// Command calltree runs validators, devnets and clients, with the Harbourline contracts and their load generator.
package main

import (
	"github.com/spf13/cobra"

	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/port/evm/tokens"
)

func main() {
	devnetFlags, devnet := scenarioDevnet()
	cli.Main(cli.App{
		Name:        "calltree",
		Contracts:   append(harbourline.Contracts(), tokens.Contract("tokens")),
		Devnet:      devnet,
		DevnetFlags: devnetFlags,
		Commands:    []*cobra.Command{demoCommand(), benchCommand(), workloadCommand(), auditCommand()},
	})
}
