package stream

import (
	"slices"
	"strings"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// Every field that another ledger sends is bounded here, before the ledger sees it. A sound ledger sends nothing that
// fails, so whatever does is dropped without an answer, and counted. Its tree then cannot commit, and ends at its deadline.

// screen drops the messages of a batch that are malformed, apart from its calls, which are judged as they are decoded.
func screen(batch *Inbound) *Inbound {
	if !listsCommits(batch) {
		return ignored() // Only before rule.MessagesReadApart.
	}
	if slices.ContainsFunc(batch.Proofs, func(proof []byte) bool { return len(proof) > limits.ProofBytes }) {
		batch.Proofs = nil
		batch.Unread++
	}
	before := len(batch.Results) + len(batch.Votes) + len(batch.Failures)
	batch.Results = slices.DeleteFunc(batch.Results, func(r *ledgerpb.Result) bool { return !soundResult(r) })
	batch.Votes = slices.DeleteFunc(batch.Votes, func(v *ledgerpb.Vote) bool { return !soundTrace(v.Trace) || !soundAsks(v.Asks) })
	batch.Failures = slices.DeleteFunc(batch.Failures, func(f *ledgerpb.Failure) bool {
		return !soundFault(f.Fault) || !soundTrace(f.Trace)
	})
	batch.Unread += before - len(batch.Results) - len(batch.Votes) - len(batch.Failures)
	return batch
}

func listsCommits(batch *Inbound) bool {
	return batch.Version == limits.Version && len(batch.Counted) == len(batch.Commits)
}

// ignored stands for a batch that is consumed unread.
func ignored() *Inbound { return &Inbound{Batch: &ledgerpb.Batch{WantsAcknowledgement: true}} }

// soundCall also makes sure that a ledger speaks only for its own contracts.
func soundCall(c *ledgerpb.Call, source, destination string) bool {
	called, _, _, named := request.SplitMethod(c.Method)
	caller, contract, _ := strings.Cut(c.Caller, "/")
	depth := len(c.Path)
	return named && called == destination && caller == source && request.ValidName(contract) && request.ValidName(c.ReplyTo) &&
		depth > 0 && soundPath(c.Path) && len(c.Awaited) == depth && len(c.Lineage) == depth && len(c.Hops) <= depth &&
		soundHops(c.Hops) && len(c.Token) == limits.TokenBytes && len(c.Args) <= limits.ArgsBytes &&
		len(c.Marks) <= depth*limits.FanOut && soundTree(c.Tree) && soundTrace(c.Trail)
}

func soundTree(t *ledgerpb.Tree) bool {
	if len(t.Signers) == 0 || len(t.Signers) > limits.Signers || len(t.Keys) != len(t.Signers)*limits.FingerprintBytes {
		return false
	}
	for i, signer := range t.Signers {
		if !soundSigner(t, signer) || slices.Contains(t.Signers[:i], signer) {
			return false
		}
	}
	if len(t.Actors) > 2*len(t.Signers) || slices.ContainsFunc(t.Actors, func(a *wire.Actor) bool { return !soundActor(a, t) }) {
		return false
	}
	misnamed := func(ledger string) bool { return !request.ValidName(ledger) }
	if max(len(t.Latecomers), len(t.Expelled)) > limits.Latecomers || slices.ContainsFunc(t.Latecomers, misnamed) ||
		slices.ContainsFunc(t.Expelled, misnamed) {
		return false
	}
	deadline := t.LeaseEnd - t.StartedMs - limits.LeaseGraceMs
	return request.ValidName(t.Root) && request.ValidID(t.Id) && len(t.SealingKey) <= limits.SealingKeyLimit &&
		len(t.TimerMarks) <= limits.TimerMarksBytes && (t.FormerId == "" || request.ValidID(t.FormerId)) &&
		t.StartedMs > 0 && t.LeaseEnd > 0 && deadline > 0 && deadline <= limits.DeadlineMs
}

func soundActor(a *wire.Actor, t *ledgerpb.Tree) bool {
	return slices.Contains(t.Signers, a.Member) && request.ValidName(a.Name) && len(a.PublicKey) <= identity.LongestKeyBytes
}

// soundSigner lets a contract sign only its own ledger's firings, and nobody else sign those.
func soundSigner(t *ledgerpb.Tree, signer string) bool {
	if t.Firing == nil {
		return request.ValidName(signer)
	}
	ledger, _, ok := request.SplitContractSigner(signer)
	return ok && ledger == t.Root && len(t.Signers) == 1 && len(t.Actors) == 0 && !t.DryRun &&
		len(t.Firing.Parties) <= limits.Parties &&
		!slices.ContainsFunc(t.Firing.Parties, func(party string) bool { return !request.ValidName(party) })
}

func soundPath(path []byte) bool {
	return len(path) <= limits.Depth && !slices.ContainsFunc(path, func(call byte) bool { return call >= limits.FanOut })
}

func soundHops(hops []*ledgerpb.Hop) bool {
	size := 0
	for _, hop := range hops {
		size += len(hop.Fields)
		if !request.ValidName(hop.Ledger) {
			return false
		}
	}
	return len(hops) <= limits.Depth && size <= limits.ArgsBytes
}

func soundResult(r *ledgerpb.Result) bool {
	return soundPath(r.Path) && soundHops(r.Hops) && len(r.Value) <= limits.ArgsBytes
}

func soundAsks(asks []*ledgerpb.Ask) bool {
	return len(asks) <= limits.PortAsks && !slices.ContainsFunc(asks, func(ask *ledgerpb.Ask) bool {
		return !request.ValidName(ask.Port) || len(ask.Id) != 0 && len(ask.Id) != limits.PortIDBytes
	})
}

func soundFault(f *wire.Fault) bool {
	_, _, _, named := request.SplitMethod(f.GetMethod())
	words := len(f.GetReason())
	for _, detail := range f.GetDetails() {
		words += len(detail)
	}
	return request.ValidName(f.GetCode()) && request.ValidName(f.Ledger) && (named || f.Method == "") &&
		(f.Cause == "" || request.ValidName(f.Cause)) && len(f.Details) <= limits.Details && words <= limits.ReasonBytes &&
		f.RetryAfterMs >= 0 && f.RetryAfterMs <= limits.RetryAfterMs && soundPath(f.Path)
}

// soundTrace makes sure that one ledger's spans cannot make a whole trace unreadable.
func soundTrace(trace []byte) bool {
	const leastSpan = 8
	options := untrusted.Options{SmallParts: len(trace) / leastSpan}
	return len(trace) == 0 || len(trace) <= limits.TraceBytes && options.Accepts(trace, anyTrace)
}

var anyTrace = &wire.Trace{}
