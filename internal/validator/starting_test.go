package validator_test

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// delayState lets a validator make its links at its next start, and keeps it from using its state until a channel is closed.
func (c *cluster) delayState(v *seated, disk <-chan struct{}) {
	var listings atomic.Int32
	v.Files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList && listings.Add(1) > 1 { // The first comes before it listens.
			select {
			case <-disk:
			case <-c.ctx.Done():
			}
		}
		return nil
	}))
}

// Three leavers run copies of their folders from before the rotations, as kept keys would. The only true peer that
// is up makes its link before it has read its state, and so has no handovers to show then.
func TestAValidatorThatIsStartingConfirmsNoPastEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.start(c.seats...)
	for _, v := range c.seats {
		c.until(v.Name+" has a checkpoint", func() bool {
			return strings.Contains(string(v.get("/metrics")), `phase="checkpoint"`)
		})
	}
	c.stop(c.seats...)
	var kept []*seated
	for _, v := range c.seats[4:] {
		impostor := &seated{Config: v.Config}
		impostor.Dir, kept = t.TempDir(), append(kept, impostor)
		c.must(os.CopyFS(impostor.Dir, os.DirFS(v.Dir)))
	}
	c.start(c.seats...)
	leavers := []*seated{c.rotate(4), c.rotate(5), c.rotate(6)}
	c.stop(append(leavers, c.seats...)...)

	wiped, starting := c.seats[0], c.seats[1]
	wiped.Dir, wiped.StateFile = t.TempDir(), ""
	disk := make(chan struct{})
	c.delayState(starting, disk)
	c.start(append(kept, wiped, starting)...)
	c.until("it is running", func() bool { return wiped.health().Name != "" })
	time.Sleep(7 * time.Second) // That is longer than any wait for a true peer.
	c.wantInstalls(wiped, 0)

	close(disk)
	time.Sleep(3 * time.Second) // Its link is still the one on which it showed nothing.
	c.wantInstalls(wiped, 0)

	c.stop(kept...)
	c.start(c.seats[4:]...)
	c.add(0)
}
