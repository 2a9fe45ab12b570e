package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/protocol/firststate"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/store"
)

func (app App) backupCommand() *cobra.Command {
	var asJSON *bool
	var historyFrom uint64
	command := &cobra.Command{
		Use:   "backup FOLDER FILE",
		Short: "Write a validator's data to a file",
		Long: `Write a validator's data to a file, a link or a pipe, and say up to which block it goes. The folder is not changed.
This passes a survivor's data to other operators for 'recover'. For a backup that keeps up, set backup in validator.toml.

Whatever is left of a stopped validator's data is copied as it is, even from a read-only disk, and without its keys.
Its state and its history are read through. A copy that lacks anything, or is older, replaces no earlier backup.
A running one gives its last checkpoint, which is a few seconds old, and the
history up to there. If it is not keeping up, or that history is missing or damaged, the command fails and leaves FILE as it was.

FILE is replaced only if it is empty, or a backup of the same ledger.
The file holds all of the ledger's business, and none of the validator's keys. The node key signs it, unless that is lost.`,
		Example: app.examples("validator backup /srv/calltree/cash /backups/cash.tar.gz"),
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			settings, err := app.loadSettings(args[0])
			if err != nil {
				return err
			}
			cfg, err := app.nodeWithAnyKey(settings, io.Discard)
			if err != nil {
				return err
			}
			ctx := command.Context()
			taken, err := untilStopped(ctx, func() (taken validator.Taken, err error) {
				err = writePrivate(args[1], func(file io.Writer) (err error) {
					if taken, err = validator.Backup(ctx, cfg, stoppableWriter{ctx, file}, historyFrom); err != nil {
						return err
					}
					return keepBetterBackup(cfg, args[1], taken)
				})
				return taken, err
			})
			if err != nil {
				return err
			}
			out := command.OutOrStdout()
			if isStandardOutput(args[1]) {
				out = command.ErrOrStderr()
			}
			if *asJSON {
				return printJSON(out, map[string]any{
					"validator": cfg.Name, "height": taken.Height, "running": taken.Running, "lacks": taken.Lacks,
				})
			}
			if len(taken.Lacks) > 0 {
				fmt.Fprintf(out, "Backed up what is left of %s to %s. IT LACKS %s.\n",
					cfg.Name, args[1], plain(strings.Join(taken.Lacks, ", ")))
				return nil
			}
			later := ", and the blocks after it"
			if taken.Running {
				later = ""
			}
			fmt.Fprintf(out, "Backed up %s to %s: the checkpoint of block %d%s.\n",
				cfg.Name, args[1], taken.Height, later)
			return nil
		},
	}
	asJSON = jsonFlag(command)
	historyFromFlag(command, &historyFrom)
	return command
}

func keepBetterBackup(cfg validator.Config, path string, taken validator.Taken) error {
	if info, _ := os.Stat(path); info == nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := taken.MayReplace(cfg, file); err != nil {
		return fmt.Errorf("%s is left as it is: %w", path, err)
	}
	return nil
}

func (app App) loadWithoutKeys(folder string) (validator.Config, error) {
	settings, err := app.loadSettings(folder)
	if err != nil {
		return validator.Config{}, err
	}
	return app.nodeWithoutKeys(settings, io.Discard)
}

// nodeWithoutKeys is nodeOf for a command that signs nothing.
func (app App) nodeWithoutKeys(settings *config.Validator, log io.Writer) (validator.Config, error) {
	return settings.NodeWithoutKeys(app.Contracts, log)
}

// nodeWithAnyKey is nodeOf for a command that uses the node key if that is still at hand, and otherwise does without.
func (app App) nodeWithAnyKey(settings *config.Validator, log io.Writer) (validator.Config, error) {
	cfg, err := app.nodeWithoutKeys(settings, log)
	if keys, lost := settings.Keys(); lost == nil {
		cfg.Keys = keys
	}
	return cfg, err
}

func isStandardOutput(path string) bool {
	named, namedErr := os.Stat(path)
	output, outputErr := os.Stdout.Stat()
	return namedErr == nil && outputErr == nil && os.SameFile(named, output)
}

func historyFromFlag(command *cobra.Command, height *uint64) {
	command.Flags().Uint64Var(height, "history-from", 0, "accept a backup that lacks the history below this `height`")
}

// writePrivate replaces a private file with what a function writes, unless that fails. It follows a link, and writes straight
// into a pipe or a device.
func writePrivate(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		stream, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(stream), stream.Close())
	}
	path = durable.Target(path)
	if target, err := os.Readlink(path); err == nil {
		return fmt.Errorf("%s is a link to %s, which does not exist: mount that, or make the file", path, target)
	}
	dir := filepath.Dir(path)
	scratch, release, err := takeScratch(dir)
	if err != nil {
		return err
	}
	defer release()
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(scratch))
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
		Short: "Check a file that backup has written, and show what it holds",
		Long: `Check a file that backup has written, and show what it holds. The validator may be running, and its data is not touched.

The backup is unpacked beside FILE, or in $TMPDIR if that is a pipe or a device. That takes as much space as the validator's data.
Its state and its history are read back whole, and its last blocks are executed again.`,
		Example: app.examples("validator verify-backup /srv/calltree/cash /backups/cash.tar.gz"),
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			cfg, err := app.loadWithoutKeys(args[0])
			if err != nil {
				return err
			}
			out, path := command.OutOrStdout(), args[1]
			found, err := untilStopped(command.Context(), func() (validator.Verified, error) {
				return verifyBackup(cfg, path, trial, exportTo)
			})
			if err != nil {
				return fmt.Errorf("verifying %s: %w", path, err)
			}
			if *asJSON {
				return printJSON(out, map[string]any{
					"validator": found.Source, "height": found.Height, "keys": found.Keys, "history_from": found.HistoryFrom,
					"last_block": found.Last, "left_behind": append([]string{}, found.LeftBehind...),
				})
			}
			fmt.Fprintf(out, "%s is a sound backup of %s: the checkpoint of block %d, with %d keys, and the history from block %d. "+
				"Its last block is %d.\n", path, plain(found.Source), found.Height, found.Keys, found.HistoryFrom, found.Last)
			if exportTo != "" {
				printLeftBehind(out, exportTo, found.LeftBehind)
			}
			return nil
		},
	}
	asJSON = jsonFlag(command)
	historyFromFlag(command, &trial.HistoryFrom)
	command.Flags().StringVar(&exportTo, "export", "", "write a first state, with used ids, timers and ports, to a new `file`")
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
	beside := filepath.Dir(path)
	if info, err := file.Stat(); err == nil && !info.Mode().IsRegular() {
		beside = os.TempDir()
	}
	scratch, release, err := takeScratch(beside)
	if err != nil {
		return found, err
	}
	defer release()
	trial.Scratch = scratch
	if exportTo == "" {
		return validator.Verify(cfg, file, trial)
	}
	err = writeFirstState(cfg, exportTo, func(yield func(string, []byte) bool) (err error) {
		trial.Export = yield
		found, err = validator.Verify(cfg, file, trial)
		return err
	})
	return found, err
}

// writeFirstState fills a new file with the keys of a ledger that a function yields, unless that fails.
func writeFirstState(cfg validator.Config, path string, export func(yield func(key string, json []byte) bool) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists already", path)
	}
	return writePrivate(path, func(w io.Writer) error {
		lines := jsonl.NewWriter(w)
		err := export(func(key string, value []byte) bool {
			return lines.Write(firststate.Exported(cfg.Ledger.GetValidators().GetLedger()+"/"+key, value))
		})
		return errors.Join(err, lines.Flush())
	})
}

func (app App) backupKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "backup-key FILE",
		Short: "Make a key that encrypts shipped backups",
		Long: `Make a key that encrypts shipped backups, in a new file, and print its public half. Name the file as backup_key in
validator.toml, and keep a copy away from the machine. A file with only the public half does for shipping, but not for reading.`,
		Example: app.examples("validator backup-key /srv/calltree/cash/backup.key"),
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			secret, public, err := storage.NewKey()
			if err == nil {
				err = durable.WriteNew(args[0], []byte(secret), 0o600)
			}
			if err == nil {
				_, err = fmt.Fprint(command.OutOrStdout(), public)
			}
			return err
		},
	}
}

func printLeftBehind(out io.Writer, firstState string, leftBehind []string) {
	fmt.Fprintf(out, "%s has its keys, used ids, timers and ports. It leaves behind:\n", firstState)
	for _, left := range leftBehind {
		fmt.Fprintln(out, "-", plainLines(left))
	}
}
