package ledger

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Lost blocks may have removed a timer or put it off, and nobody can list those, since such a call need not leave its ledger. A
// record that comes back does nothing, but a timer would: it would default a loan that has been repaid. So every timer that may
// have come back is held, until its contract sets it again or a proposal releases it.
//
// A hold writes nothing for each timer. The queue's cursor passes a held one as if it were running, and a release rewinds that.

// holdContract holds the timers that a contract has set so far, even in trees that have yet to commit.
func (a agenda) holdContract(contract string) {
	prefix := contract + "/"
	others := slices.DeleteFunc(slices.Clone(a.l.charter.HeldTimers.GetPrefixes()), func(held string) bool {
		return strings.HasPrefix(held, prefix)
	})
	prefixes := slices.Sorted(slices.Values(append(others, prefix)))
	a.l.charter.HeldTimers = &wire.HeldTimers{Height: a.l.chain.Height, Prefixes: prefixes, Peers: a.l.charter.HeldTimers.GetPeers()}
}

// holdForPeer comes with a peer's cut. That may have lost the very payment which a timer is to collect. Nothing says beforehand
// which timers reach the peer, so each is held when its firing has.
func (a agenda) holdForPeer(peer string) {
	held := a.l.charter.HeldTimers
	if a.l.has(rule.PeersCutsHold) && a.view().Count > 0 {
		peers := slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(held.GetPeers()), peer))))
		a.l.charter.HeldTimers = &wire.HeldTimers{Height: a.l.chain.Height, Prefixes: held.GetPrefixes(), Peers: peers}
	}
}

// whyHeldForPeer returns nil if a firing may be decided. A timer that a firing has set since is as old as its chain. Only a
// commit knows all its participants, so any rejection that has left this ledger may rest on the peer.
func (a agenda) whyHeldForPeer(t *timer, p *presence, commits bool) *wire.Fault {
	held := a.l.charter.HeldTimers
	if len(held.GetPeers()) == 0 || t.Height > held.Height && !t.Chained {
		return nil
	}
	reached := slices.IndexFunc(p.peers, func(other *peer) bool { return slices.Contains(held.Peers, other.Peer()) })
	switch {
	case reached >= 0:
		return a.l.fault(contract.Unavailable, reason.TimerAwaitsPeer, p.peers[reached].Peer(), a.l.name)
	case !commits && len(p.peers) > 0:
		return a.l.fault(contract.Unavailable, reason.TimerAwaitsPeer, held.Peers[0], a.l.name)
	}
	return nil
}

// awaitsRelease reports whether a firing has been refused in that way, so that there is no use in another.
func (a agenda) awaitsRelease(t *timer) bool {
	return len(a.l.charter.HeldTimers.GetPeers()) > 0 && t.progress.GetRefusal().GetCause() == string(reason.TimerAwaitsPeer)
}

// isSinceLoss reports whether a timer was set after the ledger's latest cut or its founding.
func (a agenda) isSinceLoss(t *timer) bool {
	return a.l.weighsPaidCalls() && t.Height > decodeStored(a.l.charter.Cut.GetHeader(), &wire.Header{}).Height
}

// holdCommitted holds the timers of every contract that has some.
func (a agenda) holdCommitted() {
	for _, q := range a.l.clock.Agenda.GetQueues() {
		if q.Timers > 0 {
			a.holdContract(q.Contract)
		}
	}
}

// holdLockedBy is for an undecided tree that a lost block may have committed.
func (a agenda) holdLockedBy(p *presence) {
	if !holding(p) {
		return
	}
	for _, h := range p.owner.Holds() {
		if rest, isTimer := strings.CutPrefix(h.Key(), request.TimerPrefix); isTimer {
			contract, _, _ := strings.Cut(rest, "/")
			a.holdContract(contract)
		}
	}
}

func (a agenda) isHeld(contract, name string, set *ledgerpb.SetTimer) bool {
	held := a.l.charter.HeldTimers
	return held != nil && set.Height <= held.Height && request.HoldsTimers(held, contract+"/"+name)
}

// mayHaveFired reports whether a timer may have fired in blocks that a cut has lost, and whose commits some peer has not listed.
// Its id has no date, so it waits for the reconciliation as any such id does. No member can say that it has not fired, though. So
// one from before the cut that was due by the end of such a period is barred for as long as a dated id would be,
// unless the operators clear it.
func (a agenda) mayHaveFired(t *timer) bool {
	state := a.l.charter.Cut
	return slices.ContainsFunc(state.GetUnlisted(), func(period *wire.Unlisted) bool {
		// The period is by the peer's time, and a peer runs no call from a root that is further ahead than this.
		wasDue := t.QueuedMs <= period.UntilMs+limits.ClockLeadMs
		isCleared := t.ClearedAfterCuts == a.l.charter.Cuts
		return period.Unreconciled || wasDue && !isCleared && t.Height < decodeStored(state.Header, &wire.Header{}).Height
	})
}

// mayHaveSet names an unheard peer on which a tree's timers may have fired already, since the tree may be a lost one that is
// running again. Such a timer's time may differ from the first one's, so it says nothing. A peer that has been heard has listed
// every firing, and a firing of this ledger's runs only if it is not in doubt.
func (a agenda) mayHaveSet(t *ledgerpb.Tree) (peer string) {
	for _, period := range a.l.charter.Cut.GetUnlisted() {
		dateMs, dated := request.IDDate(t.Id)
		mayRunAgain := t.Root == a.l.name && t.Firing == nil || t.Root != a.l.name && a.l.streams[t.Root].Cuts > 0
		if period.Unheard && !period.TimersKnown && mayRunAgain && (!dated || dateMs <= period.UntilMs) {
			return period.Peer
		}
	}
	return ""
}

// release ends the hold, except on what is kept of it.
func (a agenda) release(kept *wire.HeldTimers) *wire.Fault {
	if flaw := request.FlawOfRelease(a.l.charter.HeldTimers, kept); flaw != nil {
		return a.l.faultOf(contract.Invalid, flaw.Cause, flaw.Details)
	}
	a.l.charter.HeldTimers = nil
	if len(kept.Prefixes) > 0 {
		a.l.charter.HeldTimers = &wire.HeldTimers{Height: kept.Height, Prefixes: kept.Prefixes}
	}
	for _, q := range a.l.clock.Agenda.GetQueues() {
		rewindLines(q)
	}
	return nil
}

// named has a line for each contract with timers, and one for each part of the hold. A release changes them, and so voids a
// reopening that was reviewed before it.
func (a agenda) named() (names []string) {
	for _, q := range a.l.clock.Agenda.GetQueues() {
		if q.Timers > 0 {
			names = append(names, fmt.Sprintf("the timers of contract %s, which number %d", q.Contract, q.Timers))
		}
	}
	slices.Sort(names)
	for _, prefix := range a.l.charter.HeldTimers.GetPrefixes() {
		names = append(names, fmt.Sprintf("no timer under %q fires until it is released or set again", prefix))
	}
	return names
}
