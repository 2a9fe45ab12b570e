package ledger

import (
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut or a founding in an earlier format has put nothing in doubt. The switch does that for whatever is still unsettled: a port
// that the loss has left stopped, the roots that it may have paid for, and a peer that has yet to come back from its cut. A loss
// that has been dealt with stays so.

// switchedKey is like openedKey. It shows that the ledger had opened before its switch, and so has all its ports.
const switchedKey = "#switched"

// takeUpDoubts follows a switch from a format.
func (l *losses) takeUpDoubts(from uint32) {
	if rule.PaidCallsWait.In(from) || !l.has(rule.PaidCallsWait) {
		return
	}
	for _, p := range l.peers {
		if p.Cuts > 0 && p.Restart != nil && !p.Expelled {
			agenda{l.state}.holdForPeer(p.Peer())
		}
	}
	if !l.weighsPaidCalls() {
		return
	}
	if !l.closed() {
		l.noteSinceLoss(switchedKey, l.clock.TimeMs)
	}
	for _, book := range l.ports {
		if book.Stop == wire.PortStop_PORT_STOP_CUT {
			book.AwaitAccount(untilOpen)
		}
	}
	for _, p := range l.peers {
		if v := l.lossesWith(p); v.mayHaveToList(paidSource("")) {
			v.promiseAnotherList()
		}
	}
}
