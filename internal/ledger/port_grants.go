package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// A cut brings back a witness that a lost block had removed, and that one's audit could then resume the port. So a port's terms
// are grants. If a deposit shows that one of them had gone, the whole port is suspended until a proposal states its terms again.
//
// Taking away only that witness would need no proposal. But its successor would be missing, so a few could make a quorum.

// grantsOf leaves out those that a deposit has taken away.
func (l porting) grantsOf(book *orders.Book) (all []grant) {
	add := func(layout string, details ...any) {
		name := fmt.Sprintf("port %s, ", book.Port.Name) + fmt.Sprintf(layout, details...)
		if !slices.Contains(book.Revoked, name) {
			all = append(all, grant{name, func(*ledgerpb.Deposit) { book.Revoked = append(book.Revoked, name) }})
		}
	}
	p := book.Port
	add("with a quorum of %d", port.Quorum(len(p.Witnesses)))
	for _, witness := range p.Witnesses {
		add("with the witness %s", witness)
	}
	for _, caller := range p.Callers {
		add("with the caller %s", caller)
	}
	switch {
	case p.ChecksCertificates:
		add("at the place %x, which checks certificates", p.Place)
	case len(p.Place) > 0:
		add("at the place %x", p.Place)
	default:
		add("at no named place")
	}
	if !p.Closed {
		add("open to new deals")
	}
	return all
}

// AwaitsLostPorts is among a ledger's Grants while a deposit shows that it has had more ports.
const AwaitsLostPorts = "calls from before the cut, once every port that lost blocks had opened is open again"

// named has a line for each port that would take no deal although its ledger were open.
func (l porting) named() (names []string) {
	if l.lacksPort() {
		names = append(names, AwaitsLostPorts)
	}
	for _, book := range l.ports {
		if book.Suspended() {
			names = append(names, fmt.Sprintf("port %s, once its terms have been proposed again", book.Port.Name))
		}
		if book.Stopped() {
			names = append(names, fmt.Sprintf("port %s, once its audit reconciles", book.Port.Name))
		}
	}
	return names
}

// noteSuspensions voids the proposals about each suspended port, since they were reviewed against its old terms.
func (l *revocations) noteSuspensions() {
	for _, book := range l.ports {
		if book.Suspended() {
			l.voidProposalsOf(request.PortSubject(book.Port.Name))
		}
	}
}

// distrust returns why not even a witness's report counts, or nil. One from before a cut may be about orders that are lost.
func (l porting) distrust(book *orders.Book, report *wire.PortReport) *wire.Fault {
	switch {
	case !bytes.Equal(report.Cut, l.signedCut):
		return l.fault(contract.Conflict, reason.ReportOfOtherCut, l.name)
	case book.Suspended():
		return l.portUnavailable(book, reason.PortSuspended)
	}
	return nil
}
