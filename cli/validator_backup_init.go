package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
)

func (app App) backupInitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup-init FOLDER",
		Short: "Mark the folder to which a validator is to ship its backup",
		Long: `Mark the folder that the settings in FOLDER name as backup. Mount its disk first. A mount point without its disk looks
like an empty backup, so a validator ships only to a folder that has this mark, or a backup of its ledger already.

Run it again after you have replaced that disk by an empty one. The validator may be running. A bucket needs no mark.`,
		Example: app.examples("validator backup-init /srv/calltree/cash"),
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			settings, err := config.LoadValidator(args[0])
			switch {
			case err != nil:
				return err
			case settings.Backup == "":
				return fmt.Errorf("%s ships no backup: set backup in its %s first", settings.Name, config.ValidatorFile)
			case storage.IsAddress(settings.Backup):
				_, err = io.WriteString(command.OutOrStdout(), "A bucket needs no mark.\n")
				return err
			}
			if err := validator.InitBackup(command.Context(), settings.Backup, settings.MarkFile()); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s will ship its backup to %s.\n", settings.Name, settings.Backup)
			return err
		},
	}
}
