package ledger

import (
	"cmp"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// listTimers answers with the next timers of which a member is a party. Its pages end as those of keys do, and for the same
// reasons.
func (l *queries) listTimers(who asker, asked *wire.ListQuery) *wire.Answer {
	if prefix := asked.Prefix[len(request.TimerPrefix):]; prefix != "" && len(l.prefixesUnder(prefix)) == 0 {
		name, _, _ := strings.Cut(prefix, "/")
		return &wire.Answer{Fault: l.fault(contract.NotFound, reason.NoContract, l.name, name)}
	}
	listing := appendField(appendField(nil, who.member), asked.Prefix)
	after, ok := l.openCursor(asked.Cursor, listing)
	if !ok {
		return &wire.Answer{Fault: l.fault(contract.Invalid, reason.BadListCursor)}
	}
	a, end, room, full := agenda{l.state}, l.endOfPage(), limits.ListPageBytes, false
	page := &wire.TimerPage{LagMs: a.view().LagMs}
	l.store.Scan(asked.Prefix, after, func(key string, stored []byte) bool {
		l.meter.spent += operationSteps + len(stored)/bytesPerStep
		owner, name, _ := strings.Cut(key[len(request.TimerPrefix):], "/")
		set := decodeTimer(stored)
		isParty := l.members[who.member].GetAuditor() || slices.Contains(set.Parties, who.member)
		if isParty && who.SeesCall(l.name+"/"+owner+"."+set.Method) {
			listed := a.find(owner, name).listed(l.name)
			if a.isHeld(owner, name, set) && listed.Refusal.GetCause() != string(reason.TimerInDoubt) {
				listed.Refusal = l.fault(contract.Unavailable, reason.TimerHeld, l.name)
			}
			page.Timers, room = append(page.Timers, listed), room-listed.SizeVT()
			l.meter.spent += operationSteps
		}
		after, full = key, l.meter.spent >= end || room <= 0 || len(page.Timers) == cmp.Or(int(asked.Limit), limits.ListPageKeys)
		return !full
	})
	answer := &wire.Answer{Timers: page, Page: new(wire.ListPage)}
	if full {
		answer.Page.Cursor = l.sealCursor(after, listing)
	}
	return answer
}

func (t *timer) listed(ledger string) *wire.Timer {
	id, _ := t.next()
	return &wire.Timer{
		Contract: t.contract, Name: t.name, DueMs: t.DueMs, Method: t.Method, OnReject: t.OnReject, Args: t.Args, Parties: t.Parties,
		Submitter: request.ContractSigner(ledger, t.contract), Id: id,
		Attempts: t.progress.GetAttempts(), Refusal: t.progress.GetRefusal(), Rejection: t.progress.GetRejection(),
	}
}
