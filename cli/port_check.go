package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/web"
)

func (app App) portCheckCommand() *cobra.Command {
	var check connector.Check
	command := &cobra.Command{
		Use:   "check FORTH BACK",
		Short: "Test a service, or a database's functions, against the rules for an outside system",
		Long: `Test a service, or a database's functions, against the rules for an outside system.
It exits with 1 at the first that is broken.

FORTH is the terms that move all that one account has to another, which has nothing. BACK is the terms that return it.
Each is JSON, or @FILE. The check needs no ledger, and places real orders, so give it a copy with test data. If it passes, it
leaves the two accounts as they were. To see that the system loses nothing, kill and restart it while the check waits.`,
		Example: app.examples("port check @forth.json @back.json --http http://127.0.0.1:8080 --wait 10m"),
		Args:    cobra.ExactArgs(2),
	}
	command.Flags().DurationVar(&check.Wait, "wait", 30*time.Second, "leave a hold alone for this long, to see that it stays")
	choice := outsideFlags(command, plainKinds)
	command.RunE = func(_ *cobra.Command, args []string) error {
		ctx, out := command.Context(), command.OutOrStdout()
		system, address, err := choice.chosen()
		forth, forthErr := readArguments(args[0], command.InOrStdin())
		back, backErr := readArguments(args[1], command.InOrStdin())
		if err := cmp.Or(err, forthErr, backErr); err != nil {
			return err
		}
		check.Outside, err = system.open(ctx, nil, portAt{address: address}, nil)
		if err != nil {
			return err
		}
		defer closeOutside(check.Outside)
		check.Forth, check.Back = forth, back
		check.Beginning = func(rule string) { fmt.Fprintf(out, "Testing that %s.\n", rule) }
		if service, ok := check.Outside.(*web.Service); ok {
			const rule = "an order for another place is refused"
			check.Beginning(rule)
			if err := service.CheckRefusal(ctx); err != nil {
				return &connector.BreachError{Rule: rule, Cause: err}
			}
		}
		if err := check.Run(ctx); err != nil {
			return err
		}
		fmt.Fprintln(out, "No rule was broken.")
		return nil
	}
	return command
}
