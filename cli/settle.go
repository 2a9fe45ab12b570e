package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const settleHelp = `It shows what the tree holds, asks every other ledger what became of the tree there, and puts their
signed statements in the proposal. The ledger checks those itself, and refuses a decision that could differ from theirs.

The root must have been expelled, unless the tree is from before a cut of the root that this ledger has accepted.
A tree can be committed if the root, a ledger that has applied it, or a receipt shows that the root committed it.
That is a guess if it rests only on the word of a ledger that cannot show the root's certificate.
With none of those, nobody knows what the root decided, and the tree stays in doubt until the root returns. To abort it
is a guess, which splits the deal if the root had committed. That takes --guess, here and from each who approves.

If several ledgers hold for the tree, they guess one at a time, and all but the first are fenced beforehand. Run the same command
again after each round of approvals, and it writes the next step.`

// settler is what an operator brings to a settlement.
type settler struct {
	fate.Choice
	receiptFile string
	without     []string
}

func (app App) proposeSettlement() *cobra.Command {
	var s settler
	command := app.proposal("settle LEDGER ROOT SERIAL commit|abort",
		"Decide one tree of a root that was expelled or cut, by the serial that holds shows",
		"settle cash freight 7265a1c09be4f3bd commit --out settle.proposal", 3, s.fill)
	command.Long += "\n\n" + settleHelp
	flags := command.Flags()
	flags.StringVar(&s.receiptFile, "receipt", "", "a `file` with a signer's receipt of the tree's commit")
	flags.BoolVar(&s.Guess, "guess", false, "accept that the root may have decided otherwise, which would split the deal")
	flags.BoolVar(&s.Checked, "checked", false,
		"where a ledger has kept no record: its operators have checked this decision against their books")
	flags.StringSliceVar(&s.without, "without", nil, "first expel these `ledgers`, which are gone and were never registered here")
	return command
}

func (s *settler) fill(proposal *wire.Proposal, args []string, now standing) error {
	root, err := now.peer(args[0])
	serial, serialErr := strconv.ParseUint(args[1], 16, 64)
	switch {
	case args[0] == now.Ledger:
		return fmt.Errorf("a root decides its own trees, so %w", errNoChange)
	case err != nil:
		return err
	case serialErr != nil || len(args[1]) != len(serialText(serial)):
		return usageError("the serial is %.80q, not the 16 hexadecimal digits that holds shows", args[1])
	case args[2] != "commit" && args[2] != "abort":
		return usageError("the decision is %.80q, not commit or abort", args[2])
	case !root.Expelled && root.Cuts == 0:
		return fmt.Errorf("%s has not expelled %s, so only %[2]s can decide its trees", now.Ledger, args[0])
	}
	s.Commit = args[2] == "commit"
	found, err := s.investigate(watch.Tree{Root: args[0], Serial: serial}, now)
	if errors.Is(err, errNoChange) && !root.Expelled {
		return fmt.Errorf("%s has not expelled %s, and can settle only a tree from before its cut, once the two are level: %w",
			now.Ledger, args[0], err)
	} else if err != nil {
		return err
	}
	switch err := found.Step(s.Choice, proposal); {
	case govern.Refused(err, reason.Unrecorded):
		return fmt.Errorf("%w: have its operators look for it in their books, and then give --checked", err)
	case govern.Refused(err, reason.NoConsent):
		return fmt.Errorf("this is a guess: %s. To take the risk of splitting the deal, give --guess", s.whyAGuess(found))
	case govern.Refused(err, reason.CommitUncertified):
		return fmt.Errorf("%w, with --guess", err)
	case govern.Refused(err, reason.NotItsTurn, reason.FenceFirst):
		return fmt.Errorf("%w, so for now %w", err, errNoChange)
	default:
		return err
	}
}

func (s *settler) whyAGuess(found *govern.Findings) string {
	if s.Commit {
		return "the tree is from before format 4, so nothing proves how much of it the root committed"
	}
	if found.HasLostVote() {
		return "another ledger says that it has committed the tree, with a vote that this ledger has lost in its own cut"
	}
	if aborted := found.With(wire.Fate_FATE_ABORTED); len(aborted) > 0 {
		return strings.Join(aborted, ", ") + " has made the same one, and the root may have committed the tree"
	}
	return "the root may have committed the tree and told nobody, so it is safe only to wait"
}

func (s *settler) investigate(tree watch.Tree, now standing) (*govern.Findings, error) {
	inquiry := govern.NewInquiry(now.ctx, now.session.Client, now.Ledger, tree)
	inquiry.Without, inquiry.Epochs = s.without, map[string]uint64{}
	for _, peer := range now.Peers {
		inquiry.Epochs[peer.Ledger] = peer.Epoch
	}
	found, err := inquiry.Investigate()
	var holds []*wire.HoldDetail
	if err == nil {
		holds, err = now.session.treeHolds(now.ctx, found)
	}
	if err == nil {
		err = showDoubt(now, holds, found)
	}
	if err == nil && s.receiptFile != "" {
		err = now.session.takeReceipt(now.ctx, s.receiptFile, holds, found)
	}
	if errors.Is(err, govern.ErrNotInDoubt) {
		return nil, fmt.Errorf("no tree of %s with the serial %s is in doubt, so %w", tree.Root, serialText(tree.Serial), errNoChange)
	}
	return found, err
}

func (s *session) treeHolds(ctx context.Context, found *govern.Findings) ([]*wire.HoldDetail, error) {
	asker, err := s.asker()
	if err != nil {
		return nil, err
	}
	return watch.TreeHolds(ctx, s.Client, asker, found.Ledger, watch.Tree{Root: found.Root, Serial: found.Serial})
}

// takeReceipt demands a certified receipt of the commit of this very attempt, and keeps the earliest that a file has.
//
// A root that is gone can give no anchor. So a receipt may lack one if the settling ledger finds its own tag in it.
func (s *session) takeReceipt(ctx context.Context, file string, holds []*wire.HoldDetail, found *govern.Findings) error {
	if len(holds) == 0 {
		return govern.ErrNotInDoubt
	}
	attempt := fate.Attempt{ID: holds[0].Id, Signers: holds[0].Signers, StartedMs: found.Here.StartedMs}
	var unanchored bool
	err := readReceipts(file, func(evidence *wire.Receipt) error {
		outcome := attempt.CommitIn(evidence.GetProof().GetLeaf())
		if outcome == nil || evidence.Ledger != found.Root {
			return nil
		}
		_, err := s.Trust().Clone().Verify(evidence)
		unanchored = unanchored || errors.Is(err, receipt.ErrUnanchored)
		if err != nil && !errors.Is(err, receipt.ErrUnanchored) {
			return err
		}
		if earliest := found.Receipt.GetCertificate(); earliest == nil || certify.Later(evidence.Certificate, earliest) == earliest {
			found.Receipt = evidence
		}
		return found.Consider(outcome.Nonce)
	})
	if err == nil && found.Receipt == nil {
		err = fmt.Errorf("%s has no receipt that %s committed the attempt of %s that began at %s",
			file, found.Root, attempt.ID, timestamp(attempt.StartedMs))
	}
	if err == nil && unanchored && found.Proof == nil {
		check := newChecker(s.Client, s.network, "", s.notes)
		err = cmp.Or(check.verifyFile(ctx, file, func(view.Entry) error { return nil }), check.conclude(s.target.app.Name))
	}
	found.RootCommitted = found.RootCommitted || err == nil
	return err
}

// recheckFlag returns a check of whatever a settlement's ledger would take on its approvers' word.
func recheckFlag(command *cobra.Command) func(context.Context, *session, motionCopy) error {
	file := command.Flags().String("receipt", "", "")
	command.Flags().Lookup("receipt").Hidden = true
	return func(ctx context.Context, s *session, c motionCopy) error {
		if *file != "" {
			return usageError("approve takes no --receipt: give it to `propose settle`, and the ledger checks it")
		}
		if err := c.Recheck(ctx, s.Client); err != nil {
			return fmt.Errorf("%s is not approved: %w", c.path, err)
		}
		return nil
	}
}

func showDoubt(now standing, holds []*wire.HoldDetail, found *govern.Findings) error {
	table := newTable(now.session.out)
	for i, h := range holds {
		if i == 0 {
			table.row("In doubt", fmt.Sprintf("call %s of %s, begun on %s at %s",
				h.Id, strings.Join(h.Signers, ", "), h.Root, timestamp(found.Here.StartedMs)))
		}
		if h.Key != "" {
			table.row("  holds", describeHold(view.Hold{Mode: h.Mode, Amount: h.Amount})+" on "+now.Ledger+"/"+h.Key)
		}
	}
	elsewhere := func(label string, ledgers []string) {
		if len(ledgers) > 0 {
			table.row(label, strings.Join(ledgers, ", "))
		}
	}
	elsewhere("  applied on", found.With(wire.Fate_FATE_COMMITTED))
	elsewhere("  aborted on", found.With(wire.Fate_FATE_ABORTED))
	elsewhere("  also in doubt on", found.With(wire.Fate_FATE_IN_DOUBT))
	return table.Flush()
}
