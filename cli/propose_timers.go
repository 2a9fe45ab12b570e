package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

func (app App) proposeTimers() *cobra.Command {
	var except []string
	var catchUp bool
	verdict := new(wire.TimerVerdict)
	command := app.proposal("timers LEDGER", "Release the timers that are held after a cut, or decide on those in doubt",
		"timers repos --except repo/mature/loan7 --out release.proposal", 0,
		func(proposal *wire.Proposal, _ []string, now standing) error {
			own := proto.CloneOf(verdict)
			if catchUp {
				own.ReachedMs = time.Now().UnixMilli() // The ledger goes no further than its own time.
			}
			if own.SizeVT() > 0 {
				return proposeVerdict(proposal, own, now)
			}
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
	const named = "; a final * makes it a prefix, and it may be repeated"
	command.Flags().StringArrayVar(&verdict.Fired, "fired", nil, "end the timer in doubt with this `contract/name` as a split"+named)
	command.Flags().StringArrayVar(&verdict.Unfired, "unfired", nil, "let the timer in doubt with this `contract/name` fire"+named)
	command.Flags().StringVar(&verdict.UnheardPeer, "unheard", "",
		"let any call set timers again, since no lost call will be made again whose timers have fired on this `peer`")
	command.Flags().BoolVar(&catchUp, "catch-up", false, "after an outage, let all the timers fire that are due by now")
	for _, flag := range []string{"fired", "unfired", "unheard", "catch-up"} {
		command.MarkFlagsMutuallyExclusive("except", flag)
	}
	return command
}

func proposeVerdict(proposal *wire.Proposal, verdict *wire.TimerVerdict, now standing) error {
	if !rule.TimersKeepPlaces.In(now.Format) {
		return fmt.Errorf("%s must first switch to format %d", now.Ledger, rule.TimersKeepPlaces)
	}
	// What validators agree on has no height. One's word will do, since the ledger judges the verdict itself.
	witness, _, err := now.session.inspect(now.ctx, now.Ledger)
	if err != nil {
		return err
	}
	if err := request.FlawOfVerdict(witness.Cut, verdict).Err(); err != nil {
		return usageError("%v", err)
	}
	verdict.Height, proposal.Change = witness.Height, &wire.Proposal_TimerVerdict{TimerVerdict: verdict}
	return nil
}

func describeTimerVerdict(t table, verdict *wire.TimerVerdict) {
	t.row("Change", fmt.Sprintf("DECIDE on timers, which were set up to block %d", verdict.GetHeight()))
	if ms := verdict.GetReachedMs(); ms > 0 {
		t.row("  due by "+timestamp(ms), "fire at once, so approve only if that time has passed by your own clock")
	}
	for _, name := range verdict.GetFired() {
		t.row("  has fired", fmt.Sprintf("%q ends as a split, and never fires", name))
	}
	for _, name := range verdict.GetUnfired() {
		t.row("  has not fired", fmt.Sprintf("%q fires, and pays twice if that is wrong", name))
	}
	if peer := verdict.GetUnheardPeer(); peer != "" {
		t.row("  unheard peer", fmt.Sprintf("any call may set timers, so one that fired on %q may fire again with its call", peer))
	}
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
