package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/wire"
)

const settleHelp = `It shows what the tree holds, and asks every other ledger what became of the tree there. It refuses a
decision that could differ from theirs, and enact asks them again. A tree can be committed only if a ledger has
applied it, or its root or a receipt says that it committed. Otherwise it can only be aborted.`

// settler is the evidence that an operator brings to a settlement.
type settler struct {
	receiptFile string
	checked     bool
}

func (app App) proposeSettlement() *cobra.Command {
	var s settler
	command := app.proposal("settle LEDGER ROOT SERIAL commit|abort",
		"Decide one tree of an expelled root, by the serial that holds shows",
		"settle cash freight 7265a1c09be4f3bd abort --out settle.proposal", 3, s.fill)
	command.Long += "\n\n" + settleHelp
	command.Flags().StringVar(&s.receiptFile, "receipt", "", "a `file` with a signer's receipt of the tree's commit")
	command.Flags().BoolVar(&s.checked, "checked", false,
		"where a ledger has kept no record: its operators have checked this decision against their books")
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
	settlement := &wire.Settlement{Root: args[0], Serial: serial, Commit: args[2] == "commit"}
	proposal.Change = &wire.Proposal_Settlement{Settlement: settlement}
	return s.check(settlement, now)
}

func (s *settler) check(settlement *wire.Settlement, now standing) error {
	tree := watch.Tree{Root: settlement.Root, Serial: settlement.Serial}
	found, err := govern.Investigate(now.ctx, now.session.Client, now.Ledger, tree)
	if errors.Is(err, govern.ErrNotInDoubt) {
		return fmt.Errorf("no tree of %s with the serial %s is in doubt, so %w", tree.Root, serialText(tree.Serial), errNoChange)
	}
	if err != nil {
		return err
	}
	asker, err := now.session.asker()
	if err != nil {
		return err
	}
	holds, err := watch.TreeHolds(now.ctx, now.session.Client, asker, now.Ledger, tree)
	if err != nil {
		return err
	}
	if err := showDoubt(now, holds, found); err != nil {
		return err
	}
	if s.receiptFile != "" && len(holds) > 0 {
		if err := s.checkReceipt(now, holds[0], found.Here.StartedMs); err != nil {
			return err
		}
		found.RootCommitted = true
	}
	if err = found.Check(settlement.Commit); !errors.Is(err, govern.ErrUnrecorded) {
		return err
	}
	if s.checked {
		return nil
	}
	return fmt.Errorf("%w: have its operators look for it in their books, and then give --checked", err)
}

// checkReceipt demands a receipt of this very attempt. An earlier attempt of an id that committed was aborted.
func (s *settler) checkReceipt(now standing, tree *wire.HoldDetail, startedMs int64) error {
	var matched bool
	_, err := verifyFile(now.ctx, now.session.Client, s.receiptFile, func(entry view.Entry) error {
		c := entry.Call
		matched = matched || c != nil && entry.Ledger == tree.Root && c.Outcome == view.Committed &&
			c.ID == tree.Id && slices.Equal(c.Signers, tree.Signers) && c.StartedMs == startedMs
		return nil
	})
	if err == nil && !matched {
		err = fmt.Errorf("%s has no receipt that %s committed the attempt of %s that began at %s",
			s.receiptFile, tree.Root, tree.Id, timestamp(startedMs))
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
	elsewhere("  applied on", found.Committed)
	elsewhere("  aborted on", found.Aborted)
	elsewhere("  also in doubt on", found.InDoubt)
	return table.Flush()
}
