package cli

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/validator"
)

func (app App) forgetHistoryCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "forget-history FOLDER HEIGHT",
		Short: "Accept that the history which a stopped validator lacks below a height is lost",
		Long: `Accept that the history which the stopped validator in FOLDER lacks below HEIGHT is lost for good. Its warning in
health names the height. It then tells readers that all history below that is pruned, where it gave them an error before.

It deletes nothing. Any older history on its disk is moved to archive/replaced.`,
		Example: app.examples("validator forget-history /srv/calltree/cash 1042"),
		Args:    cobra.ExactArgs(2),
		RunE: app.onFolder(func(out io.Writer, cfg validator.Config, args []string) error {
			below, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not a height", args[0])
			}
			if err := validator.ForgetHistory(cfg, below); err != nil {
				return err
			}
			fmt.Fprintf(out, "The history of %s now begins at block %d. Start it.\n", cfg.Name, below)
			return nil
		}),
	}
}
