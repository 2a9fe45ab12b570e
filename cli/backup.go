package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/store"
)

func (app App) backupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FOLDER FILE",
		Short: "Write a stopped validator's data to a file",
		Long: `Write a stopped validator's data to a file. The ledger carries on meanwhile with its other validators.

The file holds all of the ledger's business, and none of the validator's keys.`,
		Example: app.examples("validator backup /srv/calltree/cash /backups/cash.tar.gz"),
		Args:    cobra.ExactArgs(2),
		RunE: app.onFolder(func(out io.Writer, cfg validator.Config, args []string) error {
			dir := filepath.Dir(args[0])
			file, err := renameio.NewPendingFile(args[0], renameio.WithStaticPermissions(0o600), renameio.WithTempDir(dir))
			if err != nil {
				return err
			}
			defer func() { _ = file.Cleanup() }()
			if err := validator.Backup(cfg, file); err != nil {
				return err
			}
			if err := errors.Join(file.CloseAtomicallyReplace(), store.SyncDir(dir)); err != nil {
				return err
			}
			fmt.Fprintf(out, "Backed up %s to %s.\n", cfg.Name, args[0])
			return nil
		}),
	}
}

func (app App) restoreCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "restore FOLDER FILE",
		Short: "Give a validator that has lost its data a backup of the same ledger",
		Long: `Give a validator that has lost its data a backup of the same ledger.

One or two validators need no backup: they catch up by themselves. If a ledger has lost three disks or more, follow the
runbook in docs/operating.md before you start anything.`,
		Example: app.examples("validator restore /srv/calltree/cash /backups/cash.tar.gz"),
		Args:    cobra.ExactArgs(2),
		RunE: app.onFolder(func(out io.Writer, cfg validator.Config, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			source, err := validator.Restore(cfg, file)
			if err != nil {
				return fmt.Errorf("restoring %s: %w", args[0], err)
			}
			fmt.Fprintf(out, "Restored %s from the backup of %s.\n", cfg.Name, plain(source))
			return nil
		}),
	}
}
