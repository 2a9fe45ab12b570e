package ledger

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// answer answers a query from committed state alone, so it never waits. As with a call, one under a wrong key gets
// nothing.
func (l *Ledger) answer(query *request.Query) {
	if !l.signedBy(query.Signer, query.Claim.Signature) {
		return
	}
	answer := &wire.Answer{}
	if query.ExpiresMs < l.clock.TimeMs {
		answer.Fault = l.fault(contract.Expired, "the query expired %d ms ago", l.clock.TimeMs-query.ExpiresMs)
	} else if !l.fillAnswer(answer, query) {
		answer = &wire.Answer{Fault: l.fault(contract.Invalid, "the answer is larger than %d bytes", limits.AnswerBytes)}
	}
	answer.Digest = query.Claim.Digest[:]
	l.emitAnswer(answer)
}

func (l *Ledger) emitAnswer(answer *wire.Answer) {
	l.emit(&wire.Leaf{Statement: &wire.Leaf_Answer{Answer: answer}})
}

func (l *Ledger) fillAnswer(answer *wire.Answer, query *request.Query) (fits bool) {
	size := 0
	for _, key := range query.Keys {
		value := l.read(query.Signer, key)
		answer.Values = append(answer.Values, value)
		if size += len(value.Json); size > limits.AnswerBytes {
			return false
		}
	}
	for _, call := range query.Calls {
		outcome := l.status(query.Signer, call)
		answer.Outcomes = append(answer.Outcomes, outcome)
		if size += proto.Size(outcome); size > limits.AnswerBytes {
			return false
		}
	}
	return true
}

func (l *Ledger) read(member, key string) *wire.Value {
	name, _, _ := strings.Cut(key, "/")
	switch {
	case l.activeVersion(name) == nil:
		return &wire.Value{Fault: l.fault(contract.NotFound, "ledger %s has no contract %s", l.name, name)}
	case !l.mayRead(member, key):
		return &wire.Value{Fault: l.fault(contract.Unauthorized, "%s may not read %s", member, key)}
	}
	return &wire.Value{Json: hold.Value(l.store.Get(key)).JSON()}
}

// mayRead asks the key's contract. A rule that panics allows nothing.
func (l *Ledger) mayRead(member, key string) (allowed bool) {
	if l.members[member].GetAuditor() {
		return true
	}
	name, rest, _ := strings.Cut(key, "/")
	program := l.program(name, l.activeVersion(name).GetVersion())
	defer func() { _ = recover() }()
	return program.MayRead(member, rest)
}
