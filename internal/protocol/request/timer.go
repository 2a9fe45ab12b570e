package request

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// TimerPrefix begins the key of a timer, and contract/name follows. A listing under it is one of timers.
const TimerPrefix = "#timer/"

// TimerIDPrefix begins the id of every firing.
const TimerIDPrefix = "timer-"

// The events, of no contract, that tell a timer's parties that it has been set or removed.
const (
	ScheduledEvent   = "scheduled"
	UnscheduledEvent = "unscheduled"
)

// ContractSigner returns the name under which a contract submits its timers' firings. No member can have it, or any
// beginning of it, so it makes no key of a member's whatever a contract joins to it.
func ContractSigner(ledger, contract string) string { return "@" + ledger + ":" + contract }

// SplitContractSigner takes such a name apart.
func SplitContractSigner(signer string) (ledger, contract string, ok bool) {
	rest, marked := strings.CutPrefix(signer, "@")
	ledger, contract, _ = strings.Cut(rest, ":")
	return ledger, contract, marked && ValidName(ledger) && ValidName(contract)
}

// ValidSubmitter reports whether a name could be a member's, or a contract's for its timers.
func ValidSubmitter(name string) bool {
	_, _, ofContract := SplitContractSigner(name)
	return ofContract || ValidName(name)
}

func checkSubmitter(name string) error {
	if ValidSubmitter(name) {
		return nil
	}
	return CheckName("submitter", name)
}

// Audience returns those who may see an outcome, with its submitter first: its signers, and the parties of its timer.
func Audience(outcome *wire.Outcome) []string {
	if outcome.Firing == nil {
		return outcome.Signers
	}
	return slices.Concat(outcome.Signers, outcome.Firing.Parties)
}

// HoldsTimers reports whether a hold covers every contract/name that has some beginning.
func HoldsTimers(held *wire.HeldTimers, beginning string) bool {
	return slices.ContainsFunc(held.GetPrefixes(), func(prefix string) bool { return strings.HasPrefix(beginning, prefix) })
}

// FlawOfRelease returns nil if a proposal keeps only a part of the hold that its approvers saw.
func FlawOfRelease(held, kept *wire.HeldTimers) *Flaw {
	switch {
	case held == nil || held.Height != kept.GetHeight():
		return flaw(reason.OtherHold)
	case len(kept.Prefixes) > limits.KeptTimerPrefixes:
		return flaw(reason.TooManyKept, limits.KeptTimerPrefixes)
	}
	for _, prefix := range kept.Prefixes {
		if !HoldsTimers(held, prefix) && len(held.Peers) == 0 || len(prefix) > limits.NameBytes+1+limits.TimerNameBytes {
			return flaw(reason.NotHeld, fmt.Sprintf("%.80q", prefix))
		}
	}
	return nil
}
