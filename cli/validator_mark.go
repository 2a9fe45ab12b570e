package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/validator"
)

func (app App) markLatestCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "mark-latest FOLDER",
		Short: "Give your word that a stopped validator's data is its latest, when nothing else can show that",
		Long: `Give your word that the data of the stopped validator in FOLDER is that on which its key last ran, so that it may vote.
It is needed only when health asks for it, because too many of a ledger's validators have no mark, or because they have all
been started again, and neither a backup nor another ledger has answered them.

Never run it on data that has come from a copy or a machine image. If a quorum's operators do, the ledger forgets
confirmed calls. Use recover for those. It refuses data that is known to have been emptied or put back.`,
		Example: app.examples("validator mark-latest /srv/calltree/cash"),
		Args:    cobra.ExactArgs(1),
		RunE: app.onFolder(func(out io.Writer, cfg validator.Config, _ []string) error {
			switch needed, err := validator.MarkLatest(cfg); {
			case err != nil:
				return err
			case needed:
				fmt.Fprintf(out, "Marked %s as the latest data of %s. Start it.\n", cfg.Dir, cfg.Name)
			default:
				fmt.Fprintf(out, "%s is already known to be the latest data of %s.\n", cfg.Dir, cfg.Name)
			}
			return nil
		}),
	}
}
