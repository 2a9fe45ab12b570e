package blockpath

import "time"

// SyncTime is how long a write to the log has waited for its sync, in each of the last few spells.
func (m *Machine) SyncTime() time.Duration { return m.fitness.gauges[slowDisk].lasting() }
