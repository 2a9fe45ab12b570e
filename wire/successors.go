package wire

import "slices"

// Successors returns the same validators as the set of the next epoch, under a scheme.
func (x *ValidatorSet) Successors(scheme Scheme) *ValidatorSet {
	return &ValidatorSet{Ledger: x.GetLedger(), Epoch: x.GetEpoch() + 1, Scheme: scheme, Validators: slices.Clone(x.GetValidators())}
}
