package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func (app App) proposeTimers() *cobra.Command {
	var except []string
	command := app.proposal("timers LEDGER", "Release the timers that are held after a cut",
		"timers repos --except repo/mature/loan7 --out release.proposal", 0,
		func(proposal *wire.Proposal, _ []string, now standing) error {
			if now.HeldTimers == nil {
				return fmt.Errorf("%s holds no timers, so %w", now.Ledger, errNoChange)
			}
			kept := &wire.HeldTimers{Height: now.HeldTimers.Height, Prefixes: except}
			if err := request.FlawOfRelease(now.HeldTimers, kept).Err(); err != nil {
				return usageError("%v", err)
			}
			proposal.Change = &wire.Proposal_HeldTimers{HeldTimers: kept}
			return nil
		})
	command.Flags().StringArrayVar(&except, "except", nil,
		"go on holding the timers whose contract/name begins with this `prefix`; it may be repeated")
	return command
}

func describeRelease(t table, kept *wire.HeldTimers) {
	t.row("Change", fmt.Sprintf("RELEASE the held timers, which were set up to block %d", kept.GetHeight()))
	t.row("  those that are due", "fire at once, even if a lost block had removed them, or had the payment that they collect")
	for _, prefix := range kept.GetPrefixes() {
		t.row("  still held", fmt.Sprintf("those that begin with %q", prefix))
	}
	for _, peer := range kept.GetPeers() {
		t.row("  has no effect", fmt.Sprintf("it names the peer %q, but a release frees the timers that wait for any peer", peer))
	}
}
