package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const settleHelp = `It shows what the tree holds, and asks every other ledger what became of the tree there. It refuses a
decision that could differ from theirs, and enact asks them again.

A tree can be committed if the root's proof of its commit is found: on the root, on a ledger that has applied it, or in a receipt.
Otherwise nobody knows what the root decided, and the tree stays in doubt until the root returns. To abort it is a guess, which
splits the deal if the root had committed. That takes --guess, here and from each who approves.

If several ledgers hold for the tree, they guess one at a time, and all but the first are fenced beforehand. Run the same command
again after each round of approvals, and it writes the next step.`

// settler is what an operator brings to a settlement.
type settler struct {
	govern.Choice
	receiptFile string
	without     []string
}

func (app App) proposeSettlement() *cobra.Command {
	var s settler
	command := app.proposal("settle LEDGER ROOT SERIAL commit|abort",
		"Decide one tree of an expelled root, by the serial that holds shows",
		"settle cash freight 7265a1c09be4f3bd commit --out settle.proposal", 3, s.fill)
	command.Long += "\n\n" + settleHelp
	flags := command.Flags()
	flags.StringVar(&s.receiptFile, "receipt", "", "a `file` with a signer's receipt of the tree's commit")
	flags.BoolVar(&s.Guess, "guess", false, "accept that the root may have decided otherwise, which would split the deal")
	flags.BoolVar(&s.Checked, "checked", false,
		"where a ledger has kept no record: its operators have checked this decision against their books")
	flags.StringSliceVar(&s.without, "without", nil, "do not ask these `ledgers`, which are gone and were never registered here")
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
	case !root.Expelled:
		return fmt.Errorf("%s has not expelled %s, so only %[2]s can decide its trees", now.Ledger, args[0])
	}
	s.Commit = args[2] == "commit"
	found, err := s.investigate(watch.Tree{Root: args[0], Serial: serial}, now)
	if err != nil {
		return err
	}
	switch err := found.Step(s.Choice, proposal); {
	case errors.Is(err, govern.ErrUnrecorded):
		return fmt.Errorf("%w: have its operators look for it in their books, and then give --checked", err)
	case errors.Is(err, govern.ErrGuess):
		return fmt.Errorf("%w. To take the risk of splitting the deal, give --guess", err)
	case errors.Is(err, govern.ErrNotYet):
		return fmt.Errorf("%w, so for now %w", err, errNoChange)
	default:
		return err
	}
}

func (s *settler) investigate(tree watch.Tree, now standing) (*govern.Findings, error) {
	inquiry := govern.NewInquiry(now.ctx, now.session.Client, now.Ledger, tree)
	inquiry.Without = s.without
	found, err := inquiry.Investigate()
	if errors.Is(err, govern.ErrNotInDoubt) {
		return nil, fmt.Errorf("no tree of %s with the serial %s is in doubt, so %w", tree.Root, serialText(tree.Serial), errNoChange)
	}
	if err != nil {
		return nil, err
	}
	asker, err := now.session.asker()
	if err != nil {
		return nil, err
	}
	holds, err := watch.TreeHolds(now.ctx, now.session.Client, asker, now.Ledger, tree)
	if err == nil {
		err = showDoubt(now, holds, found)
	}
	if err == nil && s.receiptFile != "" && len(holds) > 0 {
		err = s.takeReceipt(now, holds[0], found)
	}
	return found, err
}

// takeReceipt demands a receipt of this very attempt. An earlier attempt of an id that committed was aborted.
//
// The root's proof in it is judged by the ledger that holds for the tree, so only a receipt without one has to be verified whole.
// That may take an anchor, which a root that is gone cannot give.
func (s *settler) takeReceipt(now standing, tree *wire.HoldDetail, found *govern.Findings) error {
	commitsTree := func(ledger string, o *wire.Outcome) bool {
		return ledger == tree.Root && o.GetStatus() == wire.Status_STATUS_COMMITTED &&
			o.Id == tree.Id && slices.Equal(o.Signers, tree.Signers) && o.StartedMs == found.Here.StartedMs
	}
	var matched bool
	var earliest *wire.Certificate
	err := readReceipts(s.receiptFile, func(evidence *wire.Receipt) (err error) {
		var leaf wire.Leaf
		parsed := untrusted.Unmarshal(evidence.GetProof().GetLeaf(), &leaf) == nil
		for _, outcome := range append(leaf.GetAnswer().GetOutcomes(), leaf.GetOutcome()) { // A status has an answer.
			if parsed && commitsTree(evidence.Ledger, outcome) {
				matched, err = true, errors.Join(err, found.Consider(outcome.Nonce)) // That of a commit is the root's proof.
				err = errors.Join(err, checkCertificate(now.session.Trust(), evidence))
				if earliest == nil || certify.Later(evidence.Certificate, earliest) == earliest {
					earliest = evidence.Certificate
				}
			}
		}
		return err
	})
	if err == nil {
		found.Certificate, err = proto.Marshal(earliest)
	}
	if err == nil && matched && found.Proof == nil {
		matched = false
		_, err = verifyFile(now.ctx, now.session.Client, s.receiptFile, func(entry view.Entry) error {
			matched = matched || entry.Call != nil && commitsTree(entry.Ledger, entry.Call.Certified.Outcome)
			return nil
		})
	}
	if err == nil && !matched {
		err = fmt.Errorf("%s has no receipt that %s committed the attempt of %s that began at %s",
			s.receiptFile, tree.Root, tree.Id, timestamp(found.Here.StartedMs))
	}
	found.RootCommitted = found.RootCommitted || err == nil
	return err
}

// checkCertificate refuses one that the ledger would drop as damaged, since a settlement is final. It needs no anchor.
func checkCertificate(trust *receipt.Trust, evidence *wire.Receipt) error {
	block := &wire.Excerpt{Handovers: evidence.Handovers, Certificate: evidence.Certificate}
	_, err := trust.Clone().OpenHeader(evidence.Ledger, block)
	if errors.Is(err, receipt.ErrUnanchored) {
		return nil
	}
	return err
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
