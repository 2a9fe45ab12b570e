package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
)

func (app App) portLinkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "link PLACE MEMBER [TOKEN...]",
		Short: "Let a member spend an address's tokens through a port on a chain",
		Long: `Let a member spend an address's tokens through a port on a chain, and print that address.

It names the member to the port's contract, and approves that contract for any amount of each token. The member then opens an
account for the address, by calling link on the port's ledger.` + addressHelp,
		Example: app.examples(`port link "$PLACE" inst01 USD --evm env:NODE --chain-key wallet.key`),
		Args:    cobra.MinimumNArgs(2),
	}
	var c chainSystem
	node := command.Flags().String("evm", "", chainKind.usage)
	c.payerFlags(command, "the `file` of the address's key")
	command.MarkFlagsOneRequired("evm")
	command.RunE = func(_ *cobra.Command, args []string) error {
		if c.keyFile == "" {
			return usageError("that needs --chain-key")
		}
		config, err := c.reach(command.Context(), *node, args[0])
		if err != nil {
			return err
		}
		defer config.Node.Close()
		if err := linkAddress(command.Context(), config, args[1], args[2:]); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), config.Carrier.Address())
		return nil
	}
	return command
}

func linkAddress(ctx context.Context, config evm.Config, member string, names []string) error {
	messages := []chain.Message{config.Place.Link(member)}
	for _, name := range names {
		token, err := allowedToken(ctx, config.Latest(), name)
		if err != nil {
			return err
		}
		approvals, err := config.Place.Approvals(ctx, config.Latest(), token, config.Carrier.Address())
		if err != nil {
			return err
		}
		messages = append(messages, approvals...)
	}
	for _, message := range messages {
		if _, err := config.Carrier.Do(ctx, message); err != nil {
			return err
		}
	}
	return nil
}
