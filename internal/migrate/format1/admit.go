package format1

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/migrate/format1/format1pb"
	"harbourline.example/calltree/internal/migrate/format1/hold"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func (l *Ledger) admit(call *request.Call) {
	stranger, genuine := l.checkSigners(call)
	if !genuine {
		return
	}
	memo := &format1pb.Memo{Priority: l.nextPriority(), ExpiresMs: call.ExpiresMs}
	if !call.DryRun && !l.recall(call, memo) {
		return
	}
	p := l.startTree(call, memo.Priority, memo.ExpiresMs)
	if fault := l.turnAway(call, stranger); fault != nil {
		fault.Method = call.Method
		l.abort(p, fault, nil)
		return
	}
	l.startSegment(p, &format1pb.Call{Tree: p.Tree, Method: call.Method, Args: call.Args, ReplyTo: l.name, Token: p.Attempt.Token})
}

func (l *Ledger) nextPriority() int64 {
	l.chain.Priority = max(l.chain.Priority+1, l.clock.Logical*1000)
	return l.chain.Priority
}

func (l *Ledger) checkSigners(call *request.Call) (stranger string, genuine bool) {
	for i, name := range call.Signers {
		switch {
		case l.signedBy(name, call.Claims[i].Signature):
		case i > 0 && l.members[name] == nil:
			stranger = name
		default:
			return "", false
		}
	}
	return stranger, true
}

func (l *Ledger) signedBy(member string, signature *wire.Signature) bool {
	return l.members[member] != nil && bytes.Equal(l.members[member].PublicKey, signature.GetPublicKey())
}

func (l *Ledger) emitOutcome(outcome *wire.Outcome) []byte {
	return l.emit(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}})
}

func (l *Ledger) startTree(call *request.Call, priority, expiresMs int64) *presence {
	id := tree.ID{Root: l.name, Serial: l.random.Uint64()}
	for l.presences[id] != nil || l.committed[id.Serial] != nil {
		id.Serial = l.random.Uint64()
	}
	deadline := int64(cmp.Or(call.DeadlineMs, defaultDeadlineMs))
	return l.join(&format1pb.Presence{
		Tree: &format1pb.Tree{
			Root: id.Root, Serial: id.Serial, Id: call.Id, Signers: call.Signers, Priority: priority, DryRun: call.DryRun,
			StartedMs: l.clock.TimeMs, LeaseEnd: l.clock.Logical + deadline + leaseGraceMs,
		},
		Attempt: &format1pb.Attempt{
			Number: call.Attempt, Intent: call.Intent[:], Method: call.Method,
			DeadlineMs: l.clock.TimeMs + deadline, ExpiresMs: expiresMs, Token: l.random.Uint64(),
		},
	})
}

func (l *Ledger) turnAway(call *request.Call, stranger string) *wire.Fault {
	places := int(l.charter.Limits.Trees)
	switch {
	case stranger != "":
		return l.fault(contract.Unauthorized, "signer %s is not a member", stranger)
	case call.ExpiresMs < l.clock.TimeMs:
		return l.fault(contract.Expired, "the call expired %d ms ago", l.clock.TimeMs-call.ExpiresMs)
	case call.ExpiresMs > l.clock.TimeMs+lifetimeMs:
		return l.fault(contract.Deadline, "the call expires more than %d hours ahead", lifetimeMs/3600_000)
	case l.undecided > places, l.undecided > places/2 && l.bySubmitter[call.Signers[0]] > places/8:
		return l.overloaded("%d trees are in flight", l.undecided-1)
	}
	return nil
}

func (l *Ledger) overloaded(format string, args ...any) *wire.Fault {
	fault := l.fault(contract.Overloaded, format, args...)
	fault.RetryAfterMs = retryAfterMs
	return fault
}

func (l *Ledger) recall(call *request.Call, next *format1pb.Memo) (fresh bool) {
	key := idKey(call.Signers[0], call.Id)
	if p := l.running[key]; p != nil {
		p.Attempt.ExpiresMs = max(p.Attempt.ExpiresMs, call.ExpiresMs)
		if !bytes.Equal(p.Attempt.Intent, call.Intent[:]) {
			l.emitClash(call)
		}
		return false
	}
	memo, outcome := l.remembered(key)
	switch {
	case memo == nil && call.ExpiresMs <= l.retention.HorizonMs:
		l.emitOutcome(unstarted(call, wire.Status_STATUS_TOO_OLD))
		return false
	case memo == nil:
		return true
	case call.ExpiresMs > memo.ExpiresMs:
		memo.ExpiresMs, outcome.ExpiresMs = call.ExpiresMs, call.ExpiresMs
		l.remember(key, memo)
	}
	switch {
	case !bytes.Equal(outcome.Intent, call.Intent[:]):
		l.emitClash(call)
	case outcome.Status == wire.Status_STATUS_REFUSED && call.Attempt > outcome.Attempt:
		next.ExpiresMs = memo.ExpiresMs
		if outcome.Fault.GetCode() != contract.Unavailable {
			next.Priority = memo.Priority
		}
		return true
	default:
		l.emitOutcome(outcome)
	}
	return false
}

func unstarted(call *request.Call, status wire.Status) *wire.Outcome {
	return &wire.Outcome{
		Signers: call.Signers, Id: call.Id, Intent: call.Intent[:], Method: call.Method, Attempt: call.Attempt, Status: status,
		ExpiresMs: call.ExpiresMs,
	}
}

func (l *Ledger) emitClash(call *request.Call) {
	outcome := unstarted(call, wire.Status_STATUS_REJECTED)
	outcome.Fault = l.fault(contract.Invalid, "%s has already used the id %s for another call", call.Signers[0], call.Id)
	l.emitOutcome(outcome)
}

func (l *Ledger) status(member string, call *wire.CallRef) *wire.Outcome {
	key := idKey(call.Submitter, call.Id)
	var outcome *wire.Outcome
	if p := l.running[key]; p != nil {
		outcome = &wire.Outcome{
			Status: wire.Status_STATUS_RUNNING, Signers: p.Tree.Signers, Id: call.Id, Intent: p.Attempt.Intent,
			Method: p.Attempt.Method, Attempt: p.Attempt.Number, StartedMs: p.Tree.StartedMs, Trace: l.traceSoFar(p),
		}
	} else {
		_, outcome = l.remembered(key)
	}
	if outcome == nil || !l.members[member].Auditor && !slices.Contains(outcome.Signers, member) {
		return &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN, Signers: []string{call.Submitter}, Id: call.Id}
	}
	return outcome
}

const secondDigits = 16

func idKey(submitter, id string) string { return memoPrefix + submitter + "/" + id }

func (l *Ledger) unprecedented(key string) (submitter, id string, higher bool) {
	submitter, id, _ = strings.Cut(key[len(memoPrefix):], "/")
	highest := l.retention.HighestIds[submitter]
	return submitter, id, len(id) > len(highest) || len(id) == len(highest) && id > highest
}

func (l *Ledger) remembered(key string) (*format1pb.Memo, *wire.Outcome) {
	if _, _, higher := l.unprecedented(key); higher {
		return nil, nil
	}
	stored := l.store.Get(key)
	if stored == nil {
		return nil, nil
	}
	memo := decodeStored(stored, &format1pb.Memo{})
	outcome := decodeStored(memo.Leaf, &wire.Leaf{}).GetOutcome()
	outcome.Repeated, outcome.ExpiresMs = true, memo.ExpiresMs
	outcome.Applied = outcome.Status == wire.Status_STATUS_COMMITTED && l.unapplied[key] == nil
	return memo, outcome
}

func (l *Ledger) remember(key string, memo *format1pb.Memo) {
	memo.ExpiresMs = min(max(memo.ExpiresMs, l.clock.TimeMs), latestTime)
	l.store.Set(key, encode(memo))
	if submitter, id, higher := l.unprecedented(key); higher {
		l.retention.HighestIds[submitter] = id
	}
	second := memo.ExpiresMs/1000 + 1
	l.expiring[second] = append(l.expiring[second], key)
}

func (l *Ledger) listExpiring() {
	for _, second := range slices.Sorted(maps.Keys(l.expiring)) {
		key := fmt.Sprintf("%s%0*x%016x", expiryPrefix, secondDigits, second, l.chain.Height)
		l.store.Set(key, encode(&format1pb.ExpiryList{Keys: l.expiring[second]}))
		if r := l.retention; r.NextMs == 0 || second*1000 < r.NextMs {
			r.NextMs = second * 1000
		}
	}
	clear(l.expiring)
}

func (l *Ledger) forget() {
	r := l.retention
	r.HorizonMs = max(r.HorizonMs, l.clock.TimeMs-l.charter.Limits.IdRetentionMs)
	if r.NextMs == 0 || r.NextMs > r.HorizonMs {
		return
	}
	var lists, keys []string
	r.NextMs = 0
	l.store.Scan(expiryPrefix, r.Cursor, func(list string, value []byte) bool {
		second, _ := strconv.ParseInt(list[len(expiryPrefix):][:secondDigits], 16, 64) // listExpiring wrote it.
		if second*1000 > r.HorizonMs || len(keys) >= maxForgotten {
			r.NextMs = second * 1000
			return false
		}
		lists, keys = append(lists, list), append(keys, decodeStored(value, &format1pb.ExpiryList{}).Keys...)
		return true
	})
	for _, list := range lists {
		l.store.Delete(list)
		r.Cursor = list
	}
	for _, key := range keys {
		stored := l.store.Get(key)
		if stored == nil {
			continue
		}
		switch memo := decodeStored(stored, &format1pb.Memo{}); {
		case memo.ExpiresMs > r.HorizonMs:
		case l.unapplied[key] != nil:
			l.remember(key, memo)
		default:
			l.store.Delete(key)
		}
	}
}

func (l *Ledger) answer(query *request.Query) {
	if !l.signedBy(query.Signer, query.Claim.Signature) {
		return
	}
	answer := &wire.Answer{}
	if query.ExpiresMs < l.clock.TimeMs {
		answer.Fault = l.fault(contract.Expired, "the query expired %d ms ago", l.clock.TimeMs-query.ExpiresMs)
	} else if !l.fillAnswer(answer, query) {
		answer = &wire.Answer{Fault: l.fault(contract.Invalid, "the answer is larger than %d bytes", maxAnswerBytes)}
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
		if size += len(value.Json); size > maxAnswerBytes {
			return false
		}
	}
	for _, call := range query.Calls {
		outcome := l.status(query.Signer, call)
		answer.Outcomes = append(answer.Outcomes, outcome)
		if size += proto.Size(outcome); size > maxAnswerBytes {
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

func (l *Ledger) mayRead(member, key string) (allowed bool) {
	if l.members[member].GetAuditor() {
		return true
	}
	name, rest, _ := strings.Cut(key, "/")
	program := l.program(name, l.activeVersion(name).GetVersion())
	defer func() { _ = recover() }()
	return program.MayRead(member, rest)
}
