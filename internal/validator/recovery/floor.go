package recovery

import (
	"maps"
	"slices"
)

// FloorFor returns the height below which a validator may call history pruned. As when it runs, that takes its own choice,
// or that of more validators than may lie.
func (r *Rebuilt) FloorFor(validator string) uint64 {
	floor := uint64(1)
	// A folder may not say whose it is, so folders are also counted apart. No validator is then counted twice.
	owners, folders := map[string]uint64{}, map[string]uint64{}
	for _, s := range r.sources {
		floor = max(floor, s.floors.Common)
		if s.Owner != "" {
			owners[s.Owner] = max(owners[s.Owner], s.floors.Own)
		}
		if s.Owner == "" || s.ownKey != nil {
			folders[s.Name] = s.floors.Own
		}
	}
	witnesses := r.lineage.sets[len(r.lineage.sets)-1].Witnesses()
	for _, counted := range []map[string]uint64{owners, folders} {
		if floors := slices.Sorted(maps.Values(counted)); len(floors) >= witnesses {
			floor = max(floor, floors[len(floors)-witnesses])
		}
	}
	return max(floor, owners[validator])
}
