package validator_test

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/validator"
)

// standStill waits until each of some validators has said for how few it has waited in vain, and checks that none is ready.
func (c *cluster) standStill(validators ...*seated) {
	c.t.Helper()
	for _, v := range validators {
		c.until(v.Name+" says that its folder is stale", func() bool {
			health := v.health()
			if health.Signing && health.Ready {
				c.t.Fatalf("%s has begun another history, at block %d", v.Name, health.Height)
			}
			return slices.ContainsFunc(health.Warnings, func(w string) bool { return strings.Contains(w, "empty or out of date") })
		})
	}
}

// checkpointed waits for any checkpoint since the start. After a restart, that may be of a block which was only replayed.
func (c *cluster) checkpointed(validators ...*seated) {
	c.t.Helper()
	for _, v := range validators {
		c.until(v.Name+" has a checkpoint", func() bool { return strings.Contains(string(v.get("/metrics")), `phase="checkpoint"`) })
	}
}

// checkpointedAnew waits until each has saved a state that is later than any of them has now.
func (c *cluster) checkpointedAnew(validators ...*seated) {
	c.t.Helper()
	var height uint64
	for _, v := range validators {
		height = max(height, v.health().Height)
	}
	for _, v := range validators {
		c.until(v.Name+" has a later checkpoint", func() bool {
			taken, err := validator.Backup(c.ctx, v.Config, io.Discard, 0)
			return err == nil && taken.Height > height
		})
	}
}

func (c *cluster) empty(validators ...*seated) {
	for _, v := range validators {
		c.must(os.RemoveAll(v.Dir))
	}
}

func (c *cluster) replaceFolder(to, from string) {
	c.must(os.RemoveAll(to))
	c.must(os.CopyFS(to, os.DirFS(from)))
}

func TestStaleFoldersBeginNoSecondHistory(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		copies := t.TempDir()
		image := func(name string, v *seated) string { return filepath.Join(copies, v.Ledger.Engine, name, v.Name) }
		for _, name := range []string{"old", "new"} {
			c.start(c.seats...)
			c.add(0)
			c.checkpointedAnew(c.seats...)
			c.stop(c.seats...)
			for _, v := range c.seats {
				c.replaceFolder(image(name, v), v.Dir)
			}
		}

		// Two are put back, two are emptied, and three have come from copies of their keys. Together they are a whole ledger.
		for _, v := range c.seats[:2] {
			c.replaceFolder(v.Dir, image("old", v))
		}
		c.empty(c.seats[2:]...)
		for _, v := range c.seats[4:] {
			c.must(os.Remove(v.MarkFile))
		}
		for range 2 {
			c.start(c.seats...)
			c.standStill(c.seats...)
			c.stop(c.seats...)
		}

		// Three sound folders are too few. With a fourth, the others need no operator.
		for _, v := range c.seats[:4] {
			c.replaceFolder(v.Dir, image("new", v))
		}
		c.start(c.seats[1:]...)
		c.standStill(c.seats[4:]...)
		c.start(c.seats[0])
		c.add(0)
		c.ready(c.seats...)
	})
}
