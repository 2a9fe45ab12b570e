package replica

import (
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// transfer is a planned change of leader. The leader stops proposing, and tells everyone its heir's term and its own last slot.
// Each validator wishes for that term as it leaves that slot. So the wishes travel with the votes to finalize, the term begins as
// the last block becomes final, and no slot is skipped.
//
// The application is told of the heir at once (Heir), which is two delays before the term begins. That is the time that it needs
// to get inputs to the heir.
//
// Only the leader can begin a transfer, and only once in a term, so a liar can use one only to lose the lead. A validator that
// finds the heir unfit takes its own choice instead.
type transfer struct {
	from, to, lastSlot uint64
	cause              order.Cause
}

// Heir returns the seat that makes the next block, as far as this replica knows. A leader that goes on proposing has lied.
func (r *Replica) Heir() int {
	if t := r.transfer; t.to > r.term && r.finalized.slot <= t.lastSlot+leadWindow {
		return r.seatOfTerm(t.to)
	}
	return r.Leader()
}

// transferring reports whether the present leader has made its last proposal.
func (r *Replica) transferring() bool { return r.transfer.to > r.term && r.transfer.from == r.term }

func (r *Replica) beginTransfer(heir int, cause order.Cause) {
	t := transfer{r.term, r.termOf(heir), max(r.lastProposed(), r.slot()-1), cause}
	r.transfer = t
	told := &simplexpb.Transfer{From: t.from, To: t.to, LastSlot: t.lastSlot, Cause: uint32(cause)}
	r.broadcast(&simplexpb.Message{Transfer: told})
	r.expect(t.lastSlot + 1) // If that is lost, timeouts must end the term.
}

func (r *Replica) lastProposed() uint64 {
	if chain := r.openChain(); len(chain) > 0 {
		return chain[len(chain)-1].Slot
	}
	return r.proposal.GetProposal().GetSlot()
}

func (r *Replica) receiveTransfer(seat int, m *Message) {
	heard := m.Transfer
	if heard == nil || seat != r.seatOfTerm(heard.From) || r.seat == guest || !r.placed() {
		return
	}
	if heard.From == r.former && heard.To == r.term { // The wishes have overtaken it.
		r.planner.Cause = order.Cause(heard.Cause)
	}
	if heard.From != r.term || r.transferring() {
		return
	}
	t := transfer{from: r.term, to: heard.To, cause: order.Cause(heard.Cause)}
	if t.to <= r.term || t.to-r.term >= uint64(len(r.keys)) || r.refuses(t.to) {
		t.to, t.cause = r.nextTerm(), order.Replaced
	}
	if m.Epoch == r.number {
		t.lastSlot = min(heard.LastSlot, r.provedSlot()+voteWindow)
	}
	r.transfer = t
}

// refuses lets the lead go to any seat that is better placed than the leader, though it knows of a better one still.
// A leader that has had no block finalized names nobody, or two liars could pass the lead back and forth for ever.
func (r *Replica) refuses(term uint64) bool {
	heir := r.seatOfTerm(term)
	return r.barren > 0 || r.isUnfit(term) && (r.isBarred(heir) || !r.chart().Better(heir, r.Leader()))
}

// followTransfer wishes for the heir's term once the old leader's slots are over.
func (r *Replica) followTransfer() {
	if t := r.transfer; r.transferring() && r.wish < t.to && r.slot() > t.lastSlot && r.inStep() {
		r.wish, r.firm = t.to, true
		r.elect()
	}
}

// followTerm notes why a term has ended, and that its leader must rest.
func (r *Replica) followTerm(ended uint64) {
	if r.inStep() && !r.passing && ended < r.term {
		r.peers[r.seatOfTerm(ended)].rest.begin(r.now, r.ledSince)
	}
	r.planner = planner{aside: r.planner.aside, steadySince: r.planner.steadySince, stale: true}
	r.planned = r.term == r.transfer.to && r.voted <= r.transfer.lastSlot
	switch {
	case r.term == r.transfer.to:
		r.planner.Cause = r.transfer.cause
	case r.caughtUp:
		r.planner.Cause = order.Replaced
		r.unsettle()
	}
	if r.term >= r.transfer.to || r.term < ended {
		r.transfer = transfer{}
	}
	r.former, r.ledSince = ended, r.now
	r.barren++
}
