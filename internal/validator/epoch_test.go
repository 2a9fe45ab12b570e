package validator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Four copies of founders know nothing of a rotation, as kept keys would pretend. No true peer is up.
func TestAnEmptyValidatorDoesNotGoBackToAnEpochThatItHasLeft(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	wiped := c.seats[0]
	wiped.EpochFile = filepath.Join(t.TempDir(), "epoch")
	c.start(c.seats...)
	leaver := c.rotate(6)
	c.until("it has noted the epoch", func() bool { _, err := os.Stat(wiped.EpochFile); return err == nil })
	c.stop(c.seats...)
	c.stop(leaver)
	c.must(os.RemoveAll(wiped.Dir))

	var kept []*seated
	for _, v := range c.seats[1:5] {
		impostor := &seated{Config: v.Config}
		impostor.Dir, kept = t.TempDir(), append(kept, impostor)
	}
	c.start(append(kept, wiped)...)
	c.until("it is running", func() bool { return wiped.health().Name != "" })
	time.Sleep(8 * time.Second) // That is longer than any wait for a true peer.
	for _, v := range append(kept, wiped) {
		if height := v.health().Height; height > 0 {
			t.Fatalf("%s has reached height %d in an epoch that has ended", v.Name, height)
		}
	}

	c.stop(kept...)
	c.start(c.seats[1:5]...)
	c.add(0)
}

// Five are restored from before a rotation that no other ledger saw, so the epoch that a sixth has noted no longer exists.
func TestAnEmptyValidatorRejoinsFiveThatWereRestoredToAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	wiped := c.seats[0]
	wiped.EpochFile = filepath.Join(t.TempDir(), "epoch")
	c.must(os.WriteFile(wiped.EpochFile, fmt.Appendf(nil, "%x main 1\n", wiped.Genesis.ID), 0o600))
	c.start(c.seats[:6]...)
	c.add(0)
	c.ready(wiped)
}
