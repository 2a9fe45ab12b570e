package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A sender that has yet to learn of this ledger's lag (behind.go) may send a stamp far ahead of its time. To wait for that
// would hold up the decisions that follow. But the stamp is needed only by what builds on the batch, and a ledger may always
// refuse a tree. So such a batch is consumed without its stamp, and each call, result, vote and failure in it refuses its tree.
// The acknowledgement then shows the lag.
//
// A decision cannot be refused, so a batch that has one still waits. So does one with nothing in it that needs a stamp.

// waitsForStamp reports whether a batch must be left until this ledger's time is later.
func (l *Ledger) waitsForStamp(from *peer, batch *stream.Inbound) bool {
	return batch.Stamp > l.latestStamp() && !l.declines(from, batch)
}

func (l *Ledger) declines(from *peer, batch *stream.Inbound) bool {
	if latest := l.latestStamp(); batch.Stamp <= latest || batch.Stamp-latest <= longestWaitMs || !l.has(rule.EarlyWorkDeclined) {
		return false
	}
	present := func(serial uint64) bool { return from.trees.bySerial.Get(serial) != nil }
	decides := len(batch.Commits)+len(batch.Levelling) > 0 || slices.ContainsFunc(batch.Aborts, present)
	return !decides && (batch.HasWork() || len(batch.Aborts) > 0)
}

func (l *Ledger) declineWork(from *peer, batch *stream.Inbound) {
	refuse := func(p *presence) {
		if p != nil && !p.Failed {
			l.failTree(p, l.clocksDiffer(from.Peer(), l.name), nil)
		}
	}
	for i := range batch.CallCount() {
		if call := l.readCall(from, batch, i); call != nil {
			l.onCall(from, call, l.clocksDiffer(from.Peer(), l.name))
		}
	}
	for _, vote := range batch.Votes {
		refuse(l.onNotice(from, vote.Serial))
	}
	for _, result := range batch.Results {
		refuse(l.presenceOf(result.Root, result.Serial))
	}
	for _, failure := range batch.Failures {
		refuse(l.presenceOf(failure.Root, failure.Serial))
	}
}
