package cli

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// draftedFromOutline are the kinds of proposal that need no more than a closed ledger tells its members. They concern several
// ledgers at once, and a seat's key is known only to its own.
var draftedFromOutline = []string{"cut", "ledger", "expel", "reconciled"}

// whyClosed says what a ledger waits for. It is nil if the ledger is open.
func whyClosed(now *wire.Inspection) []string {
	if !now.Cut.GetClosed() {
		return nil
	}
	return watch.WhyClosed(cut.Name(now.Cut.Header), now)
}

func (app App) proposeReopening() *cobra.Command {
	started := func(ctx context.Context, s *session, ledgers, _ []string) []string {
		for _, ledger := range ledgers {
			s.awaitStart(ctx, ledger)
		}
		return ledgers
	}
	command := app.proposalFor(started, "reopen LEDGER", "Confirm all that a ledger allows after its cut, so that it opens",
		"reopen cash --validator /srv/calltree/cash --out reopen.proposal", 0,
		func(proposal *wire.Proposal, _ []string, now standing) error {
			inventory, err := now.awaitInventory()
			if err == nil {
				proposal.Change = &wire.Proposal_Reopening{Reopening: cut.Confirm(inventory)}
			}
			return err
		})
	command.Long = command.Short + `.

A cut brings back whatever its lost blocks had taken away, such as a stolen key. So no call runs, only validators read, and
no held tree commits until the ledger has enacted this proposal. It needs a seat's key, and waits until every peer has
accepted the cut and answered. It then lists every grant and every held tree, and what the peers' word has taken away.

The list has each port's terms, the members' delegates, and the contracts that have timers. This proposal sets none of them
going: a port waits for 'port audit', a delegate for 'delegate renew', and timers for 'propose timers'.

Compare that list with your own records. Put right what is wrong with the usual proposals, and then propose this again.`
	return command
}

// awaitInventory gives the peers half of the command's time to answer, since they may only just have accepted the cut.
func (now standing) awaitInventory() (*wire.Inventory, error) {
	for until := time.Now().Add(spare(now.ctx)); ; {
		switch state := now.Cut; {
		case !state.GetUnconfirmed():
			return nil, fmt.Errorf("%s does not wait to be reopened, so %w", now.Ledger, errNoChange)
		case state.Inventory != nil:
			return state.Inventory, nil
		case time.Now().After(until):
			return nil, fmt.Errorf("%s %s", now.Ledger, strings.Join(whyClosed(now.Inspection), "; it "))
		}
		time.Sleep(limits.RetryAfterMs * time.Millisecond)
		var err error
		if now, err = now.session.standing(now.ctx, now.Ledger); err != nil {
			return nil, err
		}
	}
}

// confirmedBy returns the state of a cut, if a reopening signs its very inventory. The proposal has only the digest of that,
// so each approver asks the ledger.
func (s *session) confirmedBy(ctx context.Context, motion *govern.Motion) (*wire.CutState, error) {
	ctx, cancel := context.WithTimeout(ctx, inventoryPatience)
	defer cancel()
	now, err := s.standing(ctx, motion.Ledger)
	if err != nil {
		return nil, err
	}
	inventory, signed := now.Cut.GetInventory(), motion.GetReopening().Digest
	if inventory == nil || !bytes.Equal(now.Era, motion.Era) || !bytes.Equal(cut.Confirm(inventory).Digest, signed) {
		return nil, fmt.Errorf("%s has been reopened, or has changed, since this was proposed: see `propose reopen`", motion.Ledger)
	}
	return now.Cut, nil
}

// inventoryOf returns what a proposal confirms, or nil if it is no reopening. If the ledger does not show that, a note says why.
func (s *session) inventoryOf(ctx context.Context, motion *govern.Motion) *wire.Inventory {
	if motion.GetReopening() == nil {
		return nil
	}
	state, err := s.confirmedBy(ctx, motion)
	if err != nil {
		fmt.Fprintf(s.notes, "The inventory is not shown: %s\n", plain(err.Error()))
	}
	return state.GetInventory()
}

// inventoryPatience is for commands that have no --timeout, since they seldom need a connection.
const inventoryPatience = 30 * time.Second

func describeReopening(t table, reopening *wire.Reopening) {
	t.row("Change", "REOPEN the ledger after its cut, and confirm every grant and held tree of its inventory")
	t.row("  inventory", fmt.Sprintf("%x", reopening.Digest))
	if reopening.Guess {
		t.row("  A GUESS", "a held tree may commit although a ledger that has not answered has aborted it, and is then split for good")
		t.row("", "to keep it in doubt until that ledger answers, first expel its root with `propose expel`")
	}
}

func (s *session) describeInventory(ctx context.Context, t table, motion *govern.Motion) {
	state, err := s.confirmedBy(ctx, motion)
	if err != nil {
		t.row("  NOT SHOWN", err.Error())
		return
	}
	list := func(title, none string, lines []string) {
		if len(lines) == 0 {
			lines = []string{none}
		}
		for _, line := range lines {
			t.row(title, line)
			title = ""
		}
	}
	list("It allows", "nothing", state.Inventory.Grants)
	list("It holds", "no tree that may commit", state.Inventory.Held)
	if unheard := state.Inventory.Unheard; len(unheard) > 0 {
		t.row("Not heard", strings.Join(unheard, ", "))
	}
	list("Taken away", "nothing, on the word of its peers", watch.TakenAway(state))
	t.row("Check", "whatever lost blocks had revoked, and no peer knew of, is allowed above; whatever they had granted is missing")
}
