package validator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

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

// restoredFile holds the time at which a backup was restored. The ledger may then be behind what it has told the others,
// so the validator signs no block from after that time until they have all confirmed that it is not.
const restoredFile = "restored"

func (f *folder) noteRestored(clock func() time.Time) error {
	if clock == nil {
		clock = time.Now
	}
	return errors.Join(renameio.WriteFile(f.path(restoredFile), fmt.Append(nil, clock().UnixMilli()), 0o600), f.sync())
}

func (f *folder) readRestored() error {
	text, err := os.ReadFile(f.path(restoredFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		var restoredMs int64
		restoredMs, err = strconv.ParseInt(string(text), 10, 64)
		f.restoredMs.Store(restoredMs)
	}
	if err != nil {
		return fmt.Errorf("reading %s: %w", f.path(restoredFile), err)
	}
	return nil
}

func (f *folder) noteConfirmed() error {
	f.restoredMs.Store(0)
	return errors.Join(os.RemoveAll(f.path(restoredFile)), f.sync())
}
