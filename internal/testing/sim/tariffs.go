package sim

// RunTariffs simulates one seed of a world in which readers often run ahead of a waiting writer.
func RunTariffs(seed uint64) (Tally, error) {
	return run(seed, &world{tariffs: true, mixed: seed%8 == 0})
}

func (w *world) drawTariffChange(id string) *script {
	read := step{operation: pick(w, getShared, getForUpdate, peek), key: recordKey(0)}
	steps := []step{{operation: emit}, read, {operation: put, key: read.key}}
	return &script{node: pick(w, w.nodes...), path: id + "/", steps: steps}
}
