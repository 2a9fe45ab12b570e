package driver

// A validator that was cut off or frozen comes back far behind, though it has not restarted. If it took itself for current, it
// would send its share of each old block, offer other ledgers batches that they have long had, and blame its leader. So it
// catches up just as it does after a start.
const (
	trailsFrom  = 48
	trailsUntil = 4
)

// noteBehind is told how many final blocks follow the one that is about to be executed.
func (d *Driver) noteBehind(blocks uint64) {
	d.trailing.Store(blocks >= trailsFrom || d.trailing.Load() && blocks > trailsUntil)
}

// Current reports whether the validator has caught up, and has not fallen far behind again.
func (d *Driver) Current() bool { return d.engine.CaughtUp() && !d.trailing.Load() }

// Replaying reports whether it is busy with blocks that it has missed, so that other work should wait.
func (d *Driver) Replaying() bool {
	at := d.progress.executedAt.Load()
	return d.trailing.Load() && (at == nil || d.runtime.Since(*at) < stalledAfter)
}
