package validator_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order/simplex"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/storage"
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
			request.Cut = c.byCut()
			request.DryRun, request.Scratch = true, c.t.TempDir()
			c.wantCut(0, validator.Entering, request, up...)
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

func (c *cluster) byCut() *validator.CutRequest {
	return &validator.CutRequest{File: filepath.Join(c.t.TempDir(), "cut")}
}

// wantCount exports the ledger from some sources alone, and wants the last call in it.
func (c *cluster) wantCount(what string, request validator.Recovery) {
	c.t.Helper()
	var count int64
	request.DryRun, request.Scratch = true, c.t.TempDir()
	request.Export = func(key string, value []byte) bool {
		if key == "counter/count/main" {
			_, _ = fmt.Sscan(string(value), &count)
		}
		return true
	}
	if found, err := c.recover(request, c.seats[seven.Seats-1]); err != nil || count != c.count {
		c.t.Fatalf("%s, the count is %d and not %d, from %+v: %v", what, count, c.count, found, err)
	}
}

func TestASurvivorGivesWhicheverPartsItHas(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		v := c.stoppedWithCalls()[0]
		old := c.t.TempDir()
		c.replaceFolder(filepath.Join(old, "state"), filepath.Join(v.Dir, "state"))
		wantAll := func(what string) {
			c.t.Helper()
			c.wantCount(what, validator.Recovery{Folders: []string{old, v.Dir}})
			c.wantCount(what+" in a file", validator.Recovery{Folders: []string{old}, Files: c.handIn(v)})
		}

		short := c.handIn(v)
		info, err := os.Stat(short[0])
		c.must(errors.Join(err, os.Truncate(short[0], info.Size()-10)))
		c.wantCount("with a file that is cut short", validator.Recovery{Folders: []string{old}, Files: short, AcceptDamage: true})

		for _, lock := range []string{"lock", "state/LOCK"} { // Not even root can open a folder for writing.
			c.loseParts(v, lock)
			c.must(os.Mkdir(filepath.Join(v.Dir, lock), 0o700))
		}
		c.wantCount("with locks that cannot be written", validator.Recovery{Folders: []string{v.Dir}})

		manifests, _ := filepath.Glob(filepath.Join(v.Dir, "state", "MANIFEST-*"))
		for _, manifest := range manifests {
			c.must(os.WriteFile(manifest, []byte("rubbish"), 0o600))
		}
		wantAll("with a damaged state")
		for _, part := range []string{"state", "archive"} {
			c.loseParts(v, part)
			wantAll("without " + part)
		}
	})
}

func TestAFileHasTheFarewellOfAFolderThatIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	v := c.stoppedWithCalls()[0]
	old := c.t.TempDir()
	c.replaceFolder(filepath.Join(old, "state"), filepath.Join(v.Dir, "state"))
	c.empty(v)
	c.wantCount("with only a farewell", validator.Recovery{Folders: []string{old}, Files: c.handIn(v)})
}

func TestThreeSurvivorsKeepBlocksWhoseCertificatesAreLost(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up := c.seats[:seven.Quorum]
		c.start(up...)
		c.add(0)
		c.checkpointed(up...)
		c.addAfterTheLastCheckpoint(up)
		c.forgetCertificates(up...)
		c.loseFarewells(up...)
		c.empty(c.seats[3:]...)
		request := validator.Recovery{Files: c.handIn(up[:3]...), Cut: c.byCut()}
		c.wantCut(1, validator.Awaiting, request, up[:3]...)
		c.wantCut(0, validator.Entering, request, up[3])
		c.wantCut(0, validator.Entering, request, up[4], up[0], up[1], up[2])
		if count := c.countOf(up[4]); count != c.count {
			c.t.Errorf("the count is %d, not %d", count, c.count)
		}
		c.start(up...)
		c.ready(up...)
	})
}

func TestACutIsEnteredAfterAnyInterruption(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.noteEpochs()
	up := c.stoppedWithCalls()
	v, others := up[0], up[1:4]
	c.empty(up[1:]...)
	c.loseFarewells(up...)
	own := validator.Recovery{Cut: c.byCut()}
	shared := validator.Recovery{Cut: own.Cut, Folders: []string{v.Dir}}
	c.wantCut(1, validator.Awaiting, shared, others...)

	// The first obstacle stops it between two parts, and the second before its notes beside the key.
	for _, obstacle := range []string{filepath.Join(v.Dir, "state", "replaced"), v.EpochFile + "/file"} {
		c.must(errors.Join(os.MkdirAll(filepath.Dir(obstacle), 0o700), os.WriteFile(obstacle, nil, 0o600)))
		c.wantRefused("filling", own, v)
		if err := validator.Run(t.Context(), v.Config); err == nil || !strings.Contains(err.Error(), "interrupted") {
			t.Fatalf("the validator was started, and got %v", err)
		}
		c.must(errors.Join(os.Remove(obstacle), os.RemoveAll(v.EpochFile)))
	}
	c.wantCut(0, validator.Entering, own, v)
	c.wantCut(0, validator.Intact, own, v)
	c.wantCut(0, validator.Entering, shared, up[1:]...)
	c.start(up...)
	c.ready(up...)
}

func TestOldFilesDraftNoWholeCutAndAStrayObjectBarsNone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	shipped := c.ship(up[4])
	c.start(up...)
	c.add(0)
	c.checkpointed(up...)
	c.stopTogether(up...)
	request := validator.Recovery{Files: c.handIn(up[:4]...), Cut: c.byCut(), Storages: []*storage.Storage{up[4].Backup}}
	c.empty(up...)
	c.loseFarewells(up...)
	shelves, _ := filepath.Glob(filepath.Join(shipped, "main", "*", "*"))
	c.must(os.MkdirAll(filepath.Join(shelves[0], "log"), 0o700))
	c.must(os.WriteFile(filepath.Join(shelves[0], "log", "000007-000000090000-000000090001"), nil, 0o600))
	request.AcceptDamage = true
	c.wantCut(3, validator.Awaiting, request, up[4])
	c.wantCut(0, validator.Entering, request, up...)
}

func TestAFolderInUseIsNoDamageAndOneThatWasRolledBackVouchesForNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.start(up...)
	c.add(0)
	c.checkpointed(up...)
	c.stopTogether(up[1:]...)
	c.wantRefused("in use", validator.Recovery{Folders: []string{up[0].Dir}, AcceptDamage: true}, up[1])
	c.stop(up[0])
	for _, v := range up {
		c.must(os.WriteFile(filepath.Join(v.Dir, "rolled-back"), nil, 0o600))
	}
	c.wantFate(validator.Forgetful, validator.Recovery{}, up...)
	c.wantCut(0, validator.Entering, validator.Recovery{Cut: c.byCut()}, up...)
}
