package mirror

import (
	"cmp"
	"math"
	"slices"

	"harbourline.example/calltree/client"
)

const (
	// heldBytes is how much may be held before the ledgers that have most of it wait.
	heldBytes = 256 << 20
	// A ledger is read at most this far ahead of the sieve.
	aheadBlocks, aheadBytes = 500, 24 << 20
	// These are about what each takes beside its keys and values: a part and a sending in memory, and any row.
	partBytes, sendingBytes, rowBytes = 2 << 10, 512, 64
)

func (p *part) callBytes() int {
	return rowBytes*(1+len(p.Signers)) + len(p.ID) + len(p.Method) + len(p.Args) + len(p.Result)
}

func (p *part) eventBytes() (sum int) {
	for _, e := range p.Events {
		sum += rowBytes + len(e.Contract) + len(e.Name) + len(e.Data)
	}
	return sum
}

func (p *part) postingBytes() int { return balanceBytes(p.Postings) }

func balanceBytes(changes []client.BalanceChange) (sum int) {
	for _, change := range changes {
		sum += rowBytes + len(change.Key)
	}
	return sum
}

// bytes is about what a part takes when it is saved.
func (p *part) bytes() int {
	sum := p.callBytes() + p.eventBytes() + p.postingBytes()
	for _, r := range p.Records {
		sum += rowBytes + len(r.Key) + len(r.JSON)
	}
	return sum
}

func (p *part) memory() int { return partBytes + p.bytes() }

func memoryOf(block *client.ChangedBlock) int {
	sum := balanceBytes(block.Balances)
	for _, deal := range block.Deals {
		sum += (&part{Deal: deal}).memory()
	}
	return sum
}

func (l *lane) measure() {
	l.bytes = sendingBytes * len(l.Sendings)
	for _, p := range l.Held {
		l.bytes += p.memory()
	}
}

// wants reports whether more of a ledger should be read. Once the sieve is full, a ledger that has more than its share is read
// only if the oldest wait is for it. If any wait would do, two healthy ledgers would draw each other on while a third was down.
func (s *sieve) wants(ledger string) bool {
	held, room := 0, cmp.Or(s.room, heldBytes)
	for _, l := range s.Lanes {
		held += l.bytes
	}
	if held < room || s.Lanes[ledger].bytes < room/(2*len(s.Lanes)) {
		return true
	}
	awaited := s.awaitedLongest()
	return len(awaited) == 0 || slices.Contains(awaited, ledger)
}

// awaitedLongest returns the ledgers for which the oldest block waits.
func (s *sieve) awaitedLongest() (awaited []string) {
	oldest := int64(math.MaxInt64)
	wait := func(peer string, sinceMs int64) {
		if sinceMs < oldest {
			awaited, oldest = nil, sinceMs
		}
		if sinceMs == oldest {
			awaited = with(awaited, peer)
		}
	}
	for name, l := range s.Lanes {
		if i := slices.IndexFunc(l.Sendings, func(sent sending) bool { return s.unreached(name, sent) != "" }); i >= 0 {
			for peer, b := range l.Sendings[i].Batches {
				if !s.arrived(name, peer, b.Last) {
					wait(peer, l.Sendings[i].TimeMs)
				}
			}
		}
		if i := slices.IndexFunc(l.Held, func(p *part) bool { return p.Root != name && !s.departed(p.Root, name, p.Batch) }); i >= 0 {
			wait(l.Held[i].Root, l.Held[i].TimeMs)
		}
	}
	return awaited
}

// awaits reports whether a ledger has been seen to send or take a batch, and its peer has not been read that far.
func (s *sieve) awaits(ledger, peer string) bool {
	l := s.Lanes[ledger]
	unread := func(sent sending) bool { return !s.arrived(ledger, peer, sent.Batches[peer].Last) }
	return slices.ContainsFunc(l.Sendings, unread) || !s.departed(peer, ledger, l.Counts[peer].Received)
}
