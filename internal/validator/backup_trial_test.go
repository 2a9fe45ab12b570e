package validator_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
)

// shelved leaves out hidden files, as a reader of the storage does. They are writes that have not ended.
func shelved(dir string, v *seated, pattern string) []string {
	names, _ := filepath.Glob(filepath.Join(dir, "main/*", v.Name, pattern))
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(filepath.Base(name), ".") })
}

// shipTwice returns the storage to which the first two seats have shipped several segments, and a checkpoint after those.
// The folder of the third is from before nearly all of them.
func (c *cluster) shipTwice() (dir string) {
	up, old := c.seats[:seven.Quorum], c.t.TempDir()
	for round := range 4 { // Each start begins a segment.
		c.start(up...)
		c.add(0)
		c.stopTogether(up...)
		if round == 0 {
			c.replaceFolder(old, up[2].Dir)
		}
	}
	c.start(up...)
	c.add(0)
	c.awaitCheckpoint(up[0])
	c.checkpointed(up[1])
	c.stopTogether(up...)
	dir = c.ship(up[0])
	up[1].Backup = c.open(storage.Config{Location: dir})
	c.start(up...)
	c.add(0)
	c.until("both have shipped a checkpoint", func() bool { return up[0].hasShipped() && up[1].hasShipped() })
	c.stopTogether(up...)
	c.replaceFolder(up[2].Dir, old)
	return dir
}

func TestADryRunTellsDamageFromAllElse(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	shipped, v, other := c.shipTwice(), c.seats[0], c.seats[1]
	overwrite := func(text string, names ...string) {
		for _, name := range names {
			c.must(os.WriteFile(name, []byte(text), 0o600))
		}
	}
	lock := func(dir string, v *seated) {
		for _, pattern := range []string{"state/*/*", "log/*", "history/*"} {
			overwrite("age-encryption.org/v1", shelved(dir, v, pattern)...)
		}
	}
	for name, test := range map[string]struct {
		prepare func(dir string, request *validator.Recovery)
		want    error
		says    string
	}{
		"sound": {prepare: func(string, *validator.Recovery) {}},
		"its own checkpoint is wrecked": {func(dir string, _ *validator.Recovery) {
			overwrite("rubbish", shelved(dir, v, "state/*/*")...)
		}, validator.ErrUnsoundBackup, "damaged or cut short"},
		"history that has left its disk is cut short": {func(dir string, _ *validator.Recovery) {
			v.LocalHistoryBytes = 1
			overwrite("rubbish", shelved(dir, v, "history/*")[0])
		}, validator.ErrUnsoundBackup, "its history from block 1"},
		"the oldest history has gone": {func(dir string, _ *validator.Recovery) {
			c.must(os.Remove(shelved(dir, v, "history/*")[0]))
		}, validator.ErrUnsoundBackup, "lacks blocks 1 to"},
		"it has gone from every source": {func(dir string, _ *validator.Recovery) {
			v.Dir = t.TempDir()
			c.must(errors.Join(os.Remove(shelved(dir, v, "history/*")[0]), os.Remove(shelved(dir, other, "history/*")[0])))
		}, validator.ErrDamagedSource, "lacks blocks 1 to"},
		"the other has its own key, and is ahead": {prepare: func(dir string, _ *validator.Recovery) {
			overwrite("block", filepath.Join(shelved(dir, other, "log")[0], "000000-000000009000-000000009001"))
			lock(dir, other)
		}, says: "secret key"},
		"its own key is lacking": {func(dir string, _ *validator.Recovery) { lock(dir, v) }, validator.ErrLockedSource, "secret key"},
		"its new storage is empty": {prepare: func(_ string, request *validator.Recovery) {
			request.Storages = []*storage.Storage{v.Backup}
			c.ship(v)
		}, says: "no backup"},
		"an object cannot be read": {prepare: func(dir string, request *validator.Recovery) {
			part := shelved(dir, v, "state/*/0")[0]
			c.must(errors.Join(os.Remove(part), os.Mkdir(part, 0o700)))
			request.AcceptDamage = true
		}, want: validator.ErrOutage},
		"a laggard has room for little history": {prepare: func(_ string, request *validator.Recovery) {
			request.Storages = []*storage.Storage{v.Backup}
			v.Config = c.seats[2].Config
			v.ArchiveBytes = 1
		}},
	} {
		dir, before := t.TempDir(), v.Config
		c.replaceFolder(dir, shipped)
		v.Backup = c.open(storage.Config{Location: dir})
		request := validator.Recovery{DryRun: true, Scratch: t.TempDir()}
		test.prepare(dir, &request)
		found, err := c.recover(request, v)
		if said := fmt.Sprint(found.Faults); !errors.Is(err, test.want) || !strings.Contains(said, cmp.Or(test.says, "[]")) {
			t.Errorf("%s: it found %s: %v", name, said, err)
		}
		v.Config = before
	}
}
