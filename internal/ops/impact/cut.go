package impact

import (
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/wire"
)

// A cut stops a version whose successor it has lost, and skips the numbers that lost blocks may have given to sources.

var errStopped = errors.New("a cut has stopped that contract, and its next version is not known")

func isStopped(charter *wire.Inspection, contract string) bool {
	return slices.ContainsFunc(charter.GetCut().GetStopped(), func(v *wire.ContractVersion) bool { return v.Name == contract })
}

// noteStopped says what the comparison rests on. The lost version is the one that callers last used, and nobody has it.
func (k *check) noteStopped() {
	k.add(Opens, Access, "a cut has stopped version %d, so all that version %d allows is allowed anew", k.From, k.To)
	k.add(Unchecked, Methods, "how version %d differs from the successor of version %d that the cut has lost", k.To, k.From)
}

// checkNotSkipped lets a number pass that has been enacted, since a version that runs or is due may be named again.
func checkNotSkipped(charter *wire.Inspection, proposed *wire.Activation) error {
	name, number := proposed.Contract.GetName(), proposed.Contract.GetVersion()
	enacted := slices.ContainsFunc(slices.Concat(charter.Contracts, charter.HighestVersions), func(v *wire.ContractVersion) bool {
		return v.Name == name && v.Version == number
	})
	if last := wire.LastSkipped(charter.SkippedVersions, name); proposed.Source != "" && number <= last && !enacted {
		return fmt.Errorf("%s would refuse the number, since a cut has skipped those of %s up to %d", charter.Ledger, name, last)
	}
	return nil
}
