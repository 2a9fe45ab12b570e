package blockpath

import "time"

// A tree crosses ledgers in steps, and half of each step would be the wait for the next block if blocks opened by the clock. But
// a busy ledger's input comes in a few large deliveries, one for each block of each source. So its leader opens a block as soon
// as the sources that usually bring two thirds of the bytes have delivered. Ledgers that feed each other then fall into a
// rhythm in which each block opens just after its input has come, with no common clock and no more blocks than before.
//
// The gap bounds this on both sides, so a source that is faulty or has stopped costs a block at most one more gap.

// busyBytes is how much of other ledgers' batches a block must usually have for its leader to wait for them. Thinner streams
// come too irregularly.
const busyBytes = 2 << 10

// opening returns the soonest that the next block can open, and when it does if no further delivery comes.
func (p *proposer) opening() (soonest, at time.Time) {
	least, most := p.gaps()
	last, pause := p.cutAt, max(p.pause(), p.pace.spacing())
	return last.Add(max(least, pause)), last.Add(max(most, pause))
}

// gaps returns those two times as they follow from the gap and the deliveries, counted from the last block.
func (p *proposer) gaps() (least, most time.Duration) {
	usual, missing := 0, 0
	for _, source := range p.carrier.peers {
		usual += source.usualBytes
		if source.urgentSince.IsZero() {
			missing += source.usualBytes
		}
	}
	if usual < busyBytes {
		return p.pace.gap(), p.pace.gap()
	}
	least = p.pace.gap() * 2 / 5
	if 3*missing > usual {
		return least, p.pace.longestGap()
	}
	return least, least
}
