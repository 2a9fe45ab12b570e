package validator_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mesh"
)

// copyPart copies a part of a stopped validator's folder, and returns a function that puts the copy back.
func (c *cluster) copyPart(v *seated, part string) (putBack func()) {
	copied, path := c.t.TempDir(), filepath.Join(v.Dir, part)
	c.must(os.CopyFS(copied, os.DirFS(path)))
	return func() { c.must(errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(copied)))) }
}

// rot flips a bit in each file of a part, at each offset that a function finds in it.
func (c *cluster) rot(v *seated, part string, find func(data []byte) []int) {
	c.t.Helper()
	paths, _ := filepath.Glob(filepath.Join(v.Dir, part, "0*"))
	flipped := false
	for _, path := range paths {
		data, err := os.ReadFile(path)
		c.must(err)
		for _, at := range find(data) {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			c.must(err)
			_, err = file.WriteAt([]byte{data[at] ^ 1}, int64(at))
			c.must(errors.Join(err, file.Close()))
			flipped = true
		}
	}
	if !flipped {
		c.t.Fatal("found nothing to damage in", part)
	}
}

func firstBlock(data []byte) []int {
	if len(data) <= 100 {
		return nil
	}
	return []int{100}
}

// everyLostID finds more than one copy if the lead moved while the call was being ordered. The first may then be in a block that
// was abandoned, whose loss costs nothing.
func everyLostID(data []byte) (offsets []int) {
	for _, span := range regexp.MustCompile(lostID).FindAllIndex(data, -1) {
		offsets = append(offsets, span[0])
	}
	return offsets
}

// awaitCheckpoint waits until a validator has saved a state after all the calls so far.
func (c *cluster) awaitCheckpoint(v *seated) {
	written := v.checkpoints()
	c.until("it has written two checkpoints", func() bool { return v.checkpoints() >= written+2 })
}

// stoppedWithCalls leaves five stopped validators. The first has a checkpoint with one call, and three more in its log, of
// which the second has lostID.
func (c *cluster) stoppedWithCalls() (up []*seated) {
	up = c.seats[:seven.Quorum]
	for _, v := range up {
		v.LogBytes = 0
	}
	c.start(up...)
	c.add(0)
	c.awaitCheckpoint(up[0])
	c.stop(up[0])
	oldState := c.copyPart(up[0], "state")
	c.start(up[0])
	c.add(0)
	_, err := c.client.Do(c.ctx, client.Call{
		Method: "main/counter.add", ID: lostID, Signers: []client.Signer{alice}, Args: []byte(`{"padding": ""}`), Patience: patience,
	})
	c.must(err)
	c.count++
	c.add(0)
	c.awaitCheckpoint(up[0])
	c.stop(up...)
	oldState()
	return up
}

const lostID = "Zq7rotsHere"

func TestABackupVerifiesOnlyIfALedgerCanRunOnItsLog(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up := c.stoppedWithCalls()
		v := up[0]
		wantUnsound := func(what string) {
			_, backup := c.backUp(v)
			if _, err := c.verify(backup, 0); !errors.Is(err, order.ErrUnsound) {
				c.t.Fatalf("with %s: %v", what, err)
			}
		}
		_, sound := c.backUp(v)
		found, err := c.verify(sound, 0)
		if c.must(err); found.Last < found.Height+3 {
			c.t.Fatalf("it found %+v", found)
		}
		changed := c.seats[1].Config
		changed.Contracts = counter(2)
		if _, err := validator.Verify(changed, bytes.NewReader(sound), validator.Trial{Scratch: c.t.TempDir()}); err == nil {
			c.t.Error("it verified with a contract that gives other results")
		}

		wholeLog := c.copyPart(v, "order")
		c.must(os.RemoveAll(filepath.Join(v.Dir, "order")))
		c.must(os.Mkdir(filepath.Join(v.Dir, "order"), 0o700))
		wantUnsound("a log that has been lost")
		wholeLog()
		c.rot(v, "order", everyLostID)
		wantUnsound("a damaged block")
	})
}

func TestTheBackupOfAValidatorThatWasCatchingUpIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	v := up[0]
	v.LogBytes = 0
	c.start(up...)
	c.add(0)
	c.stop(v)
	oldLog := c.copyPart(v, "order")
	c.start(v)
	c.add(0)
	c.awaitCheckpoint(v)
	c.stop(up...)
	newLog := c.copyPart(v, "order")

	oldLog() // This is what a validator has that has just fetched a snapshot.
	_, backup := c.backUp(v)
	if _, err := c.verify(backup, 0); !errors.Is(err, order.ErrUnsound) {
		t.Errorf("with a log that ends before the checkpoint: %v", err)
	}

	newLog()
	log, err := blocklog.Open(blocklog.Config{FS: vfs.Default, Dir: filepath.Join(v.Dir, "order"), FileBytes: 1 << 20})
	c.must(err)
	log.Finalize(&simplexpb.Certificate{Statement: &simplexpb.Statement{
		Kind: simplexpb.Kind_KIND_FINALIZE, Slot: 1000, Height: log.Top() + 50, Hash: bytes.Repeat([]byte{1}, 32),
	}})
	c.must(log.Close())
	_, backup = c.backUp(v)
	if _, err := c.verify(backup, 0); !errors.Is(err, order.ErrUnsound) {
		t.Errorf("with a final block that it has yet to fetch: %v", err)
	}
}

func TestNoBackupPassesWithHistoryThatIsDamagedOrYetToBeCopied(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	for _, v := range c.seats {
		v.WrapNetwork = func(network mesh.Sender) mesh.Sender { return archiveCut{network} }
		// A keeper lends outside the mesh, and would make both archives whole sooner or later.
		v.EraseKeys = func() error { return errors.New("the leaver ends here") }
	}
	c.start(c.seats...)
	c.add(0)
	rotted := c.seats[0]
	c.awaitCheckpoint(rotted)
	c.rotate(6)
	c.stop(c.seats[1:3]...) // Each block now needs the votes of the two that are backed up, so neither log can lack one.
	c.add(0)
	c.rot(rotted, "archive", firstBlock)
	if note, err := os.ReadFile(filepath.Join(c.seats[6].Dir, "archive", "inheriting")); len(note) == 0 {
		t.Errorf("the newcomer has not noted that its leaver may have history that others have pruned: %v", err)
	}

	for v, why := range map[*seated]string{rotted: "damaged", c.seats[6]: "yet to copy"} {
		if _, err := validator.Backup(c.ctx, v.Config, io.Discard, 0); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("the backup of the running %s: %v", v.Name, err)
		}
		c.stop(v)
		_, backup := c.backUp(v)
		found, err := c.verify(backup, 1<<20)
		if err != nil || found.HistoryFrom <= 1 {
			t.Errorf("with the loss accepted, the backup of %s holds %+v: %v", v.Name, found, err)
		}
		_, err = c.verify(backup, 0)
		for _, want := range []string{"--history-from", fmt.Sprintf("its last block is %d:", found.Last)} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("the backup of the stopped %s: %v", v.Name, err)
			}
		}
	}

	c.start(rotted, c.seats[6])
	c.ready(c.seats[6])
	var partial bytes.Buffer
	_, err := validator.Backup(c.ctx, c.seats[6].Config, &partial, 1<<20)
	c.must(err)
	if found, err := c.verify(partial.Bytes(), 0); err != nil || found.HistoryFrom <= 1 {
		t.Errorf("a backup that was taken without the old history holds %+v: %v", found, err)
	}
}
