package blockpath

import "time"

// A tree crosses ledgers in steps, and half of each step would be the wait for the next block if blocks opened by the clock. But
// a busy ledger's input comes in a few large deliveries, one for each block of each source. So its leader opens a block as soon
// as the sources that usually bring two thirds of the bytes have delivered. Ledgers that feed each other then fall into a
// rhythm in which each block opens just after its input has come, with no common clock and no more blocks than before.
//
// A light load comes in thin streams, of which only the regular ones are waited for. It has one block in a gap on average at
// most, and each may wait longer, since it costs as much as a full one and saves few trees any time.
//
// The gap bounds all this on both sides, so a source that is faulty or has stopped costs a block about one more gap at most.

const (
	// busyBytes is how much of other ledgers' batches a block usually has once the load is no longer light.
	busyBytes = 2 << 10
	// regular is the regularity from which a thin stream is waited for.
	regular = 500
	// savedGaps is how many gaps a light load can save up in a pause, so that a lone tree need not wait for them.
	savedGaps = 3
)

// supply is what a leader has learned of one source from its own last few proposals.
type supply struct {
	// bytes is a moving average of the size of its batches in them.
	bytes int
	// regularity is the share of them, in thousandths, that came without a pause and had a delivery that a tree waited for.
	regularity int
}

// followOpening is called for each proposal.
func (p *proposer) followOpening() {
	gap := p.pace.gap()
	p.paidUntil = p.openedAt.Add(gap + max(min(p.paidUntil.Sub(p.openedAt), 0), -savedGaps*gap))
	steady := p.openedAt.Sub(p.cutAt) <= p.pace.longestLightGap()*5/4
	for _, source := range p.carrier.peers {
		s := &source.supply
		s.regularity = s.regularity * 7 / 8
		if steady && !source.urgentSince.IsZero() {
			s.regularity += 1000 / 8
		}
	}
}

// opening returns the soonest that the next block can open, and when it does if no further delivery comes.
func (p *proposer) opening() (soonest, at time.Time) {
	least, most := p.gaps()
	last, pause := p.cutAt, max(p.pause(), p.pace.spacing())
	return last.Add(max(least, pause)), last.Add(max(most, pause))
}

// gaps returns those two times as they follow from the gap and the deliveries, counted from the last block.
func (p *proposer) gaps() (least, most time.Duration) {
	total, awaited := 0, false
	for _, source := range p.carrier.peers {
		total, awaited = total+source.supply.bytes, awaited || !source.urgentSince.IsZero()
	}
	busy, usual, missing := total >= busyBytes, 0, 0
	for _, source := range p.carrier.peers {
		if busy || source.supply.regularity >= regular {
			usual += source.supply.bytes
			if source.urgentSince.IsZero() {
				missing += source.supply.bytes
			}
		}
	}
	switch least = p.pace.gap(); {
	case busy:
		least = least * 2 / 5
	case awaited: // Saved gaps make no more blocks on average, so crowded machines can afford them too.
		least = min(least, max(p.paidUntil.Sub(p.cutAt), p.pace.leastGap*2/5))
	}
	switch {
	case 3*missing <= usual:
		return least, least
	case busy:
		return least, p.pace.longestGap()
	}
	return least, p.pace.longestLightGap()
}
