package validator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

func (c *cluster) wantCut(whole bool, missing int, want validator.Fate, request validator.Recovery, validators ...*seated) {
	c.t.Helper()
	if draft := c.wantFate(want, request, validators...).Draft; draft.Cut.GetWhole() != whole || draft.Missing() != missing {
		c.t.Fatalf("the cut is %v, and lacks %d signatures", draft.Cut, draft.Missing())
	}
}

func (c *cluster) wantRefused(why string, request validator.Recovery, v *seated) {
	c.t.Helper()
	if _, err := c.recover(request, v); err == nil || !strings.Contains(err.Error(), why) {
		c.t.Fatalf("want %q, and got %v", why, err)
	}
}

// countOf returns the counter as a validator's own state has it.
func (c *cluster) countOf(v *seated) (count int64) {
	_, backup := c.backUp(v)
	_, err := validator.Verify(v.Config, strings.NewReader(string(backup)), validator.Trial{
		Scratch: c.t.TempDir(),
		Export: func(key string, value []byte) bool {
			if key == "counter/count/main" {
				_, _ = fmt.Sscan(string(value), &count)
			}
			return true
		},
	})
	c.must(err)
	return count
}

func (c *cluster) noteEpochs() {
	for _, v := range c.seats {
		v.EpochFile = filepath.Join(c.t.TempDir(), "epoch")
	}
}

func TestABackupThatMayLackBlocksStartsOnlyByACut(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		c.noteEpochs()
		shipper := c.seats[6]
		c.ship(shipper)
		file := filepath.Join(c.t.TempDir(), "main.cut")
		request := validator.Recovery{Storages: []*storage.Storage{shipper.Backup}, Cut: &validator.CutRequest{File: file}}
		c.start(c.seats...)
		c.add(0)
		c.awaitCheckpoint(shipper)
		c.stop(shipper)
		kept := c.count
		c.add(0)
		c.stopTogether(c.seats[:6]...)
		survivor := c.t.TempDir()
		c.replaceFolder(survivor, c.seats[0].Dir)
		c.empty(c.seats...)
		for _, v := range c.seats {
			c.must(os.RemoveAll(strings.TrimSuffix(v.MarkFile, ".mark") + ".farewell"))
		}

		c.wantFate(validator.Forgetful, validator.Recovery{Storages: request.Storages}, c.seats...)
		c.wantCut(false, 2, validator.Awaiting, request, c.seats[:2]...)
		further := request
		further.Folders = []string{survivor}
		c.wantRefused("draft another", further, c.seats[2])
		c.wantCut(false, 1, validator.Awaiting, request, c.seats[2])
		c.wantCut(false, 0, validator.Entering, request, c.seats[3])
		c.wantCut(false, 0, validator.Entering, further, slices.Concat(c.seats[:3], c.seats[6:])...)
		if count := c.countOf(shipper); count != kept {
			c.t.Errorf("the count is %d, not %d", count, kept)
		}

		c.start(c.seats...)
		c.ready(c.seats...)
		c.awaitCheckpoint(shipper)
		c.stopTogether(c.seats...)
		c.empty(c.seats...)
		c.wantRefused("later epoch", request, c.seats[0])
		request.Cut = nil
		if found := c.wantFate(validator.Restored, request, c.seats...); found.HistoryFrom != 1 {
			c.t.Errorf("after the cut, the backup holds %+v", found)
		}
		c.start(c.seats...)
		c.ready(c.seats...)
	})
}

// anticipateMore has one of some stopped validators sign three blocks that none knows to be final, and returns the last height.
// It returns zero for the engine that never does so.
func (c *cluster) anticipateMore(validators []*seated) (height uint64) {
	if validators[0].Ledger.Engine != "simplex" {
		return 0
	}
	for i, v := range slices.Backward(validators) {
		log, err := blocklog.Open(blocklog.Config{FS: vfs.Default, Dir: filepath.Join(v.Dir, "order"), FileBytes: 1 << 20})
		c.must(err)
		height = max(height, log.Top())
		for n := byte(1); i == 0 && n <= 3; n++ {
			hash := blocklog.Hash{n}
			height++
			log.Add(hash, &simplexpb.Block{Height: height})
			log.AddSigned([]order.Signed{{Height: height, Digest: hash[:], Anticipated: hash[:]}})
		}
		c.must(log.Close())
	}
	return height
}

func TestFourSurvivorsSeatThreeNewcomersAndLoseNothing(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		survivors := c.seats[:4]
		c.start(c.seats...)
		c.add(0)
		c.checkpointed(c.seats...)
		c.addAfterTheLastCheckpoint(c.seats)
		c.forgetCertificates(survivors...)
		for _, v := range survivors {
			c.must(os.RemoveAll(strings.TrimSuffix(v.MarkFile, ".mark") + ".farewell"))
		}
		signed := c.anticipateMore(survivors)
		terms := &validator.CutRequest{File: filepath.Join(c.t.TempDir(), "main.cut"), Seats: map[int]*wire.Validator{}}
		for seat := 4; seat < 7; seat++ {
			newcomer := c.newValidator(fmt.Sprint("newcomer", seat))
			newcomer.Genesis, newcomer.Ledger = c.seats[0].Genesis, c.seats[0].Ledger
			c.seats[seat], terms.Seats[seat] = newcomer, newcomer.public
		}
		c.wantCut(true, 0, validator.Entering, validator.Recovery{Cut: terms}, survivors...)
		file, err := cut.Read(terms.File)
		c.must(err)
		header := cut.Of(file)
		if count := c.countOf(survivors[0]); count != c.count || len(header.Cut.Uncertified) == 0 || header.Height <= signed {
			c.t.Errorf("the count is %d, not %d, after the cut %v", count, c.count, header)
		}
		c.start(c.seats...)
		c.ready(c.seats...)
	})
}
