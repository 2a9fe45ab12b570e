package ledger

import (
	"encoding/json"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

func (h *host) Emit(name string, data []byte) { h.EmitTo(nil, name, data) }

// EmitTo implements contract.Announcer.
func (h *host) EmitTo(members []string, name string, data []byte) {
	if _, replayed := h.begin('e', name); replayed {
		return
	}
	if !request.ValidName(name) {
		h.reject(contract.Failed, reason.BadName, "event", name, limits.NameBytes)
	}
	if len(members) > limits.Parties {
		h.reject(contract.Failed, reason.TooManyParties, name, limits.Parties)
	}
	h.checkValue(data)
	p, kept := h.segment.presence, len(data)
	room := &struct {
		event   ledgerpb.Emitted
		parties [1]string
	}{event: ledgerpb.Emitted{Contract: h.segment.contract, Name: name, Data: data, Votes: p.Votes}}
	event := &room.event
	event.Parties = room.parties[:0]
	for _, member := range members {
		switch {
		case slices.Contains(p.Tree.Signers, member) || slices.Contains(event.Parties, member):
		case !request.ValidName(member):
			h.reject(contract.Failed, reason.BadName, "member", member, limits.NameBytes)
		default:
			event.Parties, kept = append(event.Parties, member), kept+len(member)
		}
	}
	if len(event.Parties) > 0 {
		kept += len(data) // It will be stated twice.
	}
	h.ledger.meter.spent += len(members) * replaySteps
	texts := append(make([]*string, 0, usual), &event.Contract, &event.Name)
	for i := range event.Parties {
		texts = append(texts, &event.Parties[i])
	}
	copyTogether(texts, []*[]byte{&event.Data})
	p.events = append(p.events, event)
	h.end('e', name, nil, kept)
}

// emitEvent states an event of a tree that has committed. Parties who did not sign get a copy of their own, since they may
// not learn who signed besides the submitter, whose name is part of the call's id.
func (l *state) emitEvent(t *ledgerpb.Tree, e *ledgerpb.Emitted) {
	l.emit(eventLeaf(t, e, t.Signers, nil))
	named := e.Parties
	switch own := t.Firing.GetParties(); {
	case t.Firing == nil:
	case l.has(rule.TimersToldParties): // The members that the contract has named may not learn who the timer's parties are.
		l.emitCopy(t, e, own)
		named = slices.DeleteFunc(slices.Clone(named), func(member string) bool { return slices.Contains(own, member) })
	default:
		named = slices.Compact(slices.Sorted(slices.Values(slices.Concat(named, own))))
	}
	l.emitCopy(t, e, named)
}

func (l *state) emitCopy(t *ledgerpb.Tree, e *ledgerpb.Emitted, parties []string) {
	if len(parties) > 0 {
		l.emit(eventLeaf(t, e, t.Signers[:1], parties))
	}
}

// emitOfTimer states that a tree has set or removed a timer. Every signer sees an event of a tree. So if some signer is no party,
// the one that auditors see has the timer's contract as its signer, and the submitter in its data.
func (l *state) emitOfTimer(t *ledgerpb.Tree, e *ledgerpb.Emitted) {
	whole, signers := e, t.Signers
	if t.Firing == nil && slices.ContainsFunc(signers, func(signer string) bool { return !slices.Contains(e.Parties, signer) }) {
		var news request.TimerNews
		_ = json.Unmarshal(e.Data, &news) // timerEvent has written it.
		news.Submitter = signers[0]
		whole, signers = &ledgerpb.Emitted{Name: e.Name, Data: news.JSON()}, []string{request.ContractSigner(l.name, news.Contract)}
	}
	l.emit(eventLeaf(t, whole, signers, nil))
	l.emitCopy(t, e, slices.DeleteFunc(slices.Clone(e.Parties), func(party string) bool { return slices.Contains(signers, party) }))
}

// eventLeaf takes one allocation, since most deals have events.
func eventLeaf(t *ledgerpb.Tree, e *ledgerpb.Emitted, signers, parties []string) *wire.Leaf {
	room := &struct {
		leaf      wire.Leaf
		statement wire.Leaf_Event
		event     wire.Event
		signers   [2]string
	}{event: wire.Event{
		Root: t.Root, Id: t.Id, Contract: e.Contract, Name: e.Name, Data: e.Data, Parties: parties,
	}}
	room.leaf.Statement, room.statement.Event = &room.statement, &room.event
	room.event.Signers = append(room.signers[:0], signers...)
	return &room.leaf
}
