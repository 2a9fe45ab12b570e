// Package budget bounds what each peer can make a validator do.
//
// A peer has one account, whatever it sends and whichever part of the validator handles that. Work is counted and priced
// from the list below, and never timed, so an account runs the same way on a starved machine and in the simulator.
//
// The door reads a peer's next message only when its account is in credit. That holds the peer up as a slower link would,
// and loses nothing. A handler charges what a message has turned out to cause, and needs no limit of its own. Messages
// that passed the door before such a charge put their sender in debt are dropped.
//
// Work that takes the ledger forward, such as checking a new call or a vote that completes a quorum, is not charged. An
// honest peer may cause a great deal of it, and the blocks bound it.
package budget

import (
	"maps"
	"sync"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// Cost is work, as the time that it takes on one core.
type Cost time.Duration

// The price list.
const (
	// Message and ByteIn are for receiving, and Item for each element of a list in a message.
	Message = Cost(5 * time.Microsecond)
	ByteIn  = Cost(2 * time.Nanosecond)
	Item    = Cost(500 * time.Nanosecond)
	// LeastForeign is the least that a message from another ledger costs. Each takes a step of the block path, under its lock,
	// and an honest validator there sends only a few for each block.
	LeastForeign = Cost(75 * time.Microsecond)
	// ByteOut is for reading and sending an answer.
	ByteOut = Cost(4 * time.Nanosecond)
	// Lookup is a read of up to about 1 MiB from the state or the archive, or a search of the log.
	Lookup = Cost(2 * time.Millisecond)
	// Signature and Certificate are for checking one, and Signing for making one, which may take a hardware module.
	Signature   = Cost(40 * time.Microsecond)
	Certificate = Cost(time.Millisecond)
	Signing     = Cost(time.Millisecond)
	// Forgery is the fine for something that no honest validator sends. It silences a seat for a second.
	Forgery = Cost((time.Second + credit) / time.Duration(Seat))
)

// Received is the price of taking a message in.
func Received(bytes int) Cost { return Message + Cost(bytes)*ByteIn }

// Sent is the price of an answer.
func Sent(bytes int) Cost { return Message + Cost(bytes)*ByteOut }

// Read is the price of reading and decoding blocks of the archive, which may be much larger than the answer.
func Read(bytes int) Cost { return Cost(bytes) * Lookup >> 20 }

// Share is the part of one core that a peer may use, as a divisor.
type Share time.Duration

// A liar of a validator's own ledger can take a quarter of a core, and one of another ledger a seventh. The shares do not shrink
// as a ledger grows, since its leader alone carries most of its traffic.
const (
	Seat    Share = 4
	Foreign Share = 7
	// Expelled is for a validator of an expelled ledger, which has only decisions left to deliver.
	Expelled = 20 * Foreign
)

// Observer is the share of each of a ledger's observers. Together they have that of one seat.
func Observer(observers int) Share { return Seat * Share(observers) }

const (
	// credit is how long a peer may save its share up for. What it then spends at once is too little to cause a timeout.
	credit = 75 * time.Millisecond

	// HeldBytes bounds a peer's messages that wait to be handled, each counting for at least LeastHeld.
	HeldBytes = 3 * limits.PayloadBytes
	LeastHeld = 16 << 10

	// usualPeers is how many accounts are kept before the settled ones are forgotten.
	usualPeers = 1024
)

// Peer is a validator's node key.
type Peer = [32]byte

type account struct {
	share Share
	// paidAt is when the peer's share will have paid for all that it has been charged.
	paidAt, owesUntil time.Time
	held              int
}

// Accounts has an account for every peer. It is safe for concurrent use.
type Accounts struct {
	now      func() time.Time
	mu       sync.Mutex
	accounts map[Peer]*account
}

// New returns Accounts in which nobody owes anything.
func New(now func() time.Time) *Accounts {
	return &Accounts{now: now, accounts: map[Peer]*account{}}
}

// Admit charges a peer for a message if it can pay. Otherwise it returns how long to wait before trying again.
func (a *Accounts) Admit(peer Peer, share Share, cost Cost) (wait time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, of := a.now(), a.of(peer)
	of.setShare(now, share)
	// A message that costs more than can be saved up passes when the account is settled, and the next one waits for it.
	wait = of.after(now, min(cost, Cost(credit/time.Duration(share)))).Sub(now) - credit
	if wait > 0 {
		return wait
	}
	of.paidAt = of.after(now, cost)
	return 0
}

// Charge adds work that has been done for a peer, which may put it in debt.
func (a *Accounts) Charge(peer Peer, cost Cost) {
	if cost == 0 {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	of := a.of(peer)
	of.paidAt = of.after(a.now(), cost)
	of.owesUntil = of.paidAt.Add(-credit)
}

// Owes reports whether the work done for a peer has put it in debt.
func (a *Accounts) Owes(peer Peer) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.now().Before(a.of(peer).owesUntil)
}

// Hold reports whether there is room to keep a peer's message until later. If so, it must be released.
func (a *Accounts) Hold(peer Peer, bytes int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	of := a.of(peer)
	bytes = max(bytes, LeastHeld)
	if of.held+bytes > HeldBytes {
		return false
	}
	of.held += bytes
	return true
}

// Release undoes a Hold.
func (a *Accounts) Release(peer Peer, bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.of(peer).held -= max(bytes, LeastHeld)
}

func (a *Accounts) of(peer Peer) *account {
	of := a.accounts[peer]
	if of == nil {
		if len(a.accounts) >= usualPeers {
			now := a.now()
			maps.DeleteFunc(a.accounts, func(_ Peer, old *account) bool { return old.held == 0 && old.paidAt.Before(now) })
		}
		of = &account{share: Seat}
		a.accounts[peer] = of
	}
	return of
}

// setShare has what is still unpaid paid at the new rate.
func (of *account) setShare(now time.Time, share Share) {
	if share != of.share && of.paidAt.After(now) {
		of.paidAt = now.Add(of.paidAt.Sub(now) / time.Duration(of.share) * time.Duration(share))
		if of.owesUntil.After(now) {
			of.owesUntil = of.paidAt.Add(-credit)
		}
	}
	of.share = share
}

// after returns when the account would be paid if it were charged some more.
func (of *account) after(now time.Time, cost Cost) time.Time {
	return now.Add(max(of.paidAt.Sub(now), 0) + time.Duration(cost)*time.Duration(of.share))
}
