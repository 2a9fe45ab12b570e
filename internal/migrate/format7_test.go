package migrate_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// These folders are like those of old_cut_test.go. Before its cut, a had also been given a port, timers and delegates.

func (n *network) startFurnished() *client.Client {
	for _, file := range []string{"before.tar.gz", "a-v6.tar.gz"} {
		found, err := validator.Verify(n.nodes["a-v6"].Config, bytes.NewReader(read(n.t, n.dir, "papers", file)),
			validator.Trial{Scratch: n.t.TempDir()})
		if err != nil || found.HistoryFrom != 1 {
			n.t.Errorf("%s holds %+v: %v", file, found, err)
		}
	}
	return n.startAfterCut()
}

// wantFurnished checks the port's book, the timers and the delegates.
func (n *network) wantFurnished(c *client.Client, sales uint64, id string) {
	t, alice := n.t, n.signer("alice")
	now, err := watch.Inspect(n.ctx, c, n.signer("auditor"), "a")
	if must(t, err); len(now.Ports) != 1 || now.Ports[0].Booked.GetCount() != sales {
		t.Errorf("the ports are %v", now.Ports)
	}
	var waiting []string
	for page, err := range c.Timers(n.ctx, alice, client.Listing{Prefix: "a"}) {
		must(t, err)
		for _, timer := range page.Timers {
			waiting = append(waiting, timer.Key)
		}
	}
	rung, err := c.Read(n.ctx, alice, "a/shop/rung/soon")
	if must(t, err); len(waiting) != 1 || waiting[0] != "a/shop/far" || rung[0] == nil {
		t.Errorf("the timers are %q, and the first has left %q", waiting, rung[0])
	}
	for delegate, want := range map[string]string{"clerk": "<nil>", "gone": "nor of a delegate"} {
		call := n.call(payment{"b", "b", id + "-" + delegate, 0})
		call.Signers[0].Key = n.signer("alice/" + delegate).Key
		if _, err := c.Do(n.ctx, call); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("the call of %s got %v", delegate, err)
		}
	}
}

// wantWaitForPort checks that a call is left undecided, because the port may have paid it in lost blocks.
func (n *network) wantWaitForPort(c *client.Client, call client.Call) {
	call.Patience = client.OneAttempt
	n.until("the call waits for the port", func() bool {
		outcome, err := c.Do(n.ctx, call)
		if outcome == nil { // The ledger has certified nothing.
			return false
		}
		if !request.AwaitsPorts(outcome.Outcome) || !errors.Is(err, client.ErrUnknown) {
			n.t.Fatalf("before the port has spoken, the call got %v: %v", outcome, err)
		}
		return outcome.Standing.Fault.Cause == string(reason.PortMayHavePaid)
	})
}

func TestALedgerThatIsUpgradedBetweenItsCutAndItsReopeningOpens(t *testing.T) {
	for name, switched := range map[string][]string{"format 7": nil, "peer in format 8": {"b"}, "format 8": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := open(t, "closed-simplex-7")
			c := n.startFurnished()
			for _, ledger := range switched {
				n.enactFormat(c, ledger)
			}
			approvers, err := devnet.Approvers(n.dir, "b")
			must(t, err)
			must(t, govern.EnactAlone(n.ctx, c, &wire.Proposal{Ledger: "b", Change: &wire.Proposal_Cut{Cut: n.cutFile()}}, approvers))

			approvers, err = devnet.Approvers(n.dir, "a")
			must(t, err)
			var inventory *wire.Inventory
			n.until("b has answered", func() bool {
				now, _ := watch.Charter(n.ctx, c, approvers[0], "a")
				inventory = now.GetCut().GetInventory()
				return inventory != nil
			})
			reopening := &wire.Proposal_Reopening{Reopening: cut.Confirm(inventory)}
			must(t, govern.EnactAlone(n.ctx, c, &wire.Proposal{Ledger: "a", Change: reopening}, approvers))
			after := n.call(payment{"a", "b", "after", 4})
			if slices.Contains(switched, "a") {
				// The cut has left the port stopped, and no connector runs, so the operators must speak in its place.
				n.wantWaitForPort(c, after)
				repair := &wire.Proposal_PortRepair{PortRepair: &wire.PortRepair{Port: "core", AllNamed: true}}
				must(t, govern.EnactAlone(n.ctx, c, &wire.Proposal{Ledger: "a", Change: repair}, approvers))
			}
			_, err = c.Do(n.ctx, after)
			must(t, err)
			n.wantFurnished(c, 1, "open")
			n.wantCash(c, -1-4, 1+2+4)
		})
	}
}

func TestALedgerThatHasOpenedAfterACutOfFormatSevenGoesOn(t *testing.T) {
	t.Parallel()
	n := open(t, "reopened-comet-7")
	c := n.startFurnished()
	n.wantFurnished(c, 2, "seven")
	for _, p := range []payment{{"a", "b", "seven", 8}, {"b", "a", "mixed", 16}} {
		_, err := c.Do(n.ctx, n.call(p))
		must(t, err)
		n.enactFormat(c, p.from)
	}
	n.wantFurnished(c, 2, "eight")
	if outcome, _ := c.Do(n.ctx, n.call(payment{"a", "b", "lost", 2})); outcome == nil || len(outcome.DroppedBy) == 0 {
		t.Errorf("the lost payment now has %v", outcome)
	}
	n.wantCash(c, -1-4-8+16, 1+2+4+8-16)
}
