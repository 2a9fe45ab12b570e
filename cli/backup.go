package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/protocol/firststate"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/store"
)

func (app App) backupCommand() *cobra.Command {
	var asJSON *bool
	var historyFrom uint64
	command := &cobra.Command{
		Use:   "backup FOLDER FILE",
		Short: "Write a validator's data to a file",
		Long: `Write a validator's data to a file, and say up to which block it goes. The folder is not changed.

A running validator gives its last checkpoint, which is a few seconds old, and the history up to there. If it is not keeping
up, cannot reach another ledger, or has any of that history missing or damaged, the command fails and leaves FILE as it was. A
stopped validator's data is copied as it is, with the blocks after the checkpoint, so its backup has everything that it has
signed. Check every backup with verify-backup.

The file holds all of the ledger's business, and none of the validator's keys.`,
		Example: app.examples("validator backup /srv/calltree/cash /backups/cash.tar.gz"),
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			cfg, err := app.loadNode(args[0], io.Discard)
			if err != nil {
				return err
			}
			var taken validator.Taken
			err = writePrivate(args[1], func(file io.Writer) (err error) {
				taken, err = validator.Backup(command.Context(), cfg, file, historyFrom)
				return err
			})
			if err != nil {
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
	historyFromFlag(command, &historyFrom)
	return command
}

func historyFromFlag(command *cobra.Command, height *uint64) {
	command.Flags().Uint64Var(height, "history-from", 0, "accept a backup that lacks the history below this `height`")
}

// writePrivate replaces a private file with what a function writes, unless that fails.
func writePrivate(path string, write func(io.Writer) error) error {
	dir := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	return errors.Join(file.CloseAtomicallyReplace(), store.SyncDir(dir))
}

func (app App) verifyBackupCommand() *cobra.Command {
	var asJSON *bool
	var trial validator.Trial
	var exportTo string
	command := &cobra.Command{
		Use:   "verify-backup FOLDER FILE",
		Short: "Check that a ledger can be restored from a backup, and show what it holds",
		Long: `Check that a ledger can be restored from a backup, and show what it holds. The validator may be running, and its data is
not touched.

The backup is unpacked beside FILE, which takes as much space as the validator's data. Its state and its history are read
back whole, and its last blocks are executed again.`,
		Example: app.examples("validator verify-backup /srv/calltree/cash /backups/cash.tar.gz"),
		Args:    cobra.ExactArgs(2),
		RunE: app.onFolder(func(out io.Writer, cfg validator.Config, args []string) error {
			found, err := verifyBackup(cfg, args[0], trial, exportTo)
			if err != nil {
				return fmt.Errorf("verifying %s: %w", args[0], err)
			}
			if *asJSON {
				return printJSON(out, map[string]any{
					"validator": found.Source, "height": found.Height, "keys": found.Keys, "history_from": found.HistoryFrom,
					"last_block": found.Last,
				})
			}
			fmt.Fprintf(out, "%s is a sound backup of %s: the checkpoint of block %d, with %d keys, and the history from block %d. "+
				"Its last block is %d.\n", args[0], plain(found.Source), found.Height, found.Keys, found.HistoryFrom, found.Last)
			return nil
		}),
	}
	asJSON = jsonFlag(command)
	historyFromFlag(command, &trial.HistoryFrom)
	command.Flags().StringVar(&exportTo, "export", "", "write its state and its used ids to a new `file`, as a first state")
	return command
}

func verifyBackup(
	cfg validator.Config, path string, trial validator.Trial, exportTo string,
) (found validator.Verified, err error) {
	file, err := os.Open(path)
	if err != nil {
		return found, err
	}
	defer file.Close()
	if trial.Scratch, err = os.MkdirTemp(filepath.Dir(path), ".verifying-"); err != nil {
		return found, err
	}
	defer os.RemoveAll(trial.Scratch)
	if exportTo == "" {
		return validator.Verify(cfg, file, trial)
	}
	if _, err := os.Lstat(exportTo); err == nil {
		return found, fmt.Errorf("%s exists already", exportTo)
	}
	err = writePrivate(exportTo, func(w io.Writer) (err error) {
		lines := jsonl.NewWriter(w)
		trial.Export = func(key string, value []byte) bool {
			return lines.Write(firststate.Exported(cfg.Ledger.GetValidators().GetLedger()+"/"+key, value))
		}
		found, err = validator.Verify(cfg, file, trial)
		return errors.Join(err, lines.Flush())
	})
	return found, err
}

func (app App) restoreCommand() *cobra.Command {
	var salvage bool
	command := &cobra.Command{
		Use:   "restore FOLDER FILE",
		Short: "Give a validator that has lost its data a backup of the same ledger",
		Long: `Give a validator that has lost its data a backup of the same ledger. It replaces nothing, so first move away whatever is
left of the validator's state, block log and archive.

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
			var source, extent string
			if salvage {
				var last uint64
				source, last, err = validator.Salvage(cfg, file)
				extent = fmt.Sprint(", up to block ", last)
			} else {
				source, err = validator.Restore(cfg, file)
			}
			if err != nil {
				return fmt.Errorf("restoring %s: %w", args[0], err)
			}
			fmt.Fprintf(out, "Restored %s from the backup of %s%s.\n", cfg.Name, plain(source), extent)
			return nil
		}),
	}
	command.Flags().BoolVar(&salvage, "salvage", false, "give up every block from the first that the backup's block log lacks")
	return command
}
