package mark

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAMarkInMemoryIsRefusedBesideVotesThatLast(t *testing.T) {
	keys, err := os.MkdirTemp("/dev/shm", "keys") //nolint:usetesting // It must be in memory.
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(keys)
	for votes, refused := range map[string]bool{"/proc/order": true, filepath.Join(keys, "data", "order"): false} {
		m, err := Read(Beside(filepath.Join(keys, "node.key")), votes, Owner{Ledger: "consortium/cash"})
		if err != nil {
			t.Fatal(err)
		}
		if err := m.CheckPlace(); (err != nil) != refused {
			t.Errorf("with votes in %s, the check gave %v", votes, err)
		}
	}
}
