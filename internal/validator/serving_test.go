package validator

import "testing"

// The tests of package snapshot show that a pin which makes progress lapses only when the server is cramped.
func TestAFillingDiskEndsNoDownloadUntilItIsDownToItsReserve(t *testing.T) {
	r := &replica{node: &node{}}
	if r.space.filling.Store(true); r.servingConfig().Cramped() {
		t.Error("a disk that is only filling ends downloads")
	}
	if r.space.full.Store(true); !r.servingConfig().Cramped() {
		t.Error("a full disk goes on keeping old checkpoints")
	}
}
