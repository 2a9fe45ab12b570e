package validator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"
)

// rolledBackFile holds why the folder may not be used again. Without it, a validator that is restarted often enough would
// make a few blocks each time, until it had passed the lost ones and no peer could show that any were missing.
const rolledBackFile = "rolled-back"

func (f *folder) noteRollback(cause error) error {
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

// restoredFile is in a folder that an earlier release has restored from a backup, until its peers confirm that.
const restoredFile = "restored"

func (f *folder) refuseUnconfirmed() error {
	if _, err := os.Stat(f.path(restoredFile)); err != nil {
		return nil //nolint:nilerr // Whatever else is wrong with the folder shows when it is opened.
	}
	return fmt.Errorf("%s was restored by an earlier release, and may lack blocks: run that release until its peers have confirmed "+
		"the restore, or else `calltree recover --cut`", f.dir)
}
