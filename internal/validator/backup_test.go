package validator_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
)

func (c *cluster) backUp(v *seated) (validator.Taken, []byte) {
	c.t.Helper()
	var backup bytes.Buffer
	taken, err := validator.Backup(c.ctx, v.Config, &backup, 0)
	c.must(err)
	return taken, backup.Bytes()
}

func (c *cluster) verify(backup []byte, historyFrom uint64) (validator.Verified, error) {
	trial := validator.Trial{Scratch: c.t.TempDir(), HistoryFrom: historyFrom}
	return validator.Verify(c.seats[1].Config, bytes.NewReader(backup), trial)
}

// linkParts puts each part of a validator's folder somewhere else.
func (c *cluster) linkParts(v *seated) {
	for _, part := range []string{"archive", "order", "state"} {
		elsewhere := c.t.TempDir()
		c.must(errors.Join(os.Mkdir(filepath.Join(elsewhere, "lost+found"), 0o700), os.Symlink(elsewhere, filepath.Join(v.Dir, part))))
	}
}

func (c *cluster) wantLinkedParts(v *seated) {
	c.t.Helper()
	for _, part := range []string{"archive", "order", "state"} {
		_, notLink := os.Readlink(filepath.Join(v.Dir, part))
		entries, err := os.ReadDir(filepath.Join(v.Dir, part))
		if c.must(errors.Join(notLink, err)); len(entries) < 2 {
			c.t.Fatalf("%s holds only %v", part, entries)
		}
	}
}

func TestTheBackupOfARunningValidatorHoldsItsCheckpoint(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.start(up...)
	c.add(0)
	c.ready(up...)
	added := max(up[0].health().Height, up[1].health().Height, up[2].health().Height)
	var taken validator.Taken
	var backup []byte
	c.until("a checkpoint has the call", func() bool {
		taken, backup = c.backUp(up[0])
		return taken.Height >= added
	})
	found, err := c.verify(backup, 0)
	c.must(err)
	want := validator.Verified{
		Source: up[0].Name, Height: taken.Height, Last: taken.Height, Keys: max(found.Keys, 1), HistoryFrom: 1,
	}
	if !taken.Running || !reflect.DeepEqual(found, want) {
		t.Fatalf("it took %+v, and found %+v", taken, found)
	}
	if _, err := c.verify(backup[:len(backup)-9], 0); err == nil {
		t.Error("a backup that was cut short passed")
	}
}

func TestAValidatorOnANewDiskGivesNoBackupUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, v := c.seats[1:], c.seats[0]
	c.start(up...)
	c.add(0)
	c.stop(up...)
	c.start(v)
	c.until("it runs on its first state", func() bool { health := v.health(); return health.Name != "" && health.Seat == 0 })
	c.until("it refuses for that reason", func() bool {
		taken, err := validator.Backup(c.ctx, v.Config, io.Discard, 0)
		if err == nil {
			t.Fatalf("it gave the backup %+v", taken)
		}
		return strings.Contains(err.Error(), "not keeping up")
	})
	c.start(up...)
	c.ready(v)
	c.backUp(v)
}

func TestARunningValidatorGivesNoBackupWithoutTheSecretInItsFolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.start(c.seats[0])
	var door []byte
	c.until("it offers backups", func() bool {
		door, _ = os.ReadFile(filepath.Join(c.seats[0].Dir, "backup-door"))
		return door != nil
	})
	response, err := http.Get("http://" + strings.Fields(string(door))[0])
	c.must(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Fatal(response.Status)
	}
}

func TestABackupKeepsAnOlderFormat(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	v := c.seats[0]
	c.start(v)
	c.until("it has a state", func() bool { return v.health().Name != "" && v.health().Seat == 0 })
	c.stop(v)
	marks := func() []string {
		found, _ := filepath.Glob(filepath.Join(v.Dir, "format-*"))
		return found
	}
	for _, later := range marks()[1:] {
		c.must(os.Remove(later))
	}
	c.must(os.Rename(marks()[0], filepath.Join(v.Dir, "format-1")))
	c.backUp(v)
	if !slices.Equal(marks(), []string{filepath.Join(v.Dir, "format-1")}) {
		t.Errorf("the folder has %v", marks())
	}
}
