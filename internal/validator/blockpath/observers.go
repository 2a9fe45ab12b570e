package blockpath

import (
	"slices"

	"harbourline.example/calltree/internal/validator/mesh"
)

// subscribers are those to whom the leader sends each certificate. An observer would otherwise ask every seat for it.
func (c *certifier) subscribers() []mesh.Key {
	keys := c.audience()
	for _, observer := range c.view.Observers {
		if key := mesh.Key(observer.GetNodeKey()); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// audience returns everyone else who follows the ledger, with or without a seat.
func (c *certifier) audience() []mesh.Key {
	validators := slices.Concat(c.view.Validators.GetValidators(), c.Validators(c.name).GetValidators())
	if newcomer := c.view.Rotation.GetNewcomer(); newcomer != nil {
		validators = append(validators, newcomer)
	}
	if waiting := c.executed; len(waiting) > 0 && waiting[0].set.GetEpoch() != c.view.Validators.GetEpoch() {
		validators = append(validators, waiting[0].set.GetValidators()...) // A replay may need a leaver's share again.
	}
	return c.others(validators)
}
