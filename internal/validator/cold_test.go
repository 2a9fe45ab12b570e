package validator_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/store"
)

// localHistory is about eight blocks.
const localHistory = 4 << 10

// keepLittle has a validator keep its old history in a folder.
func (c *cluster) keepLittle(v *seated, dir string) {
	v.Backup, v.LocalHistoryBytes = c.open(storage.Config{Location: dir}), localHistory
}

// coolAll starts the seats, each with storage of its own, and returns those folders once the first calls are only there.
func (c *cluster) coolAll() (dirs []string) {
	for seat, v := range c.seats {
		dirs = append(dirs, c.t.TempDir())
		c.keepLittle(v, dirs[seat])
	}
	c.start(c.seats...)
	for range 30 {
		c.add(0)
	}
	for _, v := range c.seats {
		c.until(v.Name+" has moved its first blocks", func() bool {
			c.add(0)
			_, err := os.Stat(filepath.Join(v.Dir, "archive", "00000000000000000001"))
			return err != nil
		})
	}
	return dirs
}

func (v *seated) warns(words string) bool {
	return slices.ContainsFunc(v.health().Warnings, func(warning string) bool { return strings.Contains(warning, words) })
}

func TestHistoryInStorageIsServedAcrossARotationAndARecovery(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	dirs := c.coolAll()
	c.wantHistory(client.Range{})
	if _, err := validator.Backup(c.ctx, c.seats[0].Config, io.Discard, 0); err != nil {
		t.Fatal("a copy of the folder failed:", err)
	}

	leaver, newcomer := c.seats[6], c.approve(6)
	c.keepLittle(newcomer, dirs[6])
	c.seats[6] = newcomer
	c.start(newcomer)
	c.ready(newcomer)
	c.must(leaver.wait())
	first, _ := filepath.Glob(filepath.Join(dirs[6], "main", "*", newcomer.Name, "history", "*-000000000001-*"))
	if !newcomer.reports("history_from_height") || len(first) > 0 {
		t.Fatalf("the newcomer lacks the first block, or has copied it to %v", first)
	}
	c.wantHistory(client.Range{})

	c.watchdog.Reset(patience)
	c.stopTogether(c.seats...)
	c.empty(c.seats...)
	for _, v := range c.seats {
		c.wantFate(validator.Restored, validator.Recovery{}, v)
		if size := store.FolderBytes(vfs.Default, filepath.Join(v.Dir, "archive")); size == 0 {
			t.Fatal(v.Name, "has no history on its disk")
		}
		if _, err := os.Stat(filepath.Join(v.Dir, "archive", "00000000000000000001")); err == nil {
			t.Fatal(v.Name, "has copied all its history back")
		}
	}
	c.start(c.seats...)
	c.add(0)
	c.wantHistory(client.Range{})
}

func TestHistoryThatEveryStorageHasLostIsAnErrorAndNotPruned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	dirs := c.coolAll()
	move := func(from, to string) {
		for _, dir := range dirs {
			files, _ := filepath.Glob(filepath.Join(dir, "main", "*", "*", "history", "*-000000000001-*"+from))
			for _, file := range files {
				c.must(os.Rename(file, strings.TrimSuffix(file, from)+to))
			}
		}
	}
	move("", ".away")
	c.stopTogether(c.seats...)
	c.start(c.seats...)
	c.until("it warns", func() bool { return c.seats[0].warns("missing from its storage") })
	c.add(0)
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	for entry, err := range c.client.History(ctx, alice, "main", client.Range{}) {
		if !errors.Is(err, client.ErrRefused) {
			t.Fatalf("it has read %v, with %v", entry.Leaf, err)
		}
	}

	move(".away", "")
	c.stopTogether(c.seats...)
	c.start(c.seats...)
	c.wantHistory(client.Range{})
}
