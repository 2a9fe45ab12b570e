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
	var asJSON *bool
	command := &cobra.Command{
		Use:   "backup FOLDER FILE",
		Short: "Write a validator's data to a file",
		Long: `Write a validator's data to a file, and say up to which block it goes. The folder is not changed.

A running validator gives its last checkpoint, which is a few seconds old, and the history up to there. A stopped one also
gives the blocks after that, so its backup has everything that it has signed.

The file holds all of the ledger's business, and none of the validator's keys.`,
		Example: app.examples("validator backup /srv/calltree/cash /backups/cash.tar.gz"),
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			cfg, err := app.loadNode(args[0], io.Discard)
			if err != nil {
				return err
			}
			dir := filepath.Dir(args[1])
			file, err := renameio.NewPendingFile(args[1], renameio.WithStaticPermissions(0o600), renameio.WithTempDir(dir))
			if err != nil {
				return err
			}
			defer func() { _ = file.Cleanup() }()
			taken, err := validator.Backup(command.Context(), cfg, file)
			if err != nil {
				return err
			}
			if err := errors.Join(file.CloseAtomicallyReplace(), store.SyncDir(dir)); err != nil {
				return err
			}
			if *asJSON {
				return printJSON(command.OutOrStdout(), map[string]any{
					"validator": cfg.Name, "height": taken.Height, "running": taken.Running,
				})
			}
			later := ", and the blocks after it"
			if taken.Running {
				later = ""
			}
			fmt.Fprintf(command.OutOrStdout(), "Backed up %s to %s: the checkpoint of block %d%s.\n",
				cfg.Name, args[1], taken.Height, later)
			return nil
		},
	}
	asJSON = jsonFlag(command)
	return command
}

func (app App) verifyBackupCommand() *cobra.Command {
	var asJSON *bool
	command := &cobra.Command{
		Use:   "verify-backup FOLDER FILE",
		Short: "Check that a backup can be restored, and show what it holds",
		Long: `Check that a backup can be restored, and show what it holds. The validator may be running, and its data is not touched.

The backup is unpacked beside FILE, which takes as much space as the validator's data, and is read back whole.`,
		Example: app.examples("validator verify-backup /srv/calltree/cash /backups/cash.tar.gz"),
		Args:    cobra.ExactArgs(2),
		RunE: app.onFolder(func(out io.Writer, cfg validator.Config, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			scratch, err := os.MkdirTemp(filepath.Dir(args[0]), ".verifying-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(scratch)
			found, err := validator.Verify(cfg, file, scratch)
			if err != nil {
				return fmt.Errorf("verifying %s: %w", args[0], err)
			}
			if *asJSON {
				return printJSON(out, map[string]any{
					"validator": found.Source, "height": found.Height, "keys": found.Keys, "history_from": found.HistoryFrom,
				})
			}
			fmt.Fprintf(out, "%s is a sound backup of %s: the checkpoint of block %d, with %d keys, and the history from block %d.\n",
				args[0], plain(found.Source), found.Height, found.Keys, found.HistoryFrom)
			return nil
		}),
	}
	asJSON = jsonFlag(command)
	return command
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
