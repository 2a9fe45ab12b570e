package validator_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// keepsSkippedBlock has the first of three survivors show a block that it has signed, and that was then passed over. The second
// may have seen the block that took its place, and a member may have its certificate.
func keepsSkippedBlock(t *testing.T, seen, certified bool) bool {
	c, up, last := threeLevel(t)
	if c.notarizeAfter(last, last.Slot+100, seven.Quorum, up[0], true); seen {
		c.notarizeAfter(last, last.Slot+101, seven.Quorum, up[1], false)
	}
	request := validator.Recovery{Files: c.handIn(up[:3]...), Cut: c.byCut()}
	if certified {
		request.Evidence = []validator.Evidence{{Holder: "a receipt", Certificate: c.certifyAfter(last.Height)}}
	}
	return c.wantFate(validator.Awaiting, request, up[4]).Height > last.Height
}

// certifyAfter returns a certificate of the founders for some block after a height.
func (c *cluster) certifyAfter(height uint64) *wire.Certificate {
	hash, first := make([]byte, sha256.Size), c.seats[0]
	header, err := proto.Marshal(&wire.Header{
		Version: limits.Version, Consortium: first.Genesis.ID, Ledger: "main", Height: height + 1, LeafRoot: hash, StateDigest: hash,
		TimeMs: time.Now().UnixMilli(),
	})
	c.must(err)
	certificate := &wire.Certificate{Header: header, Signers: 1<<seven.Quorum - 1}
	for _, v := range c.seats[:seven.Quorum] {
		share, err := identity.Sign(v.Keys.Node, certify.HeaderDigest(header))
		c.must(err)
		certificate.Signature = append(certificate.Signature, share.Signature...)
	}
	return certificate
}

func TestAReceiptStopsALiarFromPassingOffASkippedBlock(t *testing.T) {
	t.Parallel()
	if keepsSkippedBlock(t, false, true) {
		t.Error("the cut keeps another block than a receipt has")
	}
}

func TestNoSurvivorIsBelievedAgainstALaterNotarization(t *testing.T) {
	t.Parallel()
	if keepsSkippedBlock(t, true, false) {
		t.Error("the cut keeps a block that another survivor proves to have been passed over")
	}
}

// surviveWithoutArchives leaves three seats with an old state, no history, and a log of more blocks than a cut can list.
// It returns a backup that has the history before those blocks, and what a dry run finds without that.
func (c *cluster) surviveWithoutArchives() (withHistory []string, kept validator.Findings) {
	const mostListed = 1365
	up, states := c.stoppedWithCalls(), c.t.TempDir()
	from, _ := c.lastFinal(up)
	withHistory = c.handIn(up[4])
	for _, v := range up {
		c.replaceFolder(filepath.Join(states, v.Name), filepath.Join(v.Dir, "state"))
		v.LogBytes = 0
	}
	c.start(up...)
	for up[0].health().Height < from.Height+mostListed+50 {
		c.watchdog.Reset(patience)
		c.add(0)
	}
	c.stopTogether(up...)
	c.loseFarewells(up...)
	c.empty(c.seats[3:]...)
	for _, v := range up[:3] {
		c.replaceFolder(filepath.Join(v.Dir, "state"), filepath.Join(states, v.Name))
		c.must(os.RemoveAll(filepath.Join(v.Dir, "archive")))
	}
	alone := validator.Recovery{Files: c.handIn(up[:3]...), Cut: c.byCut(), DryRun: true, Scratch: c.t.TempDir()}
	kept = c.wantFate(validator.Awaiting, alone, up[3])
	if len(kept.Missing) > 0 || kept.Height <= from.Height+mostListed || kept.HistoryFrom != kept.Began+1 ||
		kept.Draft.Cut.GetWhole() {
		c.t.Errorf("without the earlier history, it has found %+v", kept)
	}
	return withHistory, kept
}

// cutByFive has the three survivors and two emptied seats enter a cut that admits a loss.
func (c *cluster) cutByFive(request validator.Recovery) validator.Findings {
	up := c.seats[:seven.Quorum]
	c.watchdog.Reset(patience)
	c.wantCut(1, validator.Awaiting, request, up[:3]...)
	c.watchdog.Reset(patience)
	c.wantCut(0, validator.Entering, request, up[3])
	found := c.wantFate(validator.Entering, request, up[4], up[0], up[1], up[2])
	c.wantCount("after the cut", validator.Recovery{Folders: []string{up[4].Dir}})
	c.watchdog.Reset(patience)
	return found
}

func TestSurvivorsWithoutArchivesCutAloneAndNameTheMissingHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	_, kept := c.surviveWithoutArchives()
	found := c.cutByFive(validator.Recovery{Files: c.handIn(c.seats[:3]...), Cut: c.byCut()})
	if found.HistoryFrom != kept.Began+1 || found.Height != kept.Height {
		t.Errorf("it has the history from block %d of %d", found.HistoryFrom, found.Height)
	}
	c.start(c.seats...)
	c.ready(c.seats...)
	c.until("an emptied seat has copied that history", func() bool {
		return c.seats[6].warns(fmt.Sprint("history below block ", found.HistoryFrom, " is missing"))
	})
}

func TestSurvivorsWithoutArchivesKeepMoreBlocksThanACutCanList(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	withHistory, kept := c.surviveWithoutArchives()
	request := validator.Recovery{Files: append(withHistory, c.handIn(c.seats[:3]...)...), Cut: c.byCut()}
	found := c.cutByFive(request)
	if found.HistoryFrom != 1 || found.Height != kept.Height {
		t.Errorf("it has the history from block %d of %d", found.HistoryFrom, found.Height)
	}
	again, err := c.recover(validator.Recovery{Files: c.handIn(c.seats[4]), DryRun: true, Scratch: t.TempDir()}, c.seats[6])
	if err != nil || again.HistoryFrom != 1 || len(again.Faults) > 0 {
		t.Errorf("a later recovery has found %+v: %v", again, err)
	}
	c.watchdog.Reset(patience)
	c.start(c.seats...)
	c.ready(c.seats...)
	c.until("an emptied seat has copied the history", func() bool { return c.seats[6].reports("history_from_height") })
	c.must(c.client.Trust().Accept(found.Draft.File))
	c.must(operators{c.client, c.seats}.reopen(c.ctx))
	c.wantHistory(client.Range{})
}
