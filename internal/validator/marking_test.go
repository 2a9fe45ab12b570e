package validator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mark"
)

// waitsAndNames waits until each of some validators has a warning with some words. None may sign meanwhile.
func (c *cluster) waitsAndNames(words string, validators ...*seated) {
	c.t.Helper()
	for _, v := range validators {
		c.until(v.Name+" names "+words, func() bool {
			health := v.health()
			if health.Signing && health.Ready {
				c.t.Fatalf("%s signs, at block %d", v.Name, health.Height)
			}
			return slices.ContainsFunc(health.Warnings, func(w string) bool { return strings.Contains(w, words) })
		})
	}
}

// hastened gives the seats clocks that jump, and returns a function that makes calls, each of which brings a checkpoint on.
func (c *cluster) hastened() func(calls, padding int) {
	var lead atomic.Int64
	for _, v := range c.seats {
		v.Clock = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	}
	return func(calls, padding int) {
		for range calls {
			lead.Add(int64(limits.CheckpointEveryMs * time.Millisecond))
			c.add(padding)
		}
	}
}

// runOnce starts every seat, and stops them once each has a checkpoint.
func (c *cluster) runOnce() {
	c.watchdog.Reset(patience)
	c.start(c.seats...)
	c.add(0)
	c.ready(c.seats...)
	c.checkpointed(c.seats...)
	c.stop(c.seats...)
	c.watchdog.Reset(patience)
}

func TestAValidatorRunsOnlyWithAMarkThatItCanKeep(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	refused := func(v *seated, words string) {
		t.Helper()
		c.start(v)
		for _, err := range []error{v.wait(), validator.CheckData(v.Config)} {
			if !strings.Contains(fmt.Sprint(err), words) {
				t.Fatalf("got %v, want a refusal with %q", err, words)
			}
		}
	}
	c.runOnce()
	c.start(c.seats...)
	c.ready(c.seats...)
	c.stop(c.seats[1])
	c.must(mark.Unused(c.seats[1].MarkFile, nil))
	refused(c.seats[1], "from before the key was used")

	keys := filepath.Dir(c.seats[0].MarkFile)
	c.must(os.Rename(keys, filepath.Join(t.TempDir(), "unmounted")))
	if err := c.seats[0].wait(); !strings.Contains(fmt.Sprint(err), "writing its mark") {
		t.Fatal("without its mark, it ended with", err)
	}
	refused(c.seats[0], "set `notes`")
}

func TestALedgerThatHasLostItsMarksGoesOnByItsOperatorsWord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.runOnce()
	for _, v := range c.seats {
		c.must(os.Remove(v.MarkFile))
	}
	c.empty(c.seats[6])
	c.start(c.seats...)
	c.waitsAndNames("set `notes`", c.seats[:6]...)
	c.waitsAndNames("validator mark-latest", c.seats[:6]...)
	time.Sleep(strandedAfter / 2) // They have waited nearly that long already.
	if count, err := c.exportedCount(0); err == nil {
		t.Errorf("a folder that may be old exports the count %d", count)
	}
	c.stop(c.seats...)

	if _, err := validator.MarkLatest(c.seats[6].Config); err == nil {
		t.Error("an emptied folder is taken for the latest")
	}
	for _, v := range c.seats[:4] {
		_, err := validator.MarkLatest(v.Config)
		c.must(err)
	}
	c.start(c.seats...)
	c.add(0)
	c.ready(c.seats...)
}

func TestCopiesFromBeforeFoldersHadStampsBeginNoSecondHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.runOnce()
	images := t.TempDir()
	firstTry, err := os.ReadFile(c.seats[0].MarkFile)
	c.must(err)
	for _, v := range c.seats {
		c.must(os.Remove(v.MarkFile))
		c.must(os.Remove(filepath.Join(v.Dir, "order", mark.Stamp)))
		c.replaceFolder(filepath.Join(images, v.Name), v.Dir)
	}
	c.must(os.WriteFile(c.seats[0].MarkFile, firstTry, 0o600)) // One has tried the upgrade before, and has gone back.
	c.must(os.Chtimes(c.seats[0].MarkFile, time.Time{}, time.Now().Add(-time.Hour)))
	pass := c.hastened()
	c.start(c.seats...) // The whole ledger is upgraded at once, and needs no operator.
	c.ready(c.seats...)
	c.stop(c.seats[:2]...) // Every block now needs the others, and none executes three checkpoints beyond its disk's.
	pass(6, 0)
	c.stop(c.seats[2:]...)
	c.watchdog.Reset(patience)

	for _, v := range c.seats[:5] {
		c.must(os.RemoveAll(v.MarkFile))
		c.replaceFolder(v.Dir, filepath.Join(images, v.Name))
	}
	for _, up := range [][]*seated{c.seats[:5], c.seats} {
		c.start(up...)
		c.waitsAndNames("signs nothing", c.seats[:5]...)
		c.stop(up...)
	}
}

func TestEmptiedValidatorsAndLaggardsDoNotWaitForEachOtherInSilence(t *testing.T) {
	t.Parallel()
	for laggards := 1; laggards <= 2; laggards++ {
		t.Run(fmt.Sprint(laggards), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, "comet") // Simplex drops only whole files.
			pass := c.hastened()
			c.start(c.seats...)
			c.ready(c.seats...)
			pass(2, 0)
			c.checkpointed(c.seats...)
			c.stop(c.seats[:laggards]...)
			c.stop(c.seats[laggards+seven.Quorum:]...) // Every block now needs the others, so none of them becomes a laggard too.
			pass(16, 60<<10)
			c.watchdog.Reset(patience)
			c.stop(c.seats[4:]...)
			c.empty(c.seats[4:]...)
			c.start(slices.Concat(c.seats[:laggards], c.seats[4:])...)
			// A seat that has needed a snapshot on a crowded machine may have kept the others from pruning.
			told := rate.Sometimes{Interval: patience / 4}
			c.until("the ledger goes on, or asks for recover", func() bool {
				told.Do(func() {
					for _, v := range c.seats {
						t.Logf("%+v", v.health())
					}
				})
				health := c.seats[6].health()
				return health.Ready || laggards == 2 && strings.Contains(fmt.Sprint(health.Warnings), "it needs a snapshot")
			})
			if laggards == 1 {
				c.add(0)
			}
		})
	}
}

func TestAValidatorThatThrowsADamagedLogAwayIsStale(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "comet")
	c.runOnce()
	manifests, _ := filepath.Glob(filepath.Join(c.seats[0].Dir, "order", "MANIFEST-*"))
	for _, manifest := range manifests {
		c.must(os.WriteFile(manifest, []byte(strings.Repeat("damage", 1<<13)), 0o600))
	}
	c.start(c.seats[0])
	c.standStill(c.seats[0])
	c.start(c.seats[1:]...)
	c.ready(c.seats...)
}

func TestASeatThatWasEmptiedLeavesAFarewellIfItIsStoppedAsSoonAsItIsReady(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.runOnce()
	c.start(c.seats[1:]...)
	v := c.seats[0]
	for range 4 {
		c.watchdog.Reset(patience)
		c.empty(v)
		c.start(v)
		c.until("it is ready", func() bool { return v.health().Ready })
		c.stop(v)
		if left, _ := filepath.Glob(strings.TrimSuffix(v.MarkFile, ".mark") + ".farewell/*"); len(left) == 0 {
			t.Fatal("it was ready while its folder was stale")
		}
	}
}

func TestALeaverWhoseFolderWasEmptiedErasesItsKeys(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.start(c.seats...)
	leaver := c.approve(6)
	c.seats[6], leaver.EpochFile = leaver, filepath.Join(t.TempDir(), "epoch")
	c.start(leaver)
	c.until("it has noted its epoch", func() bool { _, err := os.Stat(leaver.EpochFile); return err == nil })
	c.stop(leaver)
	c.empty(leaver)
	c.watchdog.Reset(patience)
	c.rotate(6)
	c.start(leaver)
	c.until("it has erased its keys", leaver.erased.Load)
}

func TestALaterValidatorWhoseMarkWasMadeWithOtherKeysKnowsThatItMayHaveVoted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.start(c.seats...)
	c.stop(c.rotate(6))
	joiner := c.seats[6]
	c.stop(joiner)
	c.empty(joiner)
	c.must(os.Remove(joiner.MarkFile))
	_, newer := certifytest.Validator("made by init")
	joiner.Keys.BLS = newer.BLS
	c.must(mark.Unused(joiner.MarkFile, mark.Pair(joiner.public.NodeKey, newer.BLS.Public().([]byte))))
	c.start(joiner)
	c.ready(joiner)
	if written, err := os.ReadFile(joiner.MarkFile); err != nil || !strings.Contains(string(written), "anybody") {
		t.Fatalf("it has taken its key for an unused one, with the mark %q: %v", strings.Fields(string(written)), err)
	}
	c.until("its folder is sound again", func() bool { c.add(0); return joiner.health().Signing })
}

func TestFoundersWhoseMarksWereMadeWithOtherKeysBeginNoLedger(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	for _, v := range c.seats {
		c.must(mark.Unused(v.MarkFile, mark.Pair(v.public.NodeKey, []byte("a newer BLS key"))))
	}
	c.start(c.seats...)
	c.waitsAndNames("calltree recover", c.seats...)
}
