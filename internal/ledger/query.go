package ledger

import (
	"crypto/sha256"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// takeQuery gives a query its turn, now or later. As with a call, one under a wrong key gets nothing.
func (l *queries) takeQuery(query *request.Query) {
	who, known := l.askerOf(query)
	r := &pendingRequest{&ledgerpb.Request{Query: query.Raw, Delegated: who.Delegate() != nil}, query}
	switch {
	case !known || r.Delegated && query.ManagesDelegates():
	case query.ExpiresMs < l.clock.TimeMs:
		l.turnDown(r, l.fault(contract.Expired, reason.QueryExpired, l.clock.TimeMs-query.ExpiresMs))
	case query.ManagesDelegates():
		l.manageDelegates(query)
	case l.passesItsLane(r):
		l.runRequest(l.laneFor(l.name, query.Signer), r)
	case !l.schedule(query.Signer, r):
		l.turnDown(r, l.overloaded(reason.QueueFull, query.Signer))
	}
}

func (l *queries) turnDown(r *pendingRequest, fault *wire.Fault) {
	l.emitAnswer(&wire.Answer{Digest: r.query.AnswerName(r.Delegated), Fault: fault})
}

// answer answers a query from committed state alone, so it waits for no tree. Read rules may take several turns, and it
// reports false if they need another. The values are all read at one moment after that.
func (l *queries) answer(r *pendingRequest) (done bool) {
	query := r.query
	who, fault := l.stillAsks(r)
	if fault != nil {
		l.turnDown(r, fault)
		return true
	}
	if l.closed() && l.has(rule.ClosedWithdraws) && !TakenWhileClosed(l.format(), l.charter.Cut, query) {
		// It was waiting at the cut.
		l.turnDown(r, l.retryLater(reason.Closed))
		return true
	}
	if query.Inbox != nil {
		l.emitAnswer(l.fitTo(query, l.useInbox(who, query)))
		return true
	}
	for end := l.meter.spent + l.meter.budget; len(r.Allowed) < len(query.Keys); {
		if l.meter.spent > end {
			return false
		}
		l.judge(r)
	}
	if l.has(rule.ReadsFollowCommits) && (len(query.Keys) > 0 || query.AsksForBooks()) {
		l.answered = append(l.answered, answered{r, len(l.leaves), l.commits})
	}
	l.emitAnswer(l.compose(r))
	return true
}

// stillAsks returns the signer of a query that may have waited, unless its key is no longer what it was.
func (l *queries) stillAsks(r *pendingRequest) (asker, *wire.Fault) {
	switch who, known := l.askerOf(r.query); {
	case known && r.Delegated == (who.Delegate() != nil):
		return who, nil
	case r.Delegated:
		return who, l.fault(contract.Unauthorized, reason.DelegateEnded, who.member)
	default:
		return who, l.fault(contract.Unauthorized, reason.NotAMember, who.member)
	}
}

// judge asks the read rule about a query's next key. If the rule looks at the value, its verdict is good for that value alone.
func (l *queries) judge(r *pendingRequest) {
	n := len(r.Allowed)
	p := l.askAbout(r.query.Signer, r.query.Keys[n], func() hold.Value {
		value := l.store.Get(r.query.Keys[n])
		digest := sha256.Sum256(value)
		r.Judged = append(append(r.Judged, make([][]byte, n-len(r.Judged))...), digest[:])
		return value
	})
	r.Allowed = append(r.Allowed, p.allowed)
	if p.failure != "" {
		r.Failures = append(append(r.Failures, make([]string, n-len(r.Failures))...), p.failure)
	}
}

// outdated reports whether the verdict on a key was about a value that has since changed.
func (l *queries) outdated(r *pendingRequest, n int) bool {
	if n >= len(r.Judged) || len(r.Judged[n]) == 0 {
		return false
	}
	return sha256.Sum256(l.store.Get(r.query.Keys[n])) != [sha256.Size]byte(r.Judged[n])
}

func (l *queries) compose(r *pendingRequest) (answer *wire.Answer) {
	who, fault := asker{member: r.query.Signer}, (*wire.Fault)(nil)
	if r.Delegated { // An answer may be revised after its key has ended.
		who, fault = l.stillAsks(r)
	}
	switch query := r.query; {
	case fault != nil:
		answer = &wire.Answer{Fault: fault}
	case query.Delegates != nil:
		answer = staff{l.state, query.Signer}.list(who.Scope)
	case strings.HasPrefix(query.List.GetPrefix(), request.TimerPrefix) && l.has(rule.Timers):
		answer = l.listTimers(who, query.List)
	case query.AsksForBooks() && !who.Reads(query.Head+query.List.GetPrefix()):
		answer = &wire.Answer{Fault: l.outOfScope(who, l.name+"/"+query.Head+query.List.GetPrefix())}
	case query.Head != "":
		answer = l.readHead(query.Signer, query.Head)
	case query.Port != nil:
		answer = porting{l.state}.answerAbout(who, query.Port)
	case query.List != nil:
		answer = l.list(query.Signer, query.List)
	default:
		answer = l.readAll(who, r)
	}
	answer.Digest = r.query.AnswerName(r.Delegated)
	return l.fitTo(r.query, answer)
}

// answered is a query whose answer in this block shows some of the state.
type answered struct {
	*pendingRequest
	// leaf is the answer's place among the leaves, and commits how many trees had been committed here before it.
	leaf    int
	commits uint64
}

// reviseAnswers makes every answer show the state that its block ends with, so that a height says exactly what has been read.
// Queries come after a block's calls, so there is something to do only if a tree that had to wait its turn has committed since.
// An answer that there is no room to revise is withdrawn, and its query waits for another block.
func (l *queries) reviseAnswers() {
	end, withdrawn := l.spent()+l.meter.budget/2, false
	for _, given := range l.answered {
		if given.commits == l.commits {
			break
		}
		ln := l.laneFor(l.name, given.query.Signer)
		if began := l.spent(); began <= end {
			l.emitAnswer(l.compose(given.pendingRequest))
			last := len(l.leaves) - 1
			l.leaves[given.leaf], l.leaves = l.leaves[last], l.leaves[:last]
			l.charge(ln, began)
			continue
		}
		l.leaves[given.leaf], withdrawn = Leaf{}, true
		if !l.requested[given.key(ln.Member)] {
			l.queueRequest(ln, given.pendingRequest)
		}
	}
	if withdrawn {
		l.leaves = slices.DeleteFunc(l.leaves, func(leaf Leaf) bool { return leaf.Leaf == nil })
	}
	l.answered = slices.Delete(l.answered, 0, len(l.answered))
}

func (l *state) emitAnswer(answer *wire.Answer) {
	l.emit(&wire.Leaf{Statement: &wire.Leaf_Answer{Answer: answer}})
}

func (l *queries) readAll(who asker, r *pendingRequest) *wire.Answer {
	query, answer, room, end := r.query, new(wire.Answer), limits.AnswerBytes, l.meter.spent+l.meter.budget
	fits := func(size int) bool {
		l.meter.spent += operationSteps + size/replayedBytesPerStep
		room -= size
		return room >= 0
	}
	tooLarge := func() *wire.Answer {
		return &wire.Answer{Fault: l.fault(contract.Invalid, reason.AnswerTooLarge, limits.AnswerBytes)}
	}
	for i, key := range query.Keys {
		p := permission{allowed: r.Allowed[i]}
		if i < len(r.Failures) {
			p.failure = r.Failures[i]
		}
		if l.outdated(r, i) {
			if l.meter.spent > end {
				return &wire.Answer{Fault: l.overloaded(reason.StateMoved)}
			}
			p = l.askAboutStored(query.Signer, key)
		}
		value := &wire.Value{Fault: l.withheld(query.Signer, key, p, reason.ReadBarred)}
		if !who.Reads(key) {
			value.Fault = l.outOfScope(who, l.name+"/"+key)
		}
		if value.Fault == nil {
			value.Json = hold.Value(l.store.Get(key)).JSON()
		}
		answer.Values = append(answer.Values, value)
		if !fits(len(value.Json)) {
			return tooLarge()
		}
	}
	for _, call := range query.Calls {
		outcome := l.status(query.Signer, call)
		if outcome.Status != wire.Status_STATUS_UNKNOWN && !l.seesStatus(who, call, outcome) { // To say "unknown" would be false.
			return &wire.Answer{Fault: l.outOfScope(who, "the call with the id "+call.Id)}
		}
		answer.Outcomes = append(answer.Outcomes, outcome)
		if !fits(outcome.SizeVT()) {
			return tooLarge()
		}
	}
	return answer
}
