package client

import (
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Each member's queries have a lane, as its calls have. Questions wait there unsigned, so one that is never asked costs
// nothing. Validators keep withdrawals and changes of delegates apart from a member's other queries, so those have other lanes
// here too. Each key has its own, or a delegate that shares the client could hold up its own revocation.

type queryLane = lane[*inquiry, *question]

func (q *question) laneName() string {
	query := request.Query{Query: &wire.Query{Signer: q.signer.Name, Inbox: q.alone.GetInbox(), Delegates: q.alone.GetDelegates()}}
	if share := query.Share(); share != q.signer.Name {
		return share + "/" + q.public
	}
	return q.signer.Name
}

// add has a question asked, or holds it back.
func (qs *queries) add(now time.Time, q *question) {
	name := q.laneName()
	if qs.lanes[name] == nil {
		qs.lanes[name] = newLane[*inquiry, *question](1)
	}
	qs.asked++
	q.lane, q.ticket = qs.lanes[name], ticket{q.wait.until, qs.asked, now}
	switch {
	case qs.join(q):
	case q.lane.isClear(now):
		qs.begin(q)
	default:
		q.lane.hold(now, q)
	}
}

// join puts a question into a query that is about to be signed, if it can. It never lets one travel under another's key, even
// one that goes by the same name. Only keys travel together, since a receipt shows the whole answer to whoever is given it.
func (qs *queries) join(q *question) bool {
	if q.alone != nil {
		return false
	}
	for i := range slices.Backward(qs.toSign) {
		b := &qs.toSign[i]
		open := b.questions[0].alone == nil && len(b.questions) < questionsTogether
		if open && b.signer.Name == q.signer.Name && b.public == q.public {
			b.questions = append(b.questions, q)
			return true
		}
	}
	return false
}

func (qs *queries) begin(q *question) {
	q.lane.open++
	qs.toSign = append(qs.toSign, batch{signer: q.signer, public: q.public, questions: []*question{q}})
}

// release fails the held questions that are out of patience, and sends others while there is room.
func (qs *queries) release(now time.Time, l *queryLane) {
	for q, ok := l.held.Min(); ok && !q.wait.lasts(now); q, ok = l.held.Min() {
		l.held.DeleteMin()
		q.fail(qs.route.unsent(l.delay()))
	}
	for in, ok := l.parked.Min(); ok && l.hasRoom(now); in, ok = l.parked.Min() {
		l.unpark(in)
		qs.route.courier.Resume(now, in.errand)
	}
	for q, ok := l.next(now); ok; q, ok = l.next(now) {
		switch {
		case qs.join(q):
		case l.hasRoom(now):
			qs.begin(q)
		default:
			return
		}
		l.held.Delete(q)
	}
}

// Bounced implements courier.Owner.
func (in *inquiry) Bounced(now, again time.Time) (parked bool) {
	if in.lane != nil {
		in.lane.park(now, again, in)
	}
	return in.lane != nil
}
