package request

import (
	"encoding/json"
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

// TimerNews is the data of an event about a timer.
type TimerNews struct {
	Contract string `json:"contract"`
	Timer    string `json:"timer"`
	ID       string `json:"id"`
	DueMs    int64  `json:"due_ms"`
	// Submitter is there if the event does not list its call's signers, since one of them may not see it.
	Submitter string `json:"submitter,omitempty"`
}

// JSON encodes it.
func (n TimerNews) JSON() []byte {
	data, _ := json.Marshal(n) // Strings and an integer cannot fail.
	return data
}

// HiddenSubmitter returns the submitter of an event's call, if that is not its first signer.
func HiddenSubmitter(event *wire.Event) string {
	var news TimerNews
	ofTimer := event.Contract == "" && (event.Name == ScheduledEvent || event.Name == UnscheduledEvent)
	if ofTimer && len(event.Signers) == 1 && !ValidName(event.Signers[0]) {
		_ = json.Unmarshal(event.Data, &news) // A ledger has written it.
	}
	return news.Submitter
}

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

// FlawOfVerdict returns nil if the operators' word on timers in doubt says something, and does not contradict itself.
func FlawOfVerdict(cut *wire.CutState, verdict *wire.TimerVerdict) *Flaw {
	const longest = limits.NameBytes + 1 + limits.TimerNameBytes + 1
	patterns, peer := slices.Concat(verdict.GetFired(), verdict.GetUnfired()), verdict.GetUnheardPeer()
	awaited := func(u *wire.Unlisted) bool { return u.Peer == peer && u.Unheard && !u.Unreconciled && !u.TimersKnown }
	switch {
	case len(patterns) > limits.KeptTimerPrefixes || slices.ContainsFunc(patterns, func(p string) bool { return len(p) > longest }):
		return flaw(reason.TooManyNamed, limits.KeptTimerPrefixes, longest)
	case (peer != "" || len(patterns) == 0 && verdict.GetReachedMs() <= 0) && !slices.ContainsFunc(cut.GetUnlisted(), awaited):
		return flaw(reason.NotUnheard, fmt.Sprintf("%.80q", peer))
	}
	for i, pattern := range patterns {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		for j, other := range patterns {
			if i != j && (other == pattern || isPrefix && strings.HasPrefix(other, prefix)) {
				return flaw(reason.NamedTwice, pattern, other)
			}
		}
	}
	return nil
}
