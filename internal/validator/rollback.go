package validator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/blockpath"
)

// rolledBackFile holds why the folder may not be used again. Without it, a validator that is restarted often enough would
// make a few blocks each time, until it had passed the lost ones and no peer could show that any were missing.
const rolledBackFile = "rolled-back"

func (f *folder) noteRollback(cause error) error {
	if !errors.Is(cause, blockpath.ErrRolledBack) {
		return cause
	}
	return errors.Join(cause, renameio.WriteFile(f.path(rolledBackFile), []byte(cause.Error()), 0o600), f.sync())
}

func (f *folder) refuseRollback() error {
	cause, err := os.ReadFile(f.path(rolledBackFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%s cannot be used again: %s", f.dir, cause)
}

// restoredFile holds the time at which a backup was restored, and from the first start on also the first height that the
// backup did not hold. The ledger may be behind what it has told the others, so the validator signs no block from there on
// until they have all confirmed that it is not.
const restoredFile = "restored"

func (f *folder) readRestored() error {
	text, err := os.ReadFile(f.path(restoredFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		var restoredMs int64
		_, err = fmt.Sscan(string(text)+" 0", &restoredMs, &f.firstNew)
		f.restoredMs.Store(restoredMs)
	}
	if err != nil {
		return fmt.Errorf("reading %s: %w", f.path(restoredFile), err)
	}
	return nil
}

func (f *folder) fixFirstNew(height uint64) (uint64, error) {
	if f.firstNew != 0 {
		return f.firstNew, nil
	}
	f.firstNew = height
	return height, durable.Replace(f.path(restoredFile), fmt.Append(nil, f.restoredMs.Load(), height), 0o600)
}

func (f *folder) noteConfirmed() error {
	f.restoredMs.Store(0)
	return errors.Join(os.RemoveAll(f.path(restoredFile)), f.sync())
}
