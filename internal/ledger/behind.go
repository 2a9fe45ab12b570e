package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A peer whose clocks are behind cannot tell this ledger's horizon from a false stamp. It would leave the batch waiting, and with
// it every decision that frees its holds. So the sender does not let it come to that.
//
// A call, a result, a vote, a commit or a rejection can depend on a write that a lapse let through. So can the abort of a tree
// that was rejected or rehearsed: its answer counts, and whoever takes its locks next comes after it. Acknowledgements, refusals
// and the aborts of refused trees need no stamp. While a peer's time is well short of the horizon, the trees that would send it
// one of the first kind are refused instead.
//
// Safety does not rest on knowing the peer's time. Whatever may depend on a lapse is stamped, and the receiver judges that.
// A peer that lies about its time has only the trees refused in which it takes part.

// longestWaitMs is how long clocks that agree as well as is assumed can keep a batch waiting.
const longestWaitMs = limits.LeaseGraceMs

// behind reports whether a peer would leave a batch with the horizon waiting for longer than that.
func (l *peering) behind(p *peer) bool {
	return l.has(rule.LagsMeasured) && l.clock.Horizon > l.clock.TimeMs-p.LagMs+limits.StampSlackMs+longestWaitMs
}

// lagIsStale reports whether a lag that could refuse trees must be measured again, since the clocks may have been put right.
// Each block of an idle ledger adds StallMs to its active time, so that one asks in every block.
func (l *peering) lagIsStale(p *peer) bool {
	return l.has(rule.LagsMeasured) && p.LagMs > longestWaitMs && !p.Expelled && l.clock.ActiveMs-p.HeardMs >= limits.StallMs
}

// noteLagOfVoter matters if a third ledger has called the voter, which then acknowledges nothing. It voted after the tree began.
func (l *peering) noteLagOfVoter(from *peer, vote *ledgerpb.Vote, theirs *wire.Header) {
	if theirs.TimeMs >= l.clock.Horizon || !l.has(rule.VotesShowLags) {
		return
	}
	l.inTurn() // That holds for every vote of the batch, so no trial goes by a lag that another vote changes.
	if p := l.rooted.bySerial.Get(vote.Serial); p != nil {
		from.LagMs = max(from.LagMs, p.Tree.StartedMs-max(theirs.TimeMs, 0))
	}
}

// leftBehind is why a tree is refused that needs such a peer. The probe will show whether its clocks have been put right.
func (l *peering) leftBehind(p *peer) *wire.Fault {
	l.inTurn()
	p.ProbeAgain(l.clock.ActiveMs)
	return l.clocksDiffer(l.name, p.Peer())
}

func (l *peering) clocksDiffer(ahead, behind string) *wire.Fault {
	fault := l.fault(contract.Deadline, reason.ClocksDiffer, ahead, behind)
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}

// mayDepend notes that a message for a peer may depend on any lapse that this ledger has heard of.
func (l *peering) mayDepend(to *peer) { to.stamp = l.clock.Horizon }

// refusalsKept is how many refused trees a root remembers, for the participants that report late.
const refusalsKept = 1024

// stampAbort is for a tree that is being decided here.
func (l *peering) stampAbort(to *peer, serial uint64, status wire.Status) {
	switch kept := l.clock.Refused; {
	case status != wire.Status_STATUS_REFUSED:
		l.mayDepend(to)
	case l.has(rule.RefusalsRemembered):
		if len(kept) == 0 || kept[len(kept)-1] != serial {
			l.clock.Refused = append(l.clock.Refused[max(len(kept)+1-refusalsKept, 0):], serial)
		}
	case l.behind(to):
		if to.refused == nil {
			to.refused = map[uint64]bool{}
		}
		to.refused[serial] = true
	}
}

// stampLateAbort is for a tree that the root has forgotten. It may have been rejected for what it read on that peer, so the
// abort is stamped even if it must then wait, unless the tree is known to have been refused.
func (l *peering) stampLateAbort(to *peer, serial uint64) {
	if spared := to.refused[serial] || l.behind(to) && slices.Contains(l.clock.Refused, serial); !spared {
		l.mayDepend(to)
	}
}

// takeStamp returns the stamp of the block's batches for a peer.
func (l *peering) takeStamp(to *peer) int64 {
	stamp := to.stamp
	to.stamp, to.refused = 0, nil
	if !l.has(rule.LagsMeasured) {
		return l.clock.Horizon
	}
	return stamp
}
