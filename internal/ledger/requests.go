package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

const (
	// smallOutcome is the size up to which a repeat needs no turn: a block full of them is still small.
	smallOutcome = 2 << 10
	// A request counts as this many times its size in its lane, since it is not charged to any root's quota as well.
	requestWeight = 4
)

// pendingRequest is a query, or the repeat of a large outcome.
type pendingRequest struct {
	*ledgerpb.Request
	query *request.Query
}

// key names what is asked for. While one request waits, another with its key needs no answer of its own.
func (r *pendingRequest) key(member string) string {
	if r.query != nil {
		return string(r.query.AnswerName(r.Delegated))
	}
	return idKey(member, r.Id)
}

func (r *pendingRequest) weight() int { return requestWeight * (messageBytes + len(r.Query)) }

// schedule runs a member's request or queues it, and reports false if there is no room for it.
func (l *queries) schedule(member string, r *pendingRequest) bool {
	switch ln := l.laneFor(l.name, member); {
	case l.requested[r.key(member)]:
	case l.prompt(ln):
		l.runRequest(ln, r)
	case l.queueFull(ln), !l.mayQueue(ln, r):
		return false
	default:
		l.queueRequest(ln, r)
	}
	return true
}

func (l *queries) queueRequest(ln *lane, r *pendingRequest) {
	if r.Priority == 0 {
		r.Priority = l.nextPriority()
	}
	key := r.key(ln.Member)
	l.requested[key] = true
	l.meter.push(ln, &job{age: tree.Age{Priority: r.Priority}, path: key, request: r, bytes: r.weight()})
}

func (l *queries) runRequest(ln *lane, r *pendingRequest) {
	defer l.charge(ln, l.spent())
	delete(l.requested, r.key(ln.Member))
	if r.query == nil {
		l.repeatLatest(ln.Member, r.Id)
	} else if !l.answer(r) {
		l.queueRequest(ln, r)
	}
}

// savedRequests returns a lane's requests in the order of their turns.
func (ln *lane) savedRequests() (saved []*ledgerpb.Request) {
	for _, j := range slices.SortedFunc(slices.Values(ln.jobs), rankedJob.compare) {
		if j.request != nil {
			saved = append(saved, j.request.Request)
		}
	}
	return saved
}

func (l *queries) restoreLane(state *ledgerpb.Lane) (err error) {
	ln := l.meter.addLane(state)
	for _, saved := range state.Requests {
		r := &pendingRequest{Request: saved}
		if saved.Query != nil {
			if r.query, err = request.ParseQuery(l.config.Consortium, saved.Query); err != nil {
				return err
			}
		}
		l.queueRequest(ln, r)
	}
	state.Requests = nil
	return nil
}

// repeat answers an attempt with the outcome that its id already has. A refusal answers only the attempt at hand, so it
// cannot wait, and is shortened instead.
func (l *queries) repeat(call *request.Call, used *usedID) {
	outcome := used.outcome
	switch submitter := call.Signers[0]; {
	case outcome.SizeVT() <= smallOutcome && !used.bulky(), slices.Contains(outcome.DroppedBy, l.name):
		l.emitOutcome(outcome)
	case outcome.Status == wire.Status_STATUS_REFUSED:
		outcome.Trace = nil
		l.emitOutcome(outcome)
	case !l.schedule(submitter, &pendingRequest{Request: &ledgerpb.Request{Id: call.Id}}):
		l.emitOutcome(brief(outcome))
	}
}

func (l *queries) repeatLatest(submitter, id string) {
	if used := l.lookUp(submitter, id); used != nil {
		l.emitOutcome(l.wholeOutcome(used))
	}
}
