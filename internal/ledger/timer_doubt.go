package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A lost call that is made again may set its timers in another order, or set more or fewer. Their ids then say how many have
// fired, but not which. So a firing also carries marks, which peers keep with its commit. They show whether the timer that now
// has its place has the same name, the same arguments, and the same time or delay. None of those would do without the place,
// since they may come from a counter or the clock.
//
// If some lost firing is not matched in that way, all the timers that the call now sets for that method are in doubt. That holds
// even if as many have fired, since the call may now leave out the very timers that have. Such a timer waits until its contract
// sets it again or removes it, or the operators say whether it has fired.

const (
	markBytes = limits.TimerMarksBytes / 4
	// lostMarksPrefix is followed by the key of a lost firing's id.
	lostMarksPrefix = "#marks/"
)

// marksFor returns two marks of a timer's own, and then two of the timer with which a call began its chain.
func (h timerHost) marksFor(name string, set *ledgerpb.SetTimer) (marks []byte) {
	t := h.segment.presence.Tree
	if !h.ledger.has(rule.TimersKeepPlaces) {
		return nil
	}
	for kind, ms := range []int64{set.DueMs, set.DueMs - t.StartedMs} {
		when := binary.AppendVarint([]byte{byte(kind)}, ms)
		// A peer does not know the call's id, so it cannot test a guess at the terms.
		digest := identity.Hash("calltree timer's terms", []byte(t.Id), []byte(set.Id), []byte(name), set.Args, when)
		marks = append(marks, digest[:markBytes]...)
	}
	if t.Root == h.ledger.name && len(t.TimerMarks) > 0 {
		marks = append(marks, t.TimerMarks[len(t.TimerMarks)-2*markBytes:]...)
	}
	return marks
}

func (a agenda) noteLostMarks(key string, marks []byte) {
	if len(marks) > 0 && len(marks) <= limits.TimerMarksBytes {
		a.l.store.Set(lostMarksPrefix+key, slices.Clone(marks))
	}
}

// repeatedPrefix is followed by contract/stem. The value is how many timers a call that may have run before has set with that
// stem. The same key, followed by a mark, says that one of them has that mark.
const repeatedPrefix = "#repeated/"

func repeatedKey(contract, id string) string { return repeatedPrefix + contract + "/" + stemOf(id) }

func markKey(contract, id string, mark []byte) string {
	return fmt.Sprintf("%s/%x", repeatedKey(contract, id), mark)
}

// isMatched reports whether a lost firing is that of a timer with some stem, or has come of such a timer.
func (a agenda) isMatched(contract, lost, withStem string) bool {
	key := lostMarksPrefix + idKey(request.ContractSigner(a.l.name, contract), lost)
	for mark := range slices.Chunk(slices.Concat(a.l.store.Get(key), a.l.store.Get(key+onRejectSuffix)), markBytes) {
		if a.l.store.Get(markKey(contract, withStem, mark)) != nil {
			return true
		}
	}
	return false
}

// lostFirings returns the ids of a contract's timers, with some beginning, of which a peer or a port has said that they fired in
// lost blocks. A predecessor's are not among them, since it has left only their hashes.
func (a agenda) lostFirings(contract, beginning string) map[string]bool {
	l, signer, lost := a.l, request.ContractSigner(a.l.name, contract), map[string]bool{}
	note := func(id string) {
		l.meter.spent += replaySteps
		lost[strings.TrimSuffix(id, onRejectSuffix)] = true
	}
	scan := func(prefix string, counts func(value []byte) bool) {
		prefix += idKey(signer, "")
		l.store.Scan(prefix+beginning, "", func(key string, value []byte) bool {
			if counts(value) {
				note(strings.Clone(key[len(prefix):]))
			}
			return true
		})
	}
	scan(droppedPrefix, func(value []byte) bool {
		return slices.Contains(decodeStored(value, &wire.Applied{}).DroppedBy, l.name)
	})
	for _, p := range l.peers {
		if p.Telling.GetClaims() > 0 {
			scan(claimPrefix+p.Peer()+"/", func([]byte) bool { return true })
		}
	}
	for _, book := range l.ports {
		for deal := range book.AllSuspects {
			l.meter.spent++
			if deal.Root == l.name && deal.Submitter == signer && strings.HasPrefix(deal.ID, beginning) {
				note(deal.ID)
			}
		}
	}
	return lost
}

// hasLostKin reports whether a lost firing is that of a timer with some id of format 7, or of its successor in a later format.
func (a agenda) hasLostKin(contract, id string) bool {
	a.l.inTurn()
	return len(a.lostFirings(contract, familyOf(id))) > 0
}

// awaitsLostFirings reports whether a port or a peer may yet name more of those.
func (a agenda) awaitsLostFirings() bool {
	return slices.ContainsFunc(a.l.ports, func(book *orders.Book) bool { return book.UnsaidMs() > 0 }) ||
		slices.ContainsFunc(a.l.peers, func(p *peer) bool { return p.Telling.GetAwaitedMs() > 0 })
}

func (a agenda) firedBeforeFounding(contract, id string) bool {
	signer := request.ContractSigner(a.l.name, contract)
	return a.l.predecessor.exists &&
		(a.l.store.Get(usedKey(signer, id)) != nil || a.l.store.Get(usedKey(signer, id+onRejectSuffix)) != nil)
}

// kinOf returns the beginning of the ids that show that the tree which has set a timer has run before. A firing that stays on
// this ledger leaves no trace, so the timers that a call has led to count too.
func kinOf(set *ledgerpb.SetTimer) string {
	if set.Chained {
		return stemOf(set.Id)
	}
	return familyOf(set.Id)
}

// mayRepeat reports whether a tree may have set a timer before. One of this ledger's own has waited for the ports and the peers.
func (a agenda) mayRepeat(t *ledgerpb.Tree, contract string, set *ledgerpb.SetTimer) bool {
	a.l.inTurn()
	rootHasLost := t.Root != a.l.name && (a.l.streams[t.Root].Cuts > 0 || a.l.predecessor.exists)
	return rootHasLost && a.awaitsLostFirings() || a.firedBeforeFounding(contract, set.Id) ||
		len(a.lostFirings(contract, kinOf(set))) > 0
}

func (a agenda) repeated(contract, id string) (count uint64) {
	count, _ = binary.Uvarint(a.l.store.Get(repeatedKey(contract, id)))
	return count
}

// noteRepeated is told of each timer that commits.
func (a agenda) noteRepeated(contract string, set *ledgerpb.SetTimer) {
	if set.Repeats {
		count := max(a.repeated(contract, set.Id), timerPlace(set.Id)+1)
		a.l.store.Set(repeatedKey(contract, set.Id), binary.AppendUvarint(nil, count))
		for mark := range slices.Chunk(set.Marks[:2*markBytes], markBytes) {
			a.l.store.Set(markKey(contract, set.Id, mark), []byte{1})
		}
	}
}

// mayBeAnother reports whether a timer's id may be that of another timer in the lost run of its call.
func (a agenda) mayBeAnother(contract string, set *ledgerpb.SetTimer) bool {
	if !a.l.weighsPaidCalls() {
		return false
	}
	if set.FormerId != "" && a.hasLostKin(contract, set.FormerId) { // That was said only after the timer was set.
		return true
	}
	count := a.repeated(contract, set.Id)
	if count == 0 {
		return false
	}
	a.l.inTurn()
	if a.awaitsLostFirings() {
		return true
	}
	kin := kinOf(set)
	if count == 1 { // What has come of one timer is no evidence against it.
		kin = stemOf(set.Id)
	}
	lost := a.lostFirings(contract, kin)
	for place := range count { // One call has paid for setting so many.
		a.l.meter.spent += replaySteps
		id := idAt(stemOf(set.Id), place)
		if a.firedBeforeFounding(contract, id) {
			lost[id] = true
		}
	}
	isUnmatched := func(id string) bool { return !a.isMatched(contract, id, set.Id) }
	return slices.ContainsFunc(slices.Sorted(maps.Keys(lost)), isUnmatched)
}

func (a agenda) isInDoubt(t *timer) bool {
	return a.mayHaveFired(t) || a.mayBeAnother(t.contract, t.SetTimer)
}

// judgeTimers enacts the operators' word on timers that are in doubt, or on their clock.
func (l firings) judgeTimers(verdict *wire.TimerVerdict) *wire.Fault {
	if flaw := request.FlawOfVerdict(l.charter.Cut, verdict); flaw != nil {
		return l.faultOf(contract.Invalid, flaw.Cause, flaw.Details)
	}
	fired, fault := l.doubtedUnder(verdict.Fired, verdict.Height)
	unfired, other := l.doubtedUnder(verdict.Unfired, verdict.Height)
	if fault != nil || other != nil {
		return cmp.Or(fault, other)
	}
	for _, t := range fired {
		l.endAsSplit(t, request.ContractSigner(l.name, t.contract))
	}
	for _, t := range unfired {
		l.clear(t)
	}
	if all := l.clock.Agenda; all != nil {
		all.ReachedMs = max(all.ReachedMs, min(verdict.ReachedMs, l.clock.TimeMs))
	}
	if verdict.UnheardPeer != "" {
		for _, period := range l.changeCut().Unlisted {
			period.TimersKnown = period.TimersKnown || period.Unheard && period.Peer == verdict.UnheardPeer
		}
	}
	return nil
}

// doubtedUnder returns the timers in doubt that some names or patterns stand for, each of which must stand for one at least.
func (l firings) doubtedUnder(patterns []string, height uint64) (doubted []*timer, _ *wire.Fault) {
	a := agenda{l.state}
	for _, pattern := range patterns {
		prefix, isPrefix := strings.CutSuffix(request.TimerPrefix+pattern, "*")
		keys, before := []string{prefix}, len(doubted)
		if isPrefix {
			keys = keysWith(l.store, prefix)
		}
		for _, key := range keys {
			owner, name, _ := strings.Cut(key[len(request.TimerPrefix):], "/")
			switch t := a.find(owner, name); {
			case t == nil || t.Height > height || !a.isInDoubt(t):
			case l.holds.IsHeld(hold.Target{Key: key}):
				return nil, l.fault(contract.Conflict, reason.TimerInUse, owner+"/"+name)
			default:
				doubted = append(doubted, t)
			}
		}
		if len(doubted) == before {
			return nil, l.fault(contract.Invalid, reason.NotInDoubt, pattern)
		}
	}
	return doubted, nil
}

// clear lets a timer fire. If its id may be another's it gets a new one, which is the same if a cut loses this verdict.
func (l firings) clear(t *timer) {
	a, set := agenda{l.state}, t.SetTimer
	if a.mayBeAnother(t.contract, set) {
		set.Id, set.FormerId, set.Repeats = idInPlaceOf(set.Id), "", false
		event := timerEvent(request.ScheduledEvent, t.contract, t.name, set)
		event.Parties = set.Parties
		l.emitEvent(ownTree(l.name, t.contract, set.Id), event)
	}
	set.ClearedAfterCuts = l.charter.Cuts
	l.holds.Replace(timerKey(t.contract, t.name), hold.Record(encode(set)))
	if rejection := t.progress.GetRejection(); rejection != nil {
		a.putOff(a.find(t.contract, t.name), 1, &ledgerpb.TimerProgress{Rejection: rejection})
	}
}
