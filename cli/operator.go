package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
)

// operator is someone who may run validators of many ledgers, and deals with all their proposals in one command.
type operator struct {
	*target
	folders []string
	// several is set unless the user has named just one validator's own folder, or none.
	several bool
}

func (app App) validatorsFlags(command *cobra.Command) *operator {
	o := &operator{target: app.targetFlags(command)}
	command.Flags().StringArrayVar(&o.folders, "validator", nil,
		"act as the operator of the validator in this `folder`, or of all whose folders are in it; may be repeated")
	return o
}

// validatorFolders puts the folders of validators in place of one that only holds them.
func validatorFolders(folders []string) (found []string) {
	isValidator := func(folder string) bool {
		_, err := os.Stat(filepath.Join(folder, config.ValidatorFile))
		return err == nil
	}
	for _, folder := range folders {
		entries, _ := os.ReadDir(folder) // Whoever opens it says what is wrong.
		before := len(found)
		for _, entry := range entries {
			// A link is followed, since a validator's settings may name files above its real folder.
			inner, err := filepath.EvalSymlinks(filepath.Join(folder, entry.Name()))
			if err == nil && !isValidator(folder) && isValidator(inner) {
				found = append(found, inner)
			}
		}
		if len(found) == before {
			found = append(found, folder)
		}
	}
	return found
}

// errNotConcerned says that there is no proposal for a validator's ledger.
var errNotConcerned = errors.New("it is not concerned")

// run gives each validator a session of its own, since its folder knows no later ledger but its own. A failure stops no other.
func (o *operator) run(body func(context.Context, *session, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		folders := validatorFolders(o.folders)
		if len(folders) == 0 {
			folders = []string{""}
		}
		o.several = len(folders) > 1
		var errs, idle []error
		for _, o.validator = range folders {
			switch err := o.target.run(body)(command, args); {
			case errors.Is(err, errNotConcerned):
				idle = append(idle, err)
			case err != nil && o.several:
				errs = append(errs, fmt.Errorf("%s: %w", o.validator, err))
			default:
				errs = append(errs, err)
			}
		}
		if len(idle) == len(folders) {
			return errors.Join(idle...)
		}
		return errors.Join(errs...)
	}
}
