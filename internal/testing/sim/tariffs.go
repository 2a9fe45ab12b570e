package sim

// RunTariffs simulates one seed of a world in which readers often come behind a waiting writer. Only in format 7 do they run
// ahead of it, so half of the seeds stay in that, and half of the rest switch from it.
func RunTariffs(seed uint64) (Tally, error) {
	if seed%2 == 0 {
		return run(seed, &world{tariffs: true, mixed: seed%8 == 0, newer: 7})
	}
	return run(seed, &world{tariffs: true, mixed: seed%4 == 1, older: 7})
}

func (w *world) drawTariffChange(id string) *script {
	read := step{operation: pick(w, getShared, getForUpdate, peek), key: recordKey(0)}
	steps := []step{{operation: emit}, read, {operation: put, key: read.key}}
	return &script{node: pick(w, w.nodes...), path: id + "/", steps: steps}
}
