package validator

import (
	"errors"
	"io"
	"os"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/store"
)

// Salvage is Restore for a backup whose block log is not whole. It keeps the blocks that follow the checkpoint without a
// gap, and returns the height of the last. It drops all that the log and the archive know of later ones.
func Salvage(config Config, in io.Reader) (source string, last uint64, err error) {
	about, err := restoreBackup(config, in, func(f *folder) error {
		// The log that was unpacked moves aside within its part, which may be a disk of its own.
		unsound, salvaged := f.path(orderDir, stagingDir, "unsound"), f.path(orderDir, stagingDir)
		if err := moveContents(salvaged, unsound); err != nil {
			return err
		}
		err := replayFolder(config, f.path(stateDir, stagingDir), func(r *replica) error {
			_, err := r.replayLog(unsound, salvaged, func(*ledger.Result) error { return nil })
			if last = r.ledger.View().Height; errors.Is(err, order.ErrUnsound) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(unsound), store.SyncDir(salvaged), archive.Cut(f.path(archiveDir, stagingDir), last))
	})
	return about.source, last, err
}
