package cli

import (
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func (app App) proposeLimits() *cobra.Command {
	var changed config.Limits
	command := app.proposal("limits LEDGER", "Change some of a ledger's limits, and keep the others",
		"limits cash --id-retention 24h --out limits.proposal", 0,
		func(proposal *wire.Proposal, _ []string, now standing) error {
			if changed == (config.Limits{}) {
				return usageError("name a limit to change")
			}
			next := limits.WithDefaults(now.Limits)
			proto.Merge(next, changed.Wire())
			proposal.Change = &wire.Proposal_Limits{Limits: next}
			return nil
		})
	flags := command.Flags()
	flags.TextVar(&changed.IDRetention, "id-retention", config.Period{},
		"the `time` for which a call's whole outcome is kept after it expires")
	count := func(limit *config.Count, name, usage string) {
		flags.TextVar(limit, name, config.Count{}, "the `number` of "+usage)
	}
	count(&changed.Trees, "trees", "undecided trees rooted here")
	count(&changed.LocksPerRoot, "locks-per-root", "exclusive locks on existing records, for each foreign root")
	count(&changed.HoldsPerRoot, "holds-per-root", "inserts and reservations, for each foreign root")
	count(&changed.BytesPerRoot, "bytes-per-root", "bytes that the undecided trees of one root may keep in memory")
	count(&changed.StreamWindowBytes, "stream-window-bytes", "unacknowledged bytes on one stream")
	count(&changed.BlockSteps, "block-steps", "steps of work after which a block starts nothing more")
	return command
}
