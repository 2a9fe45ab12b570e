package ledger

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// A ledger votes for an outside system through a port. A segment that asks places a try, and does not finish until the witnesses
// have said that it is held. So a vote implies a hold. The tree's end here then lists a confirm or a cancel, from the one place
// where its other holds end too, and that stays listed until the witnesses have seen it done.
//
//	port.go          a tree asks, and ends
//	port_attempt.go  terms say which holds are of one attempt
//	port_passage.go  the contract of a port that has none of its own
//	port_report.go   witnesses answer, and are given pages
//	port_query.go    members ask whether a deal is booked, and operators what is open
//	port_govern.go   governance opens, changes and repairs a port
//	port_grants.go   a cut gives back no term that a lost block had changed
//	port_lost.go     the outside system has lost orders that were booked
//	port_forgotten.go a cut has lost deals that the outside system has carried out
//	port_doubt.go    no call that may be such a deal is decided meanwhile
//	port_unknown.go  a cut may have lost the port itself
//	port_export.go   a ledger that is founded again takes it over

// porting is the part of that which runs no segment.
type porting struct{ *state }

// port returns nil if there is none of that name.
func (l *shared) port(name string) *orders.Book {
	for _, book := range l.ports {
		if book.Port.Name == name {
			return book
		}
	}
	return nil
}

func (l *shared) fullName(book *orders.Book) string { return l.name + "/" + book.Port.Name }

// The operations of a port in a segment's log. The ledger itself adds the answer, while the segment waits.
const askOperation, answerOperation, placeOperation, reconciledOperation = '?', '!', '@', '='

// Ask implements contract.Asker.
func (h *host) Ask(terms []byte) []byte { return h.ask(func() []byte { return terms }) }

// ask has the terms made only if no earlier run has placed the try.
func (h *host) ask(terms func() []byte) []byte {
	dryResult, replayed := h.begin(askOperation, "")
	if !replayed {
		dryResult = h.placeTry(terms())
	}
	if h.segment.presence.Tree.DryRun {
		return ownCopy(dryResult)
	}
	if !h.Replaying() {
		h.unwind()
	}
	result, _ := h.begin(answerOperation, "")
	return ownCopy(result)
}

// ownCopy is nil for nothing, so that no run of a method can tell itself from another.
func ownCopy(shared []byte) []byte { return append([]byte(nil), shared...) }

// placeTry places none for a dry run, and returns what that is given instead.
func (h *host) placeTry(terms []byte) (dryResult []byte) {
	l, s, p := h.ledger, h.segment, h.segment.presence
	l.inTurn()
	book, t := h.ownPort(), p.Tree
	if fault := (porting{l.state}).turnAway(book, s, len(terms)); fault != nil {
		h.fail(fault)
	}
	ask := &ledgerpb.Ask{Port: book.Port.Name, Votes: p.Votes}
	p.Asks = append(p.Asks, ask)
	if t.DryRun {
		dryResult, p.Unasked = book.Port.DryResult, l.fullName(book)
	} else {
		e := book.Place(&wire.OpenOrder{
			Order: &wire.PortOrder{Verb: uint32(port.Try), Terms: slices.Clone(terms)},
			Root:  t.Root, Serial: t.Serial, Signers: slices.Clone(t.Signers), Call: strings.Clone(t.Id),
		}, l.clock)
		e.Path, ask.Id = []byte(s.path), e.Open.Order.Id
		for _, party := range t.Firing.GetParties() {
			e.Parties = append(e.Parties, strings.Clone(party))
		}
	}
	h.end(askOperation, "", dryResult, len(terms)+limits.PortResultBytes)
	return dryResult
}

// Place implements contract.Asker.
func (h *host) Place() []byte {
	place, replayed := h.begin(placeOperation, "")
	if !replayed {
		place = h.ownPort().Port.Place
		h.end(placeOperation, "", place, 0)
	}
	return ownCopy(place)
}

// RequireReconciled implements contract.Asker. An audit takes effect only between waves, so a trial may rely on it.
func (h *host) RequireReconciled(part string) {
	_, replayed := h.begin(reconciledOperation, "")
	if replayed {
		return
	}
	switch book := h.ownPort(); {
	case book.Suspended():
		h.fail(h.ledger.portUnavailable(book, reason.PortSuspended))
	case book.Stopped():
		h.fail(h.ledger.portUnavailable(book, reason.PortStopped))
	case slices.Contains(book.LeftOut, part):
		h.fail(h.ledger.portUnavailable(book, reason.PortLeftOut))
	}
	h.end(reconciledOperation, "", nil, 0)
}

func (h *host) ownPort() *orders.Book {
	book := h.ledger.port(h.segment.contract)
	if book == nil {
		h.reject(contract.NotFound, reason.NoPort, h.ledger.name, h.segment.contract)
	}
	return book
}

// turnAway returns why a segment may not place a try now, or nil.
func (l porting) turnAway(book *orders.Book, s *segment, size int) *wire.Fault {
	switch t := s.presence.Tree; {
	case size > limits.PortTermsBytes:
		return l.fault(contract.Failed, reason.TermsTooLarge, limits.PortTermsBytes)
	case len(s.presence.Asks) >= limits.PortAsks:
		return l.fault(contract.Failed, reason.TooManyAsks, limits.PortAsks)
	case !rule.Ports.In(s.Call.Format): // Its root would not name the order, so a client would take the deal for booked.
		return l.portUnavailable(book, reason.PortNeedsFormat)
	case book.Suspended():
		return l.portUnavailable(book, reason.PortSuspended)
	case book.Port.Closed:
		return l.portUnavailable(book, reason.PortClosed)
	case book.Stopped():
		return l.portUnavailable(book, reason.PortStopped)
	case l.wasPaid(book, t):
		return l.portUnavailable(book, reason.PortPaid)
	case l.mayHavePaid(book, s.presence):
		return l.portUnavailable(book, reason.PortMayHavePaid)
	case book.Silent(l.clock):
		return l.portUnavailable(book, reason.PortSilent)
	case !t.DryRun && !book.HasRoom(t.Signers[0], size):
		return l.overloaded(reason.PortFull, l.fullName(book))
	}
	return nil
}

func (l *shared) portUnavailable(book *orders.Book, cause reason.Cause) *wire.Fault {
	fault := l.fault(contract.Unavailable, cause, l.fullName(book))
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}

// undecidedEntry returns the entry of a try that is neither closed nor ended yet.
func (l porting) undecidedEntry(ask *ledgerpb.Ask) (book *orders.Book, e orders.Entry, undecided bool) {
	if len(ask.Id) == 0 {
		return nil, e, false
	}
	book = l.port(ask.Port)
	e, open := book.Find(port.ID(ask.Id))
	return book, e, open && e.Stage() <= orders.Holding && !book.IsTriedAgain(e)
}

// listEndings is for a tree that ends here, and commits what it had done by the last of the counted votes.
func (l porting) listEndings(p *presence, counted uint32) {
	for _, ask := range p.Asks {
		book, e, undecided := l.undecidedEntry(ask)
		switch root := p.forest.root; {
		case !undecided:
		case e.Stage() == orders.Trying:
			book.NoteWait(e, false, l.clock)
			book.List(e, port.Cancel, l.clock)
		case ask.Votes < counted:
			l.listEnding(book, e, port.Confirm)
		default: // A root that is gone, or has lost blocks, may have certified a commit.
			e.Doubtful = e.Doubtful || ask.Votes < p.Votes && (root.Expelled || root.Cuts > 0 && p.Failed)
			book.List(e, port.Cancel, l.clock)
		}
	}
}

// stopForCut is called in every block while the ledger is closed.
func (l porting) stopForCut() {
	for _, book := range l.ports {
		if !book.Knows(l.cutsEver()) {
			book.StopForCut(l.cutsEver(), l.random.Uint64(), l.clock)
			if l.has(rule.PaidCallsWait) {
				book.AwaitAccount(untilOpen)
			}
		}
	}
}

func (p *presence) asksSinceVote() []*ledgerpb.Ask {
	first := slices.IndexFunc(p.Asks, func(ask *ledgerpb.Ask) bool { return ask.Votes == p.Votes })
	if first < 0 {
		return nil
	}
	return p.Asks[first:]
}

// noteOrders takes the asks of a vote at the root, and reports false if the tree has too many.
func (p *presence) noteOrders(ledger string, asks []*ledgerpb.Ask) bool {
	p.Attempt.Orders = p.appendMarks(p.Attempt.Orders, ledger, asks)
	p.charge(len(asks) * operationBytes)
	return len(p.Attempt.Orders) <= limits.PortAsks
}

func (p *presence) appendMarks(marks []*wire.PlannedHold, ledger string, asks []*ledgerpb.Ask) []*wire.PlannedHold {
	for _, ask := range asks {
		if p.Tree.DryRun {
			marks = append(marks, &wire.PlannedHold{Key: ledger + "/" + ask.Port, Mode: request.UnjudgedPort})
		} else if len(ask.Id) > 0 {
			marks = append(marks, &wire.PlannedHold{Key: fmt.Sprintf("%s/%s/%x", ledger, ask.Port, ask.Id), Mode: request.OutsideHold})
		}
	}
	return marks
}

// orderMarks names all the orders that a root knows its tree to have placed.
func (p *presence) orderMarks() []*wire.PlannedHold {
	return p.appendMarks(slices.Clip(p.Attempt.Orders), p.Tree.Root, p.Asks)
}

func (p *presence) committedTrace() []byte { return p.markTrace(p.orderMarks(), p.Trace) }

// A dry run may be rejected because of what it was given in place of an outside system's result, and before any vote has named
// the port. So every message that may rest on such a result names one port too. Failing that, it names a ledger on which
// the dry run was given an amount in place of a hidden balance.

func namesPort(unasked string) bool { return strings.Contains(unasked, "/") }

func (p *presence) unaskedFor(to *peer) string {
	if p.Unasked == "" || !to.has(rule.Ports) || !namesPort(p.Unasked) && !to.has(rule.HiddenNotPeeked) {
		return ""
	}
	return p.Unasked
}

func (l *shared) noteUnasked(p *presence, name string) {
	if name == "" || !p.Tree.DryRun {
		return
	}
	_, _, notPort := request.SplitPort(name)
	if notPort == nil || p.Unasked == "" && l.has(rule.HiddenNotPeeked) && request.CheckName("ledger", name) == nil {
		p.Unasked = strings.Clone(name)
	}
}

// abortedTrace says so if a dry run's failure may rest on a port that it has not asked, or on a balance that it has not seen.
func (p *presence) abortedTrace(trace []byte) []byte {
	if p.Unasked == "" {
		return trace
	}
	mark := &wire.PlannedHold{Key: p.Unasked, Mode: request.UnjudgedDebit}
	if namesPort(p.Unasked) {
		mark.Mode = request.UnjudgedPort
	}
	return p.markTrace([]*wire.PlannedHold{mark}, trace)
}
