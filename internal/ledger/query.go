package ledger

import (
	"crypto/sha256"
	"slices"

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
	if l.closed() && l.has(rule.ClosedWithdraws) && !TakenWhileClosed(l.format(), l.charter.Cut, query) {
		// It was waiting at the cut.
		l.turnDown(query, l.retryLater(reason.Closed))
		return true
	}
	if query.Inbox != nil {
		l.emitAnswer(l.useInbox(query))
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

// judge asks the read rule about a query's next key. If the rule looks at the value, its verdict is good for that value alone.
func (l *Ledger) judge(r *pendingRequest) {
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
func (l *Ledger) outdated(r *pendingRequest, n int) bool {
	if n >= len(r.Judged) || len(r.Judged[n]) == 0 {
		return false
	}
	return sha256.Sum256(l.store.Get(r.query.Keys[n])) != [sha256.Size]byte(r.Judged[n])
}

func (l *Ledger) compose(r *pendingRequest) (answer *wire.Answer) {
	switch query := r.query; {
	case query.Head != "":
		answer = l.readHead(query.Signer, query.Head)
	case query.List != nil:
		answer = l.list(query.Signer, query.List)
	default:
		answer = l.readAll(r)
	}
	answer.Digest = r.query.Claim.Digest[:]
	return answer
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
func (l *Ledger) reviseAnswers() {
	end, withdrawn := l.spent()+l.meter.budget/2, false
	for _, given := range l.answered {
		if given.commits == l.commits {
			break
		}
		ln := l.meter.lane(l.name, given.query.Signer)
		if began := l.spent(); began <= end {
			l.emitAnswer(l.compose(given.pendingRequest))
			last := len(l.leaves) - 1
			l.leaves[given.leaf], l.leaves = l.leaves[last], l.leaves[:last]
			l.charge(ln, began)
		} else if l.leaves[given.leaf], withdrawn = (Leaf{}), true; !l.requested[given.key(ln.Member)] {
			l.queueRequest(ln, given.pendingRequest)
		}
	}
	if withdrawn {
		l.leaves = slices.DeleteFunc(l.leaves, func(leaf Leaf) bool { return leaf.Leaf == nil })
	}
	l.answered = slices.Delete(l.answered, 0, len(l.answered))
}

func (l *Ledger) emitAnswer(answer *wire.Answer) {
	l.emit(&wire.Leaf{Statement: &wire.Leaf_Answer{Answer: answer}})
}

func (l *Ledger) readAll(r *pendingRequest) *wire.Answer {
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
		if value.Fault == nil {
			value.Json = hold.Value(l.store.Get(key)).JSON()
		}
		if answer.Values = append(answer.Values, value); !fits(len(value.Json)) {
			return tooLarge()
		}
	}
	for _, call := range query.Calls {
		outcome := l.status(query.Signer, call)
		if answer.Outcomes = append(answer.Outcomes, outcome); !fits(outcome.SizeVT()) {
			return tooLarge()
		}
	}
	return answer
}
