package batch

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// This file is only for the runs of a release of format 6 or earlier, under --id-prefix. Their made ids hash the method
// and the signers even if flags gave those, and their marks hash only the made ids. A name whose last part is that prefix takes
// such a run over, with its ids, or else keeps one from paying its lines again.

// markNamed has today's digest beside the earlier one, which leaves out lines with ids of their own.
const markNamed = "-batch-named"

// underPrefix returns the claim that the same file has if it was begun under a prefix.
func (c claim) underPrefix() claim {
	earlier := claim{name: c.name}
	var made []string
	for _, line := range c.lines {
		if line.prefixID != "" {
			renamed := *line
			renamed.ID = line.prefixID
			line, made = &renamed, append(made, line.prefixID)
		}
		earlier.lines = append(earlier.lines, line)
	}
	if len(made) == 0 {
		return c
	}
	slices.Sort(made)
	digest := digestOf(made)
	for _, m := range c.marks {
		earlier.marks = append(earlier.marks, mark{m.owner, markBegun, digest})
	}
	earlier.marks = append(earlier.marks, mark{c.name.home(), markNamed, c.marks[0].digest})
	return earlier
}

// wasSentUnmarked reports whether a file with no mark has been sent under a prefix. A cut that loses a run's marks leaves only
// lines that are split or barred. Any other is from a release that left no marks, and may be another month's equal payment.
func (s Sender) wasSentUnmarked(ctx context.Context, earlier claim) (bool, error) {
	made := slices.DeleteFunc(slices.Clone(earlier.lines), func(line *Line) bool { return line.prefixID == "" })
	ids := idsOf(made)
	if sent, err := s.findStatus(ctx, ids, isKnown); sent == nil || s.OnlyOutcomes {
		return sent != nil || slices.ContainsFunc(made, s.bars), err
	}
	whole, err := s.findStatus(ctx, ids, func(o *client.Outcome) bool {
		return isKnown(o) && len(o.DroppedBy) == 0 && o.Fault.GetCause() != string(reason.RejectedBeforeCut)
	})
	if whole != nil {
		return true, fmt.Errorf("%w: an earlier release has sent some of these lines under the prefix %s, and left no record of "+
			"their file.\nAdd --outcomes to see which, and send only the others under a new name", ErrNameUsed, earlier.name.Label)
	}
	return true, err
}

// usePrefixIDs uses up the ids that an earlier release would make for a file's lines, since with --reuse-prefix that release
// takes no notice of another file's mark. It is needed only on a ledger whose format does not stop that release by itself.
func (s Sender) usePrefixIDs(ctx context.Context, c claim) error {
	own := map[idKey]bool{}
	for _, line := range c.lines {
		own[idKey{line.Signers[0], line.ID}] = true
	}
	var twins []*Line
	for _, line := range c.lines {
		exposed := !rule.NameClashesStop.In(s.began[line.Ledger()].Format()) && !s.Terms.DryRun
		if exposed && line.prefixID != "" && !own[idKey{line.Signers[0], line.prefixID}] {
			twins = append(twins, &Line{ID: line.prefixID, Method: line.Method, Signers: line.Signers})
		}
	}
	twins, err := s.without(ctx, twins, func(o *client.Outcome) bool { return o.Status == wire.Status_STATUS_REJECTED })
	if err != nil {
		return err
	}
	var marks []mark
	for _, twin := range twins {
		marks = append(marks, mark{twin.owner(), strings.TrimPrefix(twin.ID, c.name.Label), c.marks[0].digest})
	}
	return s.leaveUnless(ctx, c, marks, func(taken *Line) error {
		return fmt.Errorf("%w: an earlier release has sent one of these lines with --reuse-prefix, as %s, so this run could pay "+
			"it again.\nSee in `calltree events` which lines have been paid, and send only the others under a new name",
			ErrNameUsed, taken.ID)
	})
}
