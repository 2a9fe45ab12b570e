package validator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"

	"harbourline.example/calltree/internal/validator/relay"
)

// rolledBackFile holds why the folder may not be used again. Without it, a validator that is restarted often enough would
// make a few blocks each time, until it had passed the lost ones and no peer could show that any were missing.
const rolledBackFile = "rolled-back"

func (f *folder) noteRollback(cause error) error {
	if !errors.Is(cause, relay.ErrRolledBack) {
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
