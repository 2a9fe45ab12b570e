package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// rawIDs is where an operator says that a contract has keys from ids that were not escaped.
type rawIDs struct {
	prefixes []string
	none     bool
}

func (r *rawIDs) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&r.prefixes, "raw-ids-under", nil,
		"for a contract that ran on 93253d6, a `prefix` of keys that it made from ids with marks; may be repeated")
	flags.BoolVar(&r.none, "no-raw-ids", false, "say that such a contract made no key from an id with marks")
	command.MarkFlagsMutuallyExclusive("raw-ids-under", "no-raw-ids")
}

// stated returns nil if nothing has been said, and nothing need be.
func (r *rawIDs) stated(name string, now *wire.Inspection) (*wire.RawIds, error) {
	switch said := r.none || len(r.prefixes) > 0; {
	case said:
		return &wire.RawIds{Prefixes: r.prefixes}, nil
	case slices.Contains(now.UnlocatedRawIds, name):
		return nil, usageError("%s", reason.Text(&wire.Fault{Cause: string(reason.RawIDsUnlocated), Details: []string{name}}))
	}
	return nil, nil //nolint:nilnil // The proposal then has no such field.
}

func describeRawIDs(t table, stated *wire.RawIds) {
	if stated == nil {
		return
	}
	where := "nowhere"
	if len(stated.Prefixes) > 0 {
		where = fmt.Sprintf("only under %q", stated.Prefixes)
	}
	t.row("  raw ids", "keys from ids that were not escaped are "+where+"; an id that was used elsewhere could be used again")
}
