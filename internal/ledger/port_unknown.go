package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Lost blocks may have opened a port, and paid through it. No book is then left to be in doubt. So the number of ports is a grant
// (grants.go). If a deposit shows that the ledger had more, every call that could be from before waits until it has them again.
// If none does, only the operators can know, and they confirm that number before the ledger opens. Peers wait for that too.
//
// They may be wrong. So while they may still be putting back what was lost, such a call is not rejected for a missing port,
// contract or method, and every port that is opened must give its account as the others have.

// openedKey has the count of losses, and the lostUntilMs of the block in which the ledger opened after the latest.
const openedKey = "#opened"

// sinceLoss returns the time that a key has for the latest loss, or untilOpen.
func (l *state) sinceLoss(key string) int64 {
	stored := l.store.Get(key)
	if stored == nil || binary.BigEndian.Uint32(stored) != l.cutsEver() {
		return untilOpen
	}
	return int64(binary.BigEndian.Uint64(stored[4:]))
}

// noteSinceLoss keeps the first time that it is given after each loss.
func (l *state) noteSinceLoss(key string, timeMs int64) {
	if l.weighsPaidCalls() && l.sinceLoss(key) == untilOpen {
		l.store.Set(key, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, l.cutsEver()), uint64(timeMs)))
	}
}

func (l *state) openedMs() int64 { return l.sinceLoss(openedKey) }

func (l *losses) noteOpened() { l.noteSinceLoss(openedKey, l.lostUntilMs()) }

// countOfPorts is taken away for good by the opening of another port, since none is ever removed.
func (l *state) countOfPorts() grant {
	return grant{fmt.Sprintf("a count of ports of %d", len(l.ports)), func(*ledgerpb.Deposit) {}}
}

// lacksPort reports whether a deposit has shown that lost blocks had more ports. One that may be forged counts only for a time.
func (l *state) lacksPort() bool {
	c := l.charter
	if len(c.Revoked) == 0 || !l.weighsPaidCalls() || !slices.Contains(c.Revoked, l.countOfPorts().hash()) {
		return false
	}
	return c.ChecksTags || l.isSoonAfterOpening()
}

func (l *state) portIsLost() *wire.Fault {
	fault := l.fault(contract.Unavailable, reason.PortIsLost, l.name)
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}

func (l *state) isSoonAfterOpening() bool { return l.openedMs() >= l.clock.TimeMs-limits.LostPortsMs }

// unknownPortsMs is zero unless a port may still be missing. Its deals had all been made by then.
func (l *state) unknownPortsMs() int64 {
	if !l.weighsPaidCalls() || !l.isSoonAfterOpening() && !l.lacksPort() || l.sinceLoss(switchedKey) != untilOpen {
		return 0
	}
	return l.openedMs()
}

func (l porting) newBook(opened *wire.Port) *orders.Book {
	book := orders.New(opened, l.cutsEver(), l.random.Uint64())
	book.AwaitAccount(l.unknownPortsMs())
	for _, p := range l.peers {
		if book.UnheardMs > 0 {
			(&losses{l.state}).lossesWith(p).promiseAnotherList()
		}
	}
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
