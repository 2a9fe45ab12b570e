package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// checker verifies the receipts of a file. It learns handovers from them, but demands an anchor only where the trust that it
// began with does, so that genuine receipts pass in any order.
type checker struct {
	client  *client.Client
	given   *receipt.Trust
	renewer *client.Renewer
	folder  *config.Network
	// trustFile is set in its place if the user has named what to trust. No ledger is then asked about its cuts.
	trustFile string
	notes     io.Writer
	// answered says, for each ledger that has been met, whether it has told of its cuts.
	answered map[string]bool
	// unanchored counts those that pass only because of the order, and lost those from beyond a cut.
	passed, unanchored, lost int
	// blocks has those to show to each ledger that has answered.
	blocks map[string]*lastOfRuns
}

func newChecker(c *client.Client, folder *config.Network, trustFile string, notes io.Writer) *checker {
	return &checker{
		client: c, given: c.Trust().Clone(), renewer: c.NewRenewer(), folder: folder, trustFile: trustFile, notes: notes,
		answered: map[string]bool{}, blocks: map[string]*lastOfRuns{},
	}
}

// verifyFile shows what each receipt proves. It goes on past those from beyond a cut, so that all are named.
func (c *checker) verifyFile(ctx context.Context, path string, show func(view.Entry) error) error {
	return readReceipts(path, func(evidence *wire.Receipt) error {
		statement, err := c.verify(ctx, evidence)
		if beyond, ok := errors.AsType[*receipt.BeyondCutError](err); ok {
			c.lost++
			_, err = fmt.Fprintf(c.notes, "%s: %v\n", plain(claimOf(evidence)), beyond)
			return err
		}
		if err != nil {
			return err
		}
		c.passed++
		c.noteBlock(statement.Header(), evidence)
		views := view.OfStatement(statement)
		if len(views) == 0 {
			return errors.New("the receipt is genuine, but is of no outcome or event")
		}
		for _, entry := range views {
			if err := show(entry); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *checker) verify(ctx context.Context, evidence *wire.Receipt) (receipt.Statement, error) {
	if err := c.meet(ctx, evidence.Ledger); err != nil {
		return receipt.Statement{}, err
	}
	statement, err := c.client.Trust().Verify(evidence)
	if _, unaccepted := errors.AsType[*receipt.UnacceptedError](err); unaccepted && c.folder == nil {
		const remedy = "%w\nThat does not change %s. Run it in a network folder, and then trust that folder or its %s"
		return statement, fmt.Errorf(remedy, err, c.trustFile, config.CheckpointFile)
	}
	if !errors.Is(err, receipt.ErrUnanchored) {
		return statement, err
	}
	if statement, err = c.given.Clone().Verify(evidence); err == nil {
		c.unanchored++
		return statement, nil
	}
	if failure := c.renewer.Renew(ctx, evidence); failure != nil {
		if _, beyond := errors.AsType[*receipt.BeyondCutError](failure); beyond {
			return statement, failure
		}
		return statement, fmt.Errorf("%w\nThe anchor could not be fetched: %s", err, failure.Error())
	}
	return c.client.Trust().Verify(evidence)
}

// meet learns of a ledger's cuts, before the first of its receipts.
func (c *checker) meet(ctx context.Context, ledger string) error {
	if _, met := c.answered[ledger]; met {
		return nil
	}
	c.answered[ledger] = c.folder != nil && c.client.LookForCut(ctx, ledger)
	if c.folder == nil || c.answered[ledger] {
		return nil
	}
	return c.folder.RecallOffer(c.client.Trust(), ledger)
}

// claimOf says what a receipt is about, on its own word.
func claimOf(evidence *wire.Receipt) string {
	leaf := new(wire.Leaf)
	_ = proto.Unmarshal(evidence.GetProof().GetLeaf(), leaf) // It is then about nothing.
	id := cmp.Or(leaf.GetOutcome().GetId(), leaf.GetEvent().GetId())
	if outcomes := leaf.GetAnswer().GetOutcomes(); len(outcomes) > 0 {
		id = outcomes[0].GetId()
	}
	if id == "" {
		return "A receipt"
	}
	return fmt.Sprintf("The receipt of call %.200s", id)
}

// unlistedRisk is for a call that a ledger has no record of after a cut.
const unlistedRisk = "If `health` names a period whose deals may be split without having been named, " +
	"a call of that period may have committed on other ledgers, so look for it there before you send it again"

// conclude says what the check has left open, and fails if any receipt was from beyond a cut.
func (c *checker) conclude(program string) error {
	if c.unanchored > 0 {
		fmt.Fprintf(c.notes, "%d of these receipts rest on keys that others in the file show to have retired. "+
			"To rule out that they were signed since, use `%s renew`.\n", c.unanchored, program)
	}
	unheard := slices.DeleteFunc(slices.Sorted(maps.Keys(c.answered)), func(ledger string) bool { return c.answered[ledger] })
	if len(unheard) > 0 && c.passed > 0 {
		fmt.Fprintf(c.notes, "This rests on %s alone, which cannot show whether a later cut of %s has lost these blocks.\n",
			cmp.Or(c.trustFile, "the network folder"), plain(strings.Join(unheard, " or ")))
	}
	if c.lost > 0 {
		return fmt.Errorf("receipts from beyond the cut: %d. `%s status` says whether each call is known to be split, or has run "+
			"again. %s", c.lost, program, unlistedRisk)
	}
	return nil
}
