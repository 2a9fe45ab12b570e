package ledger

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A timer is a record under an ordinary exclusive lock, and a firing is an ordinary tree that deletes that record before its
// method runs. So setting, removing and firing a timer commit or roll back with their trees, and no two of them end the same
// timer.
//
// This file has what a method does with timers. agenda.go keeps the committed ones in order, and firing.go starts their trees.

func timerKey(contract, name string) string { return request.TimerPrefix + contract + "/" + name }

// decodeTimer returns nil for no timer.
func decodeTimer(stored hold.Value) *ledgerpb.SetTimer {
	if stored == nil {
		return nil
	}
	return decodeStored(stored.JSON(), &ledgerpb.SetTimer{})
}

func validTimerName(name string) bool {
	return name != "" && len(name) <= limits.TimerNameBytes && utf8.ValidString(name)
}

// weightOf is what a timer counts for against the limits.
func weightOf(set *ledgerpb.SetTimer) int64 { return 1 + int64(set.SizeVT()/limits.TimerUnitBytes) }

// onRejectSuffix follows a timer's id in that of its second firing.
const onRejectSuffix = "-rejected"

func timerEvent(event, contract, name string, set *ledgerpb.SetTimer) *ledgerpb.Emitted {
	news := request.TimerNews{Contract: contract, Timer: name, ID: set.Id, DueMs: set.DueMs}
	return &ledgerpb.Emitted{Name: event, Data: news.JSON()}
}

func isScheduling(e *ledgerpb.Emitted) bool {
	return e.Contract == "" && e.Name == request.ScheduledEvent
}

// Schedule implements contract.Scheduler.
func (h *host) Schedule(name string, atMs int64, method string, args []byte, onReject string, parties []string) {
	if !h.Replaying() {
		timerHost{h}.checkTerms(name, atMs, method, args, onReject, parties)
	}
	if _, replayed := h.begin('t', name); replayed {
		return
	}
	on, t := timerHost{h}, h.segment.presence.Tree
	if peer := (agenda{h.ledger.state}).mayHaveSet(t); peer != "" {
		h.reject(contract.Unavailable, reason.TimerMayRepeat, h.ledger.name, peer)
	}
	switch {
	case parties != nil:
	case t.Firing != nil:
		parties = t.Firing.Parties
	default:
		parties = t.Signers
	}
	key, before := on.lock(name)
	id, former := on.idFor(key, method)
	set := &ledgerpb.SetTimer{
		Id: id, DueMs: atMs, Method: method, Args: args, OnReject: onReject, Height: h.ledger.chain.Height,
		Parties: slices.Compact(slices.Sorted(slices.Values(parties))), Chained: t.Firing != nil, Sponsor: t.Signers[0],
	}
	on.weigh(set, before)
	set.Marks, set.FormerId = on.marksFor(name, set), former
	set.Repeats = former != "" && agenda{h.ledger.state}.mayRepeat(t, h.segment.contract, set)
	value := hold.Record(encode(set))
	h.obey(h.table().Write(h.owner(), h.at, key, value), name)
	kept := len(value)
	if before != nil && h.ledger.has(rule.TimersToldParties) {
		kept += on.announce(request.UnscheduledEvent, name, before)
	}
	h.end('t', name, nil, kept+on.announce(request.ScheduledEvent, name, set))
}

// Unschedule implements contract.Scheduler.
func (h *host) Unschedule(name string) {
	if _, replayed := h.begin('u', name); replayed {
		return
	}
	on, kept := timerHost{h}, 0
	switch key, set := on.lock(name); {
	case set != nil:
		h.obey(h.table().Write(h.owner(), h.at, key, nil), name)
		kept = on.announce(request.UnscheduledEvent, name, set)
	case h.segment.firing().GetName() != name:
		h.reject(contract.NotFound, reason.NoTimer, name)
	}
	h.end('u', name, nil, kept)
}

// Scheduled implements contract.Scheduler.
func (h *host) Scheduled(name string) (atMs int64, found bool) {
	answer, replayed := h.begin('w', name)
	if !replayed {
		if _, set := (timerHost{h}).lock(name); set != nil {
			answer = binary.AppendVarint(nil, set.DueMs)
		}
		h.end('w', name, answer, 0)
	}
	atMs, _ = binary.Varint(answer)
	return atMs, answer != nil
}

// Firing implements contract.Scheduler.
func (h *host) Firing() (firing contract.Firing, found bool) {
	f := h.segment.firing()
	if f == nil {
		return firing, false
	}
	return contract.Firing{Name: f.Name, At: time.UnixMilli(f.DueMs).UTC(), Rejection: f.Rejection, RejectedBy: f.RejectedBy}, true
}

// firing is nil unless a timer has called the segment's method.
func (s *segment) firing() *wire.Firing {
	if s.path != "" {
		return nil
	}
	return s.presence.Attempt.GetFiring()
}

// timerHost has the steps that those operations share.
type timerHost struct{ *host }

// checkTerms runs some of the contract's code, so it comes before its operation begins.
func (h timerHost) checkTerms(name string, atMs int64, method string, args []byte, onReject string, parties []string) {
	h.stopIfOver()
	h.checkName(name)
	switch {
	case atMs < 0 || atMs > limits.LatestTimerMs:
		h.reject(contract.Invalid, reason.BadTimerTime, name)
	case len(args) > limits.TimerArgsBytes || len(parties) > limits.Parties:
		h.reject(contract.Failed, reason.TimerTooLarge, name, limits.TimerArgsBytes, limits.Parties)
	}
	for _, party := range parties {
		if !request.ValidName(party) {
			h.reject(contract.Failed, reason.BadName, "member", party, limits.NameBytes)
		}
	}
	h.checkMethod(h.host, method, args)
	if onReject != "" {
		h.checkMethod(h.host, onReject, args)
	}
}

func (h timerHost) checkName(name string) {
	switch {
	case !h.Follows(rule.Timers):
		h.reject(contract.Failed, reason.NoTimers, h.ledger.name)
	case !validTimerName(name):
		h.reject(contract.Invalid, reason.BadTimerName, limits.TimerNameBytes)
	}
}

// judge is a host that is told why a method cannot take some arguments.
type judge interface {
	contract.Host
	reason.Rejecter
}

func (h timerHost) checkMethod(told judge, method string, args []byte) {
	s := h.segment
	switch handler := h.ledger.program(s.contract, s.ContractVersion).Method(method).(type) {
	case nil:
		told.RejectFor(contract.NotFound, reason.NoMethod, s.contract, method)
	case contract.Checker:
		h.ledger.meter.spent += len(args) / bytesPerStep
		handler.Check(told, args)
	}
}

// lock returns a timer's key, and the timer as the tree sees it.
func (h timerHost) lock(name string) (key string, set *ledgerpb.SetTimer) {
	h.checkName(name)
	key = timerKey(h.segment.contract, name)
	value, verdict := h.table().Read(h.owner(), h.at, key, hold.Exclusive)
	h.obey(verdict, key)
	h.ledger.meter.spent += timerSteps + len(value)/bytesPerStep
	set = decodeTimer(value)
	if set != nil && h.ledger.firedInLostBlocks(h.segment.contract, set) &&
		!(agenda{h.ledger.state}).mayBeAnother(h.segment.contract, set) {
		return key, nil
	}
	return key, set
}

// timerSteps pays for a timer's place in the queue, and for its event.
const timerSteps = 3 * operationSteps

// weigh returns only if there is room for a timer in place of another, which may be nil. The first that a firing sets may take
// the place of its own, so that the timers of a full contract can still repeat.
func (h timerHost) weigh(set, before *ledgerpb.SetTimer) {
	s, a, freed := h.segment, agenda{h.ledger.state}, before.GetWeight()
	set.Weight = weightOf(set)
	if firing := s.firing(); firing != nil {
		own := a.find(s.contract, firing.Name)
		set.Sponsor = own.Sponsor
		if !slices.ContainsFunc(s.presence.events, isScheduling) {
			freed += own.Weight
		}
	}
	switch {
	case set.Weight <= freed:
	case a.queue(s.contract).GetWeight() >= limits.Timers, a.sponsored(s.contract, set.Sponsor) >= limits.SponsoredTimers:
		h.fail(h.ledger.overloaded(reason.TooManyTimers, s.contract, limits.Timers, limits.SponsoredTimers))
	}
}

// announce tells a timer's parties of a change if the tree commits, and returns the memory that this keeps.
func (h timerHost) announce(event, name string, set *ledgerpb.SetTimer) (kept int) {
	p, e := h.segment.presence, timerEvent(event, h.segment.contract, name, set)
	e.OnlyParties = h.ledger.has(rule.TimersToldParties)
	for _, party := range set.Parties {
		if e.OnlyParties || !slices.Contains(p.Tree.Signers, party) {
			e.Parties = append(e.Parties, strings.Clone(party))
		}
	}
	e.Votes, p.events = p.Votes, append(p.events, e)
	return 2 * e.SizeVT()
}

// claim is a firing's first operation. It returns only if the timer is still the one that fell due, and its method can run.
func (h timerHost) claim(name string) {
	s := h.segment
	if _, replayed := h.begin('f', name); replayed {
		return
	}
	key, set := h.lock(name)
	if set.GetId() != strings.TrimSuffix(s.presence.Tree.Id, onRejectSuffix) {
		h.reject(contract.NotFound, reason.TimerRemoved, name)
	}
	if (agenda{h.ledger.state}).isHeld(s.contract, name, set) { // It has waited for the lock since before a peer's cut.
		h.reject(contract.Unavailable, reason.TimerHeld, h.ledger.name)
	}
	h.obey(h.table().Write(h.owner(), h.at, key, nil), key)
	h.end('f', name, nil, 0)
	h.checkMethod(upgradedHost(h), s.method, s.Call.Args)
}

// upgradedHost refuses a firing that no longer fits its contract. A rejection would let a careless upgrade default every loan.
type upgradedHost struct{ *host }

func (h upgradedHost) RejectFor(string, reason.Cause, ...string) {
	h.reject(contract.Unavailable, reason.TimerUnfit, h.segment.ContractVersion, h.segment.method)
}
