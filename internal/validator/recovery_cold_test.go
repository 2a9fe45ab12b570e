package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/store"
)

func TestARecoveryBringsBackHistoryThatItsStorageHasLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	dirs := c.coolAll()
	c.stopTogether(c.seats...)
	c.watchdog.Reset(patience)
	offSite := t.TempDir()
	c.replaceFolder(offSite, dirs[0])
	request := validator.Recovery{Storages: []*storage.Storage{c.open(storage.Config{Location: offSite})}}
	c.wantFate(validator.Intact, c.dryRun(request), c.seats[0])
	for _, dir := range dirs {
		c.must(store.Empty(dir))
	}
	c.empty(c.seats[1])
	request.Folders = []string{c.seats[0].Dir, c.seats[2].Dir, c.seats[3].Dir, c.seats[4].Dir, c.seats[5].Dir, c.seats[6].Dir}
	for _, v := range c.seats {
		c.watchdog.Reset(patience)
		c.wantFate(validator.Restored, request, v)
		if _, err := os.Stat(filepath.Join(v.archiveDir(), "00000000000000000001")); err != nil {
			t.Fatal(v.Name, "lacks the first block:", err)
		}
	}
	c.start(c.seats...)
	c.until("the first block is in its storage again", func() bool {
		c.add(0)
		_, err := os.Stat(filepath.Join(c.seats[0].archiveDir(), "00000000000000000001"))
		return err != nil
	})
	c.wantHistory(client.Range{})
}

func TestARecoveryBringsBackHistoryThatIsDamagedInItsStorage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	dirs := c.coolAll()
	c.stopTogether(c.seats...)
	offSite := t.TempDir()
	c.replaceFolder(offSite, dirs[0])
	request := validator.Recovery{Storages: []*storage.Storage{c.open(storage.Config{Location: offSite})}}
	for seat, damaged := range [][]byte{[]byte("rotten"), nil} {
		c.watchdog.Reset(patience)
		v := c.seats[seat]
		files, _ := filepath.Glob(filepath.Join(dirs[seat], "main", "*", v.Name, "history", "*-000000000001-*"))
		for _, file := range files {
			c.must(os.WriteFile(file, damaged, 0o600))
		}
		c.wantFate(validator.Restored, request, v)
		if _, err := os.Stat(filepath.Join(v.archiveDir(), "00000000000000000001")); err != nil {
			t.Fatal(v.Name, "lacks the first block:", err)
		}
	}
}
