package validator_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

func (c *cluster) wantCut(missing int, want validator.Fate, request validator.Recovery, validators ...*seated) {
	c.t.Helper()
	if draft := c.wantFate(want, request, validators...).Draft; draft.Cut.GetWhole() || draft.Missing() != missing {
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
		c.wantCut(2, validator.Awaiting, request, c.seats[:2]...)
		further := request
		further.Folders = []string{survivor}
		c.wantRefused("draft another", further, c.seats[2])
		c.wantCut(1, validator.Awaiting, request, c.seats[2])
		c.wantCut(0, validator.Entering, request, c.seats[3])
		c.wantCut(0, validator.Entering, further, slices.Concat(c.seats[:3], c.seats[6:])...)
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

// anticipateMore has one of some stopped validators sign the third of three blocks that none knows to be final, and returns its
// height. Its log shows the votes of so many seats for that block alone. It returns zero for the engine that never does so.
func (c *cluster) anticipateMore(validators []*seated, votes int) (height uint64) {
	if validators[0].Ledger.Engine != "simplex" {
		return 0
	}
	last, furthest := c.lastFinal(validators)
	last = c.notarizeAfter(last, last.Slot+1, 0, furthest, true)
	last = c.notarizeAfter(last, last.Slot+1, 0, furthest, false)
	return c.notarizeAfter(last, last.Slot+1, votes, furthest, true).Height
}

// anticipateOneMore has one of some stopped validators sign a block that none knows to be final, and returns its height.
// Its log shows the votes of so many seats for that block. It returns zero for the engine that never does so.
func (c *cluster) anticipateOneMore(validators []*seated, votes int) (height uint64) {
	if validators[0].Ledger.Engine != "simplex" {
		return 0
	}
	last, furthest := c.lastFinal(validators)
	c.notarizeAfter(last, last.Slot+1, votes, furthest, true)
	return last.Height + 1
}

func (c *cluster) lastFinal(validators []*seated) (last *simplexpb.Statement, furthest *seated) {
	for _, v := range validators {
		c.changeLog(v, func(log *blocklog.Log) {
			if final := log.Latest(0).Statement; final.Height > last.GetHeight() {
				last, furthest = final, v
			}
		})
	}
	return last, furthest
}

// notarizeAfter gives a stopped validator an empty block with so many votes, and may have it sign that.
func (c *cluster) notarizeAfter(
	last *simplexpb.Statement, slot uint64, votes int, holder *seated, signs bool,
) *simplexpb.Statement {
	block := &simplexpb.Block{Slot: slot, Height: last.Height + 1, Parent: last.Hash}
	numbers, err := binary.Append(nil, binary.BigEndian, []uint64{limits.OrderVersion, 0, block.Slot, block.Height})
	c.must(err)
	hash := identity.Hash("simplex block", numbers, block.Parent, nil)
	proof := &simplexpb.Certificate{Signers: 1<<votes - 1, Statement: &simplexpb.Statement{
		Kind: simplexpb.Kind_KIND_NOTARIZE, Slot: block.Slot, Height: block.Height, Hash: hash[:],
	}}
	for _, v := range c.seats[:votes] {
		vote, err := identity.Sign(v.Keys.Node, replica.Digest(v.Genesis.ID, "main", proof.Statement))
		c.must(err)
		proof.Signatures = append(proof.Signatures, vote.Signature...)
	}
	c.changeLog(holder, func(log *blocklog.Log) {
		log.Add(hash, block)
		log.SetPledge(&simplexpb.Pledge{Voted: block.Slot + 1, Notarization: proof})
		if signs {
			log.AddSigned([]order.Signed{{Height: block.Height, Digest: hash[:], Anticipated: hash[:]}})
		}
	})
	return proof.Statement
}

func (c *cluster) changeLog(v *seated, change func(*blocklog.Log)) {
	log, err := blocklog.Open(blocklog.Config{FS: vfs.Default, Dir: filepath.Join(v.Dir, "order"), FileBytes: 1 << 20})
	c.must(err)
	change(log)
	c.must(log.Close())
}

// threeSurvive returns the quorum that ran a ledger, of which only the first three still have their folders.
func threeSurvive(t *testing.T) (*cluster, []*seated) {
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.start(up...)
	c.add(0)
	c.checkpointed(up...)
	c.stopTogether(up...)
	c.loseFarewells(up...)
	c.empty(c.seats[3:]...)
	return c, up
}

func TestThreeSurvivorsKeepNoSignedBlockThatLacksAQuorum(t *testing.T) {
	t.Parallel()
	c, up := threeSurvive(t)
	signed := c.anticipateOneMore(up[:3], seven.Quorum-1)
	request := validator.Recovery{Files: c.handIn(up[:3]...), Cut: c.byCut(), DryRun: true, Scratch: t.TempDir()}
	if kept := c.wantFate(validator.Awaiting, request, up[4]).Height; kept != signed-1 {
		t.Errorf("the cut keeps block %d, and not %d", kept, signed-1)
	}
}

func TestThreeSurvivorsKeepABlockThatWasSignedBeforeItWasFinal(t *testing.T) {
	t.Parallel()
	c, up := threeSurvive(t)
	signed := c.anticipateOneMore(up[:3], seven.Quorum)
	request := validator.Recovery{Files: c.handIn(up[:3]...), Cut: c.byCut()}
	for absent := range 3 {
		two := validator.Recovery{Files: slices.Delete(slices.Clone(request.Files), absent, absent+1), Cut: c.byCut()}
		two.DryRun, two.Scratch = true, t.TempDir()
		if kept := c.wantFate(validator.Awaiting, two, up[4]).Height; kept >= signed {
			t.Error("two survivors have kept block", kept)
		}
	}
	c.wantCut(1, validator.Awaiting, request, up[:3]...)
	if kept := c.wantFate(validator.Entering, request, up[3]).Height; kept != signed {
		t.Fatalf("the cut keeps block %d, and not %d", kept, signed)
	}
	c.wantCut(0, validator.Entering, request, up[4], up[0], up[1], up[2])
	c.start(up...)
	c.ready(up...)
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
		signed := c.anticipateMore(survivors, seven.Quorum)
		terms := &validator.CutRequest{File: filepath.Join(c.t.TempDir(), "main.cut"), Seats: map[int]*wire.Validator{}}
		for seat := 4; seat < 7; seat++ {
			newcomer := c.newValidator(fmt.Sprint("newcomer", seat))
			newcomer.Genesis, newcomer.Ledger = c.seats[0].Genesis, c.seats[0].Ledger
			c.seats[seat], terms.Seats[seat] = newcomer, newcomer.public
		}
		c.wantCut(0, validator.Entering, validator.Recovery{Cut: terms}, survivors...)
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
