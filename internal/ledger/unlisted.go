package ledger

import (
	"encoding/binary"
	"slices"
	"strconv"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut may go back further than a peer's records, or the ledger may open without that peer. Their deals of that period cannot be
// listed, and neither end may take that for there having been none.
//
// The ledger that was cut runs no call that may be of the period. A UUIDv7 says when it was made. Any other id could be, so none
// runs until the ledger's operators say that members have looked for their calls on the peer.
//
// The peer knows which of its own blocks the other has never heard of. It calls no commit of those applied there.

// Each of these marks is followed by a peer. Its value is the number of that peer's latest cut when it was made, since what holds
// after one cut may not after the next.
const (
	// listedPrefix ends in an id's key. The commit is from a period that the peer has missed, but one of the two had a record.
	listedPrefix = "#lr/"
	// missedPrefix ends in the same. The peer has missed the commit, though it had heard of its block.
	missedPrefix = "#lm/"
	// periodPrefix ends in the place of a period among those that the peer has missed.
	periodPrefix = "#lmp/"
)

func (v peerLosses) mark(prefix, key string) {
	v.l.store.Set(prefix+v.Peer()+"/"+key, binary.AppendUvarint(nil, uint64(v.Cuts)))
}

// marked returns the value of a mark, or 0.
func (v peerLosses) marked(prefix, key string) uint64 {
	cuts, _ := binary.Uvarint(v.l.store.Get(prefix + v.Peer() + "/" + key))
	return cuts
}

// mayBeUnlisted reports whether an id with no final outcome here may have committed in a period that some peer has not listed.
func (l *losses) mayBeUnlisted(id string) bool {
	return slices.ContainsFunc(l.charter.Cut.GetUnlisted(), func(period *wire.Unlisted) bool {
		dateMs, dated := request.IDDate(id)
		return dated && dateMs <= period.UntilMs || !dated && period.Unreconciled
	})
}

// isUnlisted is mayBeUnlisted for an id that may be known. A lost block may have committed a later attempt than a refused one.
func (l *ids) isUnlisted(id string, used *usedID) bool {
	refused := used != nil && used.outcome.Status == wire.Status_STATUS_REFUSED
	return l.has(rule.UnlistedDoubted) && l.mayBeUnlisted(id) && (used == nil || refused) ||
		refused && l.isInherited(used.outcome.Signers[0], id)
}

// isInherited reports whether the ledger's predecessor may have used an id. A peer can say so after the id has been refused here.
func (l *ids) isInherited(submitter, id string) bool {
	return l.has(rule.PaidCallsWait) && l.usedByPredecessor(submitter, id)
}

// unlistedOutcome is what stands for such a call. Unless its date bars it for good, it says that the call may yet run.
func (l *ids) unlistedOutcome(call *request.Call) *wire.Outcome {
	outcome := unstarted(call, wire.Status_STATUS_TOO_OLD)
	dateMs, dated := request.IDDate(call.Id)
	bars := func(period *wire.Unlisted) bool { return dated && dateMs <= period.UntilMs && !period.Unheard }
	if !slices.ContainsFunc(l.charter.Cut.GetUnlisted(), bars) && !l.isInherited(call.Signers[0], call.Id) {
		outcome.Standing = &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN} // Earlier clients would refuse a new field.
	}
	return outcome
}

// emitDecision returns the leaf for the memo. A tree that the cut has left undecided may have committed on a peer that has
// not listed it, or have been paid by a port. Its refusal is then only remembered, for the day when the id can run again.
func (l *ids) emitDecision(outcome *wire.Outcome) []byte {
	shown := l.veil(outcome)
	if outcome.Fault.GetCause() == string(reason.CutOff) && !outcome.DryRun && l.isUnlisted(outcome.Id, nil) {
		shown = &wire.Outcome{
			Signers: outcome.Signers, Id: outcome.Id, Intent: outcome.Intent, Method: outcome.Method, Attempt: outcome.Attempt,
			Status: wire.Status_STATUS_TOO_OLD, ExpiresMs: outcome.ExpiresMs, Repeated: true, Firing: outcome.Firing,
		}
	}
	if shown == nil {
		return l.emitOutcome(outcome)
	}
	l.emitOutcome(shown)
	return encode(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}})
}

// noteUnlisted takes the peer's Done after this ledger's own cut.
func (v peerLosses) noteUnlisted(unlistedMs int64) {
	l, state := v.l, v.l.changeCut()
	period := &wire.Unlisted{Peer: v.Peer(), Unreconciled: l.has(rule.UnlistedDoubted)}
	period.UntilMs = min(unlistedMs, l.clock.TimeMs)
	if period.Unreconciled { // A later time would bar new ids.
		period.GraceMs = min(limits.IDGraceMs, l.clock.TimeMs-period.UntilMs) // A submitter's clock may have been ahead.
		period.UntilMs += period.GraceMs
	}
	state.Unlisted = slices.DeleteFunc(state.Unlisted, func(u *wire.Unlisted) bool {
		covered := u.UntilMs <= period.UntilMs && u.UntilMs-u.GraceMs <= period.UntilMs-period.GraceMs
		return u.Peer == v.Peer() && (u.Unheard || unlistedMs > 0 && covered)
	})
	if unlistedMs > 0 {
		state.Unlisted = append(state.Unlisted, period)
	}
}

// noteUnheard comes as a closed ledger opens or is cut again, for the ledgers that it has expelled in order to open. That goes
// for a whole cut too, since only they could have shown that it is not.
func (l *losses) noteUnheard() {
	state := l.changeCut()
	for _, name := range l.judgedSinceCut() {
		if other := l.streams[name]; other == nil || !other.isStranger() && !l.lossesWith(other).heard() {
			state.Unlisted = append(state.Unlisted, &wire.Unlisted{Peer: name, UntilMs: l.clock.TimeMs, Unreconciled: true, Unheard: true})
		}
	}
}

func (l *losses) checkReconciled(peer string) *wire.Fault {
	if l.mayBeStranger(l.streams[peer]) || l.hasOpenList(l.streams[peer]) {
		return nil
	}
	if !slices.ContainsFunc(l.charter.Cut.GetUnlisted(), func(u *wire.Unlisted) bool { return u.Peer == peer && u.Unreconciled }) {
		return l.fault(contract.Invalid, reason.NoChange)
	}
	return nil
}

func (l *trees) reconcile(peer string) {
	if p := l.streams[peer]; l.mayBeStranger(p) {
		p.Restart.Stranger = true
	}
	if p := l.streams[peer]; l.hasOpenList(p) {
		l.closeList(p)
	}
	for _, period := range l.changeCut().GetUnlisted() {
		period.Unreconciled = period.Unreconciled && period.Peer != peer
	}
}

// noteHeard gives a new Restart the peer's last block whose commits this ledger has had.
func (v peerLosses) noteHeard(before *ledgerpb.Restart) {
	r := v.Restart
	if !v.l.has(rule.UnlistedDoubted) {
		return
	}
	if before != nil && before.HeardHeight != nil && !before.HeardAll {
		r.HeardHeight, r.HeardEpoch = before.HeardHeight, before.HeardEpoch
		return
	}
	encoded := v.Fenced
	if v.Latest != nil {
		encoded = v.Latest.Header
	}
	header, _ := anchor.Decode(encoded) // This ledger has checked it.
	r.HeardHeight, r.HeardEpoch = new(header.GetHeight()), header.GetEpoch()
}

// missed is nil unless the peer has lost commits of this ledger's whose records are gone.
func (v levelling) missed() *ledgerpb.Missed {
	theirs := v.Restart.Theirs
	untilMs := v.sentLog.unlistedMs(theirs.TakenEnds)
	if untilMs == 0 || !theirs.OwnCut || theirs.HeardHeight == nil || v.Cuts == 0 {
		return nil
	}
	heard, handovers := *theirs.HeardHeight, v.l.charter.Handovers
	for _, handover := range handovers[min(theirs.HeardEpoch, uint64(len(handovers))):] { // A cut has heights used again.
		heard = min(heard, decodeStored(handover.Header, &wire.Header{}).Height)
	}
	return &ledgerpb.Missed{AfterHeight: heard, LastHeight: v.l.chain.Height, UntilMs: untilMs, Gone: v.sentLog.Gone}
}

func (v peerLosses) addMissed(period *ledgerpb.Missed) {
	v.mark(periodPrefix, strconv.Itoa(len(v.Missed)))
	v.Missed = append(v.Missed, period)
}

// regainMissed takes back from the peer what this ledger's cut has lost of that. The heights after the cut are other blocks.
func (v levelling) regainMissed(all []*ledgerpb.Missed) {
	for _, m := range all[:min(len(all), limits.Cuts)] {
		same := func(own *ledgerpb.Missed) bool { return own.AfterHeight == m.AfterHeight && own.UntilMs == m.UntilMs }
		if !slices.ContainsFunc(v.Missed, same) {
			last := min(m.LastHeight, decodeStored(v.l.charter.Cut.Header, &wire.Header{}).Height)
			v.addMissed(&ledgerpb.Missed{AfterHeight: m.AfterHeight, LastHeight: last, UntilMs: m.UntilMs, Gone: m.Gone})
			v.markListedAgain(m)
		}
	}
}

// markListedAgain is for the records that the peer was sent in lost blocks. This ledger's state is older, so it still has them.
func (v levelling) markListedAgain(m *ledgerpb.Missed) {
	var listed []*ledgerpb.Commit
	v.l.store.Scan(v.sentLog.prefix, v.sentLog.past(m.Gone), func(_ string, value []byte) bool {
		record := decodeStored(value, &ledgerpb.Record{})
		v.l.meter.spent += len(value) / bytesPerStep
		if record.TimeMs <= m.UntilMs {
			listed = append(listed, record.Commits...)
		}
		return record.TimeMs <= m.UntilMs
	})
	for _, commit := range listed {
		v.mark(listedPrefix, idKey(commit.Signers[0], commit.Id))
	}
}

// noteListed follows the sending of a record. The peer answers for its commits itself.
func (v levelling) noteListed(record *ledgerpb.Record) {
	missed := v.missed()
	for _, commit := range record.Commits {
		if missed != nil && record.TimeMs <= missed.UntilMs {
			v.mark(listedPrefix, idKey(commit.Signers[0], commit.Id))
		}
	}
}

// noteKept takes a record of commits that the peer has applied. It may have settled them, and never heard of their blocks.
func (v levelling) noteKept(record *ledgerpb.Record) {
	if !v.l.has(rule.UnlistedDoubted) || len(v.Missed) == 0 && v.missed() == nil {
		return
	}
	for _, commit := range v.sound(slices.Clone(record.Commits)) {
		if used := v.l.lookUp(commit.Signers[0], commit.Id); !used.undecided() && !v.l.isAnotherRun(used, commit) {
			v.mark(listedPrefix, idKey(commit.Signers[0], commit.Id))
		}
	}
}

// sayStillHeld follows a Done with missed blocks. This ledger may have heard of a block and yet have left some of its batches
// waiting. Their commits are for trees that it still holds.
func (v levelling) sayStillHeld() {
	v.trees.each(func(p *presence) {
		if p.mayHaveCommitted() {
			v.say(&ledgerpb.Levelling{StillHeld: p.doubt()})
			v.ToldIn = v.Filling()
		}
	})
}

func (v levelling) takeStillHeld(held *ledgerpb.Doubt) {
	tree := held.Tree
	if tree == nil || len(v.Missed) == 0 || len(v.sound([]*ledgerpb.Commit{tree})) == 0 {
		return
	}
	used := v.l.lookUp(tree.Signers[0], tree.Id)
	if used.undecided() || used.outcome.Height > v.Missed[len(v.Missed)-1].AfterHeight {
		return
	}
	if used.outcome.DecidedMs == 0 || used.outcome.StartedMs == held.StartedMs {
		v.mark(missedPrefix, idKey(tree.Signers[0], tree.Id))
	}
}

// hasMissed reports whether a commit has gone unlisted since the latest cut after which the peer may lack it.
func (v peerLosses) hasMissed(key string, outcome *wire.Outcome) bool {
	if len(v.Missed) == 0 {
		return false
	}
	latest := v.marked(missedPrefix, key)
	for i, m := range v.Missed {
		if m.AfterHeight < outcome.Height && outcome.Height <= m.LastHeight && outcome.DecidedMs <= m.UntilMs {
			latest = max(latest, v.marked(periodPrefix, strconv.Itoa(i)))
		}
	}
	return latest > 0 && v.marked(listedPrefix, key) < latest
}

// noteMissed completes the outcome of a commit. An old id keeps no proof to say who took part, so that is just not called
// applied.
func (l *ids) noteMissed(key string, outcome *wire.Outcome) {
	for _, p := range l.peers {
		switch {
		case !l.lossesWith(p).hasMissed(key, outcome):
		case outcome.DecidedMs == 0:
			outcome.Applied = false
		case slices.Contains(request.LedgersOfProof(outcome.Nonce), p.Peer()) && !slices.Contains(outcome.DroppedBy, p.Peer()):
			outcome.Applied, outcome.DroppedBy = false, append(outcome.DroppedBy, p.Peer())
		}
	}
}
