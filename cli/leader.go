package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/validator"
)

func (app App) leaderCommand() *cobra.Command {
	command := group("leader", "Keep your validator from leading its ledger, or let it lead again",
		app.stepDownCommand(), app.resumeLeadingCommand())
	command.Long = command.Short + `. 'health' shows who leads, and why.

Run these on the validator's machine while it runs, as a user who can read its data folder.`
	command.Example = app.examples("leader step-down /srv/calltree/cash --for 2h")
	return command
}

func (app App) stepDownCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "step-down FOLDER",
		Short: "Hand the lead over, and keep from leading for a while",
		Long: `Have the validator in FOLDER hand the lead to a well-placed seat, and keep from leading for a while,
even if it is restarted. It goes on voting, and still leads if no other validator can.
The command returns once the validator does not lead.`,
		Example: app.examples("leader step-down /srv/calltree/cash --for 2h"),
		Args:    cobra.ExactArgs(1),
	}
	lasting := command.Flags().Duration("for", 10*time.Minute, "keep it from leading for this long")
	asJSON := jsonFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		if *lasting < time.Second || *lasting > validator.LongestAside {
			return usageError("--for must be from 1s to a year; 'leader resume' ends an order")
		}
		return app.orderAside(command, args[0], *lasting, *asJSON)
	}
	return command
}

func (app App) resumeLeadingCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "resume FOLDER",
		Short:   "Let a validator that has stepped down lead again",
		Example: app.examples("leader resume /srv/calltree/cash"),
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error { return app.orderAside(command, args[0], 0, *asJSON) }
	return command
}

func (app App) orderAside(command *cobra.Command, folder string, lasting time.Duration, asJSON bool) error {
	cfg, err := app.loadNode(folder, io.Discard)
	if err != nil {
		return err
	}
	done, err := validator.StepDown(command.Context(), cfg.Dir, lasting)
	if err != nil {
		return fmt.Errorf("%s: %w", cfg.Name, err)
	}
	out, until := command.OutOrStdout(), done.Until.Format(time.RFC3339)
	switch {
	case asJSON:
		return printJSON(out, done)
	case lasting == 0:
		fmt.Fprintf(out, "%s may lead again.\n", cfg.Name)
	case done.Led:
		fmt.Fprintf(out, "%s has handed the lead to %s, and keeps from leading until %s.\n", cfg.Name, done.Leader, until)
	default:
		fmt.Fprintf(out, "%s does not lead, and keeps from leading until %s.\n", cfg.Name, until)
	}
	return nil
}
