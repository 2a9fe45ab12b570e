package batch

import (
	"context"
	"fmt"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/reason"
)

// This file is only for runs that a release of format 6 or earlier began, under --id-prefix. Their made ids hash the method
// and the signers even if flags gave those, and their marks hash only the made ids. A name whose last part is that prefix takes
// such a run over, with its ids.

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
