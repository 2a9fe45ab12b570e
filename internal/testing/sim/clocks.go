package sim

// setClocks moves all of a ledger's honest clocks.
func (n *node) setClocks(skewMs int64) {
	if skewMs < n.skewMs {
		n.readingMs = min(n.readingMs, n.world.nowMs+skewMs)
	}
	n.skewMs, n.world.aheadMs = skewMs, max(n.world.aheadMs, skewMs)
	n.stalledUntilMs = max(n.stalledUntilMs, n.world.nowMs) // To its own clock, it has just stalled.
	n.wakeAfter(0)
}

// leap puts a ledger's clocks forward for good.
func (w *world) leap() {
	n := pick(w, w.nodes...)
	n.setClocks(n.skewMs + pick[int64](w, 1500, 5000, 20_000, 3600_000))
}

// freeze stops a ledger's clocks for a while, so that its trees outlive their leases on other ledgers.
func (w *world) freeze() {
	const stepMs = 100
	n := pick(w, w.nodes...)
	for atMs := w.faultMs() - stepMs; atMs > 0; atMs -= stepMs {
		w.after(atMs, func() { n.skewMs, n.stalledUntilMs = n.skewMs-stepMs, max(n.stalledUntilMs, w.nowMs) })
	}
}

// alignClocks brings every ledger up to the fastest, since ledgers whose clocks differ by much refuse each other's calls.
func (w *world) alignClocks() {
	for _, n := range w.ledgers {
		n.setClocks(max(n.skewMs, w.aheadMs-w.between(0, 300)))
	}
}

// jump puts one ledger's clocks far ahead, and then right again. It is always the same ledger, because two that are
// equally wrong at one time keep that horizon.
func (w *world) jump() {
	n := w.nodes[len(w.nodes)-1]
	if rightMs := n.skewMs; !n.jumped {
		w.tally["clock jumps"]++
		n.jumped = true
		n.setClocks(rightMs + pick[int64](w, yearMs, yearMs, 3600_000, 20_000))
		w.after(w.faultMs(), func() {
			n.jumped = false
			n.setClocks(rightMs)
		})
	}
}
