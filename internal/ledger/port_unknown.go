package ledger

import (
	"encoding/binary"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Lost blocks may have opened a port, and paid through it. No book is then left to be in doubt. So while operators may still be
// putting back what was lost, a call that could be from before is not rejected for a missing port, contract or method, and every
// port that is opened must give its account as the others have.

// openedKey has the count of losses, and the time at which the ledger opened after the latest.
const openedKey = "#opened"

// openedMs is untilOpen until that has happened.
func (l *state) openedMs() int64 {
	stored := l.store.Get(openedKey)
	if stored == nil || binary.BigEndian.Uint32(stored) != l.cutsEver() {
		return untilOpen
	}
	return int64(binary.BigEndian.Uint64(stored[4:]))
}

func (l *losses) noteOpened() {
	if l.weighsPaidCalls() && l.openedMs() == untilOpen {
		l.store.Set(openedKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, l.cutsEver()), uint64(l.clock.TimeMs)))
	}
}

// unknownPortsMs is zero unless a port may still be missing. Its deals had all been made by then.
func (l *state) unknownPortsMs() int64 {
	if !l.weighsPaidCalls() || l.openedMs() < l.clock.TimeMs-limits.LostPortsMs {
		return 0
	}
	return l.openedMs()
}

func (l porting) newBook(opened *wire.Port) *orders.Book {
	book := orders.New(opened, l.cutsEver(), l.random.Uint64())
	book.AwaitAccount(l.unknownPortsMs())
	return book
}

// whyNotMissing returns the refusal that must take the place of a rejection for something that lost blocks may have had, or nil.
func (l *ids) whyNotMissing(p *presence, fault *wire.Fault) *wire.Fault {
	missing := []reason.Cause{reason.NoContract, reason.NoMethod, reason.NoPort}
	if !slices.Contains(missing, reason.Cause(fault.Cause)) || p.Tree.DryRun || p.Attempt.Method == l.name+"/"+request.MarkMethod {
		return nil
	}
	if other := l.streams[fault.Ledger]; other != nil && other.Cuts == 0 && l.predecessor.cuts == 0 {
		return nil
	}
	if !l.mayBeOlder(p.Tree.Signers[0], p.Tree.Id, l.unknownPortsMs()) {
		return nil
	}
	if a := (agenda{l.state}); p.Attempt.Firing != nil && (a.timerOf(p) == nil || a.isSinceLoss(a.timerOf(p))) {
		return nil
	}
	doubt := l.fault(contract.Unavailable, reason.PortMayBeLost, strings.Clone(reason.Text(fault)))
	doubt.RetryAfterMs = limits.RetryAfterMs
	return doubt
}

// awaitsLostPort returns that refusal, if it is an outcome's and still holds.
func (l *losses) awaitsLostPort(o *wire.Outcome) *wire.Fault {
	if o.Fault.GetCause() != string(reason.PortMayBeLost) || l.unknownPortsMs() == 0 {
		return nil
	}
	return o.Fault
}
