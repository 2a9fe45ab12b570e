package validator_test

import (
	"context"
	"crypto"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// changeClient replaces the cluster's client by one that has seen nothing, and returns the old one.
func (c *cluster) changeClient() (witness *client.Client) {
	trust, err := receipt.FromGenesis(c.seats[0].Genesis.Bytes)
	c.must(err)
	witness, c.client = c.client, client.New(client.Config{Trust: trust})
	c.t.Cleanup(c.client.Close)
	return witness
}

// loseCalls puts a ledger with no backup back to before three calls, and returns the only client that has seen those.
func (c *cluster) loseCalls(up []*seated) (witness *client.Client) {
	c.runCalls(up, 1)
	putBack, count := c.takeImages(up...), c.count
	c.runCalls(up, 3)
	putBack()
	c.count = count
	return c.changeClient()
}

// emptyDecree returns a ledger's first decree, which changes nothing.
func (c *cluster) emptyDecree(approvers []*seated) []byte {
	var keys []crypto.Signer
	for _, v := range approvers {
		keys = append(keys, v.Keys.Node)
	}
	decree, err := request.SignDecree(&wire.Proposal{
		Version: limits.Version, Consortium: approvers[0].Genesis.ID, Ledger: "main",
		Change: &wire.Proposal_Limits{Limits: &wire.Limits{}},
	}, keys...)
	c.must(err)
	return decree
}

// wantStoppedBy fails unless a witness's next call gets no outcome, and all of some validators stop for good.
func (c *cluster) wantStoppedBy(witness *client.Client, validators ...*seated) {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.ctx)
	answered := make(chan error, 1)
	go func() {
		_, err := witness.Do(ctx, client.Call{Method: "main/counter.add", Signers: []client.Signer{alice}, Args: []byte("{}")})
		answered <- err
		cancel()
	}()
	for _, v := range validators {
		select {
		case <-v.ended:
		case <-ctx.Done():
			c.t.Fatal(v.Name, "runs on, and the call has ended with", <-answered)
		}
		if !errors.Is(v.err, blockpath.ErrRolledBack) {
			c.t.Error(v.Name, "has stopped with", v.err)
		}
	}
	if cancel(); <-answered == nil {
		c.t.Error("the call has committed")
	}
	if err := validator.Run(c.ctx, validators[0].Config); err == nil ||
		!strings.Contains(err.Error(), "a client has seen its block") {
		c.t.Error("a restart gave", err)
	}
}

// Nothing on the machines shows that they have been put back, since their marks have been too, so `recover` passes them.
func TestAMemberStopsALedgerThatIsPutBackWithItsMarks(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up := c.seats[:seven.Quorum]
		witness := c.loseCalls(up)
		_, err := c.recover(validator.Recovery{}, up...)
		c.must(err)
		c.start(up...)
		c.ready(up...)
		c.wantStoppedBy(witness, up...)
	})
}

func TestAMemberStopsASecondHistoryThatHasOutgrownTheFirstAndBeenRestarted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	witness := c.loseCalls(up)
	c.start(up...)
	for range 20 {
		c.add(0)
	}
	c.checkpointed(up...)
	c.stopTogether(up...)
	c.start(up...)
	c.ready(up...)
	heir := client.New(client.Config{Trust: witness.Trust(), Seen: witness.Seen()})
	defer heir.Close()
	c.wantStoppedBy(heir, up...)
}

func TestAMemberStopsALedgerThatIsPutBackToBeforeARotation(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	founders := slices.Clone(c.seats)
	c.runCalls(founders, 1)
	up := founders[:seven.Quorum]
	putBack := c.takeImages(up...)
	c.start(founders...)
	leaver := c.rotate(seven.Seats - 1)
	c.stopTogether(append(slices.Clone(c.seats), leaver)...)
	putBack()
	c.start(up...)
	c.ready(up...)
	c.wantStoppedBy(c.client, up...)
}

// The member's certificates have the lost newcomer among their signers, so the validators take them for forgeries.
func TestAMemberStopsALedgerThatIsPutBackAndSeatsOtherKeys(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	founders := slices.Clone(c.seats)
	c.runCalls(founders, 1)
	putBack, count := c.takeImages(founders...), c.count
	c.start(founders...)
	c.stopTogether(c.rotate(seven.Seats-1), c.seats[0], c.seats[1])
	c.add(2)
	c.stopTogether(c.seats[2:]...)
	witness := c.changeClient()
	putBack()
	c.seats, c.count = slices.Clone(founders), count
	c.start(founders...)
	c.ready(founders...)
	c.enact(c.emptyDecree(founders)) // It has the number of the lost rotation, so the next newcomer has another name.
	c.stopTogether(c.rotate(seven.Seats - 1))
	c.wantStoppedBy(witness, c.seats...)
}

func TestAnExportStopsALedgerThatIsPutBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	witness := c.loseCalls(up)
	c.start(up...)
	c.add(0)
	c.ready(up...)
	validators, err := witness.Validators("main")
	c.must(err)
	operator := client.Signer{Name: up[0].Name, Key: up[0].Keys.Node}
	failure, _ := errors.AsType[*client.Error](validators[0].Export(c.ctx, operator, func(string, []byte) error { return nil }))
	if failure == nil || failure.Code != client.CodeRolledBack {
		t.Fatal("the export gave", failure)
	}
}

func TestAMembersCutHoldsALedgerOnlyWithABlockFromAfterIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.runCalls(up, 1)
	putBack := c.takeImages(up...)
	file := c.wantFate(validator.Entering, validator.Recovery{Cut: c.byCut()}, up...).Draft.File
	c.must(c.client.Trust().Accept(file))
	c.start(up...)
	c.ready(up...)
	_ = c.client.Enact(c.ctx, c.emptyDecree(up)) // Its verdict has a certificate, whatever it is.
	witness := c.changeClient()
	c.stopTogether(up...)
	c.watchdog.Reset(patience)
	putBack()
	c.start(up...)
	c.ready(up...)

	c.must(witness.Show(c.ctx, "main", file.Handovers))
	for range 5 { // The ledger then has a block of its own at the cut's height.
		c.add(0)
	}
	c.must(witness.Show(c.ctx, "main", file.Handovers))
	if witness.Show(c.ctx, "main", []*wire.Certificate{witness.Seen()["main"]}) == nil {
		t.Error("a block from after the cut contradicts nothing")
	}
	for _, v := range up {
		c.until(v.Name+" knows of the cut", func() bool { return strings.Contains(v.health().Stalled, "has seen the cut") })
	}
}

func TestReceiptsShowThatALedgerHasBeenPutBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	lost := c.loseCalls(up).Seen()["main"]
	c.start(up...)
	c.add(0)
	c.ready(up...)
	kept := c.client.Seen()["main"]
	c.must(c.client.Show(c.ctx, "main", []*wire.Certificate{kept}))
	failure, _ := errors.AsType[*client.Error](c.client.Show(c.ctx, "main", []*wire.Certificate{kept, lost}))
	if failure == nil || failure.Code != client.CodeRolledBack {
		t.Fatal("showing a lost block gave", failure)
	}
}

func TestNoForgeryStopsALedger(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.start(up...)
	c.add(0)
	genuine, header := c.client.Seen()["main"], new(wire.Header)
	c.must(header.UnmarshalVT(genuine.Header))
	header.TimeMs -= time.Hour.Milliseconds()
	encoded, err := header.MarshalVT()
	c.must(err)
	forged := &wire.Certificate{Header: encoded, Signers: genuine.Signers, Signature: genuine.Signature}
	failure, _ := errors.AsType[*client.Error](c.client.Show(c.ctx, "main", []*wire.Certificate{forged}))
	if failure == nil || failure.Code != "unavailable" {
		t.Error("showing a forgery gave", failure)
	}
	// A client whose file has been spoilt does not show that, and so is not hung up on.
	c.client = client.New(client.Config{Trust: c.client.Trust(), Seen: map[string]*wire.Certificate{"main": forged}})
	defer c.client.Close()
	c.add(0)
	c.ready(up...)
}

func TestAClientIsToldThatAPrunedBlockCannotBeCompared(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	for _, v := range up {
		v.ArchiveBytes = 1
	}
	isCompared := func(shown *wire.Certificate) bool {
		err := c.client.Show(c.ctx, "main", []*wire.Certificate{shown})
		if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodePruned {
			return false
		}
		c.must(err)
		return true
	}
	c.runCalls(up, 1)
	first := c.client.Seen()["main"]
	c.runCalls(up, 1)
	c.runCalls(up, 1)
	c.start(up...)
	c.ready(up...)
	for _, v := range up {
		c.awaitCheckpoint(v)
	}
	if isCompared(first) {
		t.Error("a block that is pruned counts as compared")
	}
	if c.add(0); !isCompared(c.client.Seen()["main"]) {
		t.Error("the last block is not compared")
	}
}

func TestABlockThatHasMovedToStorageIsCompared(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.runCalls(c.seats, 1)
	first := c.client.Seen()["main"]
	c.coolAll()
	c.must(c.client.Show(c.ctx, "main", []*wire.Certificate{first}))
}

func TestAFollowerShowsALedgerTheBlocksThatItHasLost(t *testing.T) {
	followers := map[string]func(*cluster, *client.Client, func()){
		"of events": func(c *cluster, reader *client.Client, heard func()) {
			for entry, err := range reader.History(c.ctx, alice, "main", client.Range{Follow: true}) {
				if err == nil && entry.GetOutcome() != nil {
					heard()
				}
			}
		},
		"of changes": func(c *cluster, reader *client.Client, heard func()) {
			for block, err := range reader.Changes(c.ctx, alice, "main", client.ChangeRange{Follow: true}) {
				for n := 0; err == nil && n < len(block.Deals); n++ {
					heard()
				}
			}
		},
	}
	for name, follow := range followers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, "simplex")
			up := c.seats[:seven.Quorum]
			c.runCalls(up, 1)
			reader := c.changeClient()
			var calls atomic.Int64
			go follow(c, reader, func() { calls.Add(1) })
			c.start(up...)
			c.until("the follower has begun", func() bool { return calls.Load() == 1 })
			c.stopTogether(up...) // The images have the block that its session has seen.
			putBack := c.takeImages(up...)
			c.start(up...)
			for range 3 {
				c.add(0)
			}
			c.until("the follower has the calls", func() bool { return calls.Load() == 4 })
			c.stopTogether(up...)
			putBack()
			c.changeClient()
			c.start(up...)
			for _, v := range up {
				if <-v.ended; !errors.Is(v.err, blockpath.ErrRolledBack) {
					t.Error(v.Name, "has stopped with", v.err)
				}
			}
		})
	}
}
