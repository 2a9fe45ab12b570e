package validator_test

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

type histories []validator.History

// on returns the name of the one history that has a holder with some words in its name.
func (all histories) on(c *cluster, words string) string {
	c.t.Helper()
	all = slices.DeleteFunc(slices.Clone(all), func(h validator.History) bool {
		return !strings.Contains(strings.Join(h.Holders, "\n"), words)
	})
	if len(all) != 1 {
		c.t.Fatalf("%q lies on the histories %+v", words, all)
	}
	return all[0].Name
}

// wantHistories wants a recovery to list two, to blame no source, and to change nothing, with a cut or without.
func (c *cluster) wantHistories(request validator.Recovery, validators ...*seated) histories {
	c.t.Helper()
	var found validator.Findings
	var err error
	before := c.filesOf(validators[0].Dir)
	for _, request.Cut = range []*validator.CutRequest{nil, c.byCut()} {
		request.AcceptDamage = request.Cut != nil
		found, err = c.recover(request, validators...)
		if !errors.Is(err, validator.ErrTwoHistories) || len(found.Histories) != 2 || len(found.Faults) > 0 {
			c.t.Fatalf("want two histories, and found %+v: %v", found, err)
		}
	}
	if !maps.Equal(before, c.filesOf(validators[0].Dir)) {
		c.t.Fatal("the folder has changed")
	}
	return found.Histories
}

// wantKept wants a cut of a named history to have a count.
func (c *cluster) wantKept(name string, count int64, request validator.Recovery, up []*seated) {
	c.t.Helper()
	c.watchdog.Reset(patience)
	request.Keep, request.Cut = name, c.byCut()
	c.wantCut(0, validator.Entering, request, up[:4]...)
	if c.count = c.countOf(up[1]); c.count != count {
		c.t.Fatalf("history %s has the count %d, not %d", name, c.count, count)
	}
	request.Keep = "" // The signers have chosen.
	c.wantCut(0, validator.Entering, request, up[len(up)-1], up[0])
}

func TestOnlyTheOperatorsChooseBetweenABackupsHistoryAndTheFolders(t *testing.T) {
	for name, calls := range map[string][2]int{"the backup's is longer": {12, 1}, "the folders' is longer": {1, 12}} {
		t.Run(name, func(t *testing.T) {
			eachEngine(t, func(c *cluster) {
				up, putBack := c.withImages()
				shipper, backup, before := up[0], up[0].Backup, c.count
				c.runCalls(up, calls[0])
				shipped := c.count
				putBack()
				shipper.Backup, c.count = nil, before
				c.changeClient()
				c.runCalls(up, calls[1])
				held, undo := c.count, c.takeImages(up...)

				request := validator.Recovery{Storages: []*storage.Storage{backup}}
				found := c.wantHistories(request, up...)
				for words, count := range map[string]int64{"shipped": shipped, "the folder of": held} {
					undo()
					named := request
					named.Keep = found.on(c, words)
					c.wantFate(validator.Forgetful, named, up...) // Only a cut voids the other history's answers.
					c.wantKept(named.Keep, count, request, up)
					again := c.wantFate(validator.Intact, request, up...) // That cut has given the other up.
					if len(again.Faults) > 0 || again.HistoryFrom != 1 {
						c.t.Errorf("after keeping %q, it finds %+v", words, again)
					}
				}
			})
		})
	}
}

func TestALaterEpochDoesNotDecideBetweenHistories(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, putBack := c.withImages()
	shipper, backup, before := up[0], up[0].Backup, c.count
	c.start(up...)
	c.rotate(6)
	c.awaitCheckpoint(shipper)
	c.stopTogether(append(slices.Clone(up), c.seats[6])...)
	putBack()
	shipper.Backup, c.count = nil, before
	c.changeClient()
	c.runCalls(up, 2)

	request := validator.Recovery{Storages: []*storage.Storage{backup}}
	c.wantKept(c.wantHistories(request, up...).on(c, "the folder of"), c.count, request, up)
	c.start(up...)
	c.ready(up...)
}

func TestFoldersAndReceiptsAreComparedToo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, putBack := c.withImages()
	up[0].Backup = nil
	before := c.count
	c.start(up...)
	outcome, err := c.client.Do(c.ctx, addition)
	c.must(err)
	c.stopTogether(up...)
	first := c.handIn(up[1])
	putBack()
	c.count = before
	c.changeClient()
	c.runCalls(up, 8)

	c.wantHistories(validator.Recovery{Files: first}, up...)
	shown := validator.Evidence{Holder: "a receipt", Certificate: outcome.Statement.Receipt().Certificate}
	request := validator.Recovery{Evidence: []validator.Evidence{shown}}
	found := c.wantHistories(request, up...)
	if name := found.on(c, "a receipt"); name != "" {
		t.Errorf("a receipt's history, which has no state, is offered as %s", name)
	}
	request.Keep = "1-00000000"
	c.wantRefused("none of these sources", request, up[0])

	forged := validator.Evidence{Holder: "a forgery", Certificate: &wire.Certificate{
		Header: shown.Certificate.Header, Signers: shown.Certificate.Signers, Signature: make([]byte, len(shown.Certificate.Signature)),
	}}
	c.wantFate(validator.Intact, validator.Recovery{Evidence: []validator.Evidence{forged}}, up...)
	c.wantKept(found.on(c, "the folder of"), c.count, request, up)
}

func TestAReceiptBeyondTheFoldersShowsASecondHistoryByItsTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, putBack := c.withImages()
	up[0].Backup = nil
	before := c.count
	c.start(up...)
	for range 60 {
		c.add(0)
	}
	outcome, err := c.client.Do(c.ctx, addition)
	c.must(err)
	c.stopTogether(up...)
	putBack()
	shown := outcome.Statement.Receipt().Certificate
	request := validator.Recovery{Evidence: []validator.Evidence{{Holder: "a receipt", Certificate: shown}}}
	if found := c.wantFate(validator.Forgetful, request, up...); len(found.Missing) == 0 {
		t.Errorf("folders that have only lost blocks give %+v", found)
	}

	c.count = before
	c.changeClient()
	c.runCalls(up, 1)
	found := c.wantHistories(request, up...)
	header, err := anchor.Decode(shown.Header)
	if c.must(err); header.Height <= found[0].Height {
		t.Fatalf("the receipt is of block %d, and the folders reach %d", header.Height, found[0].Height)
	}
	c.wantKept(found.on(c, "the folder of"), c.count, request, up)
}

func TestARivalsBackupReplacesNoSoundFolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, putBack := c.withImages()
	shipper, backup := up[0], up[0].Backup
	cutAndRun := func() *wire.Certificate {
		request := validator.Recovery{Cut: c.byCut()}
		file := c.wantFate(validator.Entering, request, up...).Draft.File
		c.start(up...)
		c.ready(up...)
		c.awaitCheckpoint(shipper)
		c.stopTogether(up...)
		c.watchdog.Reset(patience)
		return cut.Certificate(file)
	}
	cutAndRun()
	cutAndRun()
	putBack()
	shipper.Backup = nil
	own := cutAndRun()

	request := validator.Recovery{Storages: []*storage.Storage{backup}}
	request.Keep = c.wantHistories(request, up...).on(c, "the folder of")
	c.wantFate(validator.Intact, request, up...)
	request.Cut = c.byCut()
	draft := c.wantFate(validator.Entering, request, up...).Draft
	if len(draft.File.Handovers) != 2 || !slices.Equal(draft.File.Handovers[0].Header, own.Header) {
		t.Errorf("the next cut follows %v", draft.File.Handovers)
	}
}

// The same keys have ordered them, in an epoch of the same number, and no certificate is at hand to show their headers.
func TestBlocksThatWereOrderedAfterARivalCutCountForNothing(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up, putBack := c.withImages()
		up[0].Backup = nil
		votes, rivals := filepath.Join(up[1].Dir, "order"), c.t.TempDir()
		c.wantFate(validator.Entering, validator.Recovery{Cut: c.byCut()}, up...)
		up[1].LogBytes = 0
		c.start(up...)
		c.ready(up...)
		c.awaitBlocks(up[1], 1)
		c.stopTogether(up...)
		c.replaceFolder(rivals, votes)

		putBack()
		own := c.wantFate(validator.Entering, validator.Recovery{Cut: c.byCut()}, up...).Draft.Height
		c.replaceFolder(votes, rivals)
		request := c.dryRun(validator.Recovery{Files: c.handIn(up[1]), Cut: c.byCut(), AcceptDamage: true})
		if kept := c.wantFate(validator.Awaiting, request, up[0]).Height; kept != own {
			c.t.Errorf("after the cut at block %d, it keeps block %d", own, kept)
		}
	})
}

func TestEmptyBlocksMakeNoSecondHistory(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up, putBack := c.withImages()
		shipper, backup := up[0], up[0].Backup
		c.runCalls(up, 3)
		putBack()
		shipper.Backup = nil
		c.changeClient()
		c.start(up...)
		c.awaitBlocks(up[1], 1)
		c.ready(up...)
		c.stopTogether(up...)
		c.loseFarewells(up...)

		request := validator.Recovery{Storages: []*storage.Storage{backup}}
		if found := c.wantFate(validator.Forgetful, request, up...); len(found.LeftOut) == 0 {
			c.t.Errorf("the folders have no blocks of their own: %+v", found)
		}
		c.wantKept("", c.count, request, up)
	})
}
