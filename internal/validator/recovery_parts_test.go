package validator_test

import (
	"maps"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order/simplex"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
)

// outgrown runs five validators until their logs no longer reach back to the copy that it takes of the first one's folder.
func (c *cluster) outgrown() (up []*seated, old string) {
	up, old = c.seats[:seven.Quorum], c.t.TempDir()
	var lead atomic.Int64 // Clocks that run fast bring checkpoints, and so pruning, sooner.
	for _, v := range c.seats {
		v.Engines = maps.Clone(v.Engines)
		v.Engines["simplex"] = simplex.Machine{Files: vfs.Default, FileBytes: 64 << 10, Verify: identity.Verify}.New
		v.Clock = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	}
	c.start(c.seats...)
	c.add(0)
	c.checkpointed(c.seats...)
	c.stopTogether(c.seats...)
	c.replaceFolder(old, up[0].Dir)
	c.start(up...)
	for range 12 {
		lead.Add(int64(limits.CheckpointEveryMs * time.Millisecond))
		c.add(60 << 10)
	}
	c.awaitCheckpoint(up[0])
	c.add(0)
	c.stopTogether(up...)
	c.loseFarewells(up...)
	return up, old
}

func TestALogThatGoesOnPastAGapShowsThatBlocksAreMissing(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up, old := c.outgrown()
		for _, lost := range []string{"state", "archive"} {
			for _, v := range up {
				c.loseParts(v, lost)
			}
			request, before := validator.Recovery{Folders: []string{old}}, c.filesOf(up[0].Dir)
			c.wantFate(validator.Forgetful, request, up...)
			if !maps.Equal(before, c.filesOf(up[0].Dir)) {
				c.t.Fatal("a folder has been filled although blocks are missing")
			}
			request.Cut = &validator.CutRequest{File: filepath.Join(c.t.TempDir(), "cut")}
			request.DryRun, request.Scratch = true, c.t.TempDir()
			c.wantCut(false, 0, validator.Entering, request, up...)
		}
	})
}

func TestAFolderThatCannotReachTheLedgerIsFilled(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up, _ := c.outgrown()
		laggards := c.seats[seven.Quorum:]
		request := validator.Recovery{Files: c.handIn(up[:2]...)}
		c.empty(up[2:]...)
		c.wantFate(validator.Intact, request, up[:2]...)
		for _, v := range laggards {
			c.wantFate(validator.Restored, request, v)
			c.wantFate(validator.Intact, request, v)
		}
		c.start(c.seats...)
		c.add(0)
	})
}
