package ledger

import (
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// takeQuery gives a query its turn, now or later. As with a call, one under a wrong key gets nothing.
func (l *Ledger) takeQuery(query *request.Query) {
	switch {
	case !l.signedBy(query.Signer, query.Claim.Signature):
	case query.ExpiresMs < l.clock.TimeMs:
		l.turnDown(query, l.fault(contract.Expired, reason.QueryExpired, l.clock.TimeMs-query.ExpiresMs))
	case !l.schedule(query.Signer, &pendingRequest{&ledgerpb.Request{Query: query.Raw}, query}):
		l.turnDown(query, l.overloaded(reason.QueueFull, query.Signer))
	}
}

func (l *Ledger) turnDown(query *request.Query, fault *wire.Fault) {
	l.emitAnswer(&wire.Answer{Digest: query.Claim.Digest[:], Fault: fault})
}

// answer answers a query from committed state alone, so it waits for no tree. Read rules may take several turns, and it
// reports false if they need another. The values are all read at one moment after that.
func (l *Ledger) answer(r *pendingRequest) (done bool) {
	query := r.query
	if !l.signedBy(query.Signer, query.Claim.Signature) {
		l.turnDown(query, l.fault(contract.Unauthorized, reason.NotAMember, query.Signer))
		return true
	}
	for end := l.meter.spent + l.meter.budget; len(r.Allowed) < len(query.Keys); {
		if l.meter.spent > end {
			return false
		}
		r.Allowed = append(r.Allowed, l.mayRead(query.Signer, query.Keys[len(r.Allowed)]))
	}
	if answer := l.readAll(query, r.Allowed); answer != nil {
		l.emitAnswer(answer)
	} else {
		l.turnDown(query, l.fault(contract.Invalid, reason.AnswerTooLarge, limits.AnswerBytes))
	}
	return true
}

func (l *Ledger) emitAnswer(answer *wire.Answer) {
	l.emit(&wire.Leaf{Statement: &wire.Leaf_Answer{Answer: answer}})
}

// readAll returns nil if the answer is too large.
func (l *Ledger) readAll(query *request.Query, allowed []bool) *wire.Answer {
	answer, room := &wire.Answer{Digest: query.Claim.Digest[:]}, limits.AnswerBytes
	fits := func(size int) bool {
		l.meter.spent += operationSteps + size/replayedBytesPerStep
		room -= size
		return room >= 0
	}
	for i, key := range query.Keys {
		value := l.read(query.Signer, key, allowed[i])
		if answer.Values = append(answer.Values, value); !fits(len(value.Json)) {
			return nil
		}
	}
	for _, call := range query.Calls {
		outcome := l.status(query.Signer, call)
		if answer.Outcomes = append(answer.Outcomes, outcome); !fits(outcome.SizeVT()) {
			return nil
		}
	}
	return answer
}

func (l *Ledger) read(member, key string, allowed bool) *wire.Value {
	name, _, _ := strings.Cut(key, "/")
	switch {
	case l.activeVersion(name) == nil:
		return &wire.Value{Fault: l.fault(contract.NotFound, reason.NoContract, l.name, name)}
	case !allowed:
		return &wire.Value{Fault: l.fault(contract.Unauthorized, reason.ReadBarred, member, key)}
	}
	return &wire.Value{Json: hold.Value(l.store.Get(key)).JSON()}
}

// mayRead asks the key's contract. A rule that panics allows nothing.
func (l *Ledger) mayRead(member, key string) (allowed bool) {
	l.meter.spent += replaySteps
	name, rest, _ := strings.Cut(key, "/")
	active := l.activeVersion(name)
	if auditor := l.members[member].GetAuditor(); auditor || active == nil {
		return auditor
	}
	program := l.program(name, active.Version)
	defer func() { _ = recover() }()
	metered, isMetered := program.(contract.MeteredReader)
	if !isMetered {
		return program.MayRead(member, rest)
	}
	allowed, steps := metered.MayReadMetered(member, rest)
	l.meter.spent += steps
	return allowed
}
