package sim

import "harbourline.example/calltree/wire"

const (
	resendMs = 150
	// lossRun is the most deliveries in a row that a link loses or garbles, so that the checks can bound its delay.
	lossRun = 3
)

// link carries one stream, unreliably.
type link struct {
	from, to *node
	// tape replaces the sender's batches on the links to and from the rogue.
	tape *tape
	// pushed is the last batch that has been sent once, and delivered the last that has really arrived.
	pushed, delivered uint64
	// acknowledgedMs is when the sender last learnt of progress.
	acknowledgedMs int64
	resending      bool
	lost           int
	// cuts counts the faults that block the link, and changedMs is when it was last cut or healed.
	cuts      int
	changedMs int64
}

// worstDelayMs bounds how long a working link takes to get a batch executed.
func (w *world) worstDelayMs() int64 {
	if w.fleet != nil {
		return w.fleet.Usual().Milliseconds()
	}
	return (lossRun+2)*(w.latencyMs+w.blockMs+resendMs) + w.blockMs
}

func (l *link) sent() uint64 {
	if l.tape != nil {
		return uint64(len(l.tape.batches))
	}
	return uint64(len(l.from.Sent(l.to.Name)))
}

func (l *link) delivery(first, last uint64) *wire.Delivery {
	if l.tape != nil {
		return l.play(first, last)
	}
	return l.from.Delivery(l.to.Ledger, first, last)
}

// acknowledge takes the sender's word that it has heard of progress, if there has been that much.
func (l *link) acknowledge(sequence uint64) {
	w := l.from.world
	l.acknowledgedMs = w.nowMs
	if sequence > l.to.Received(l.from.Name) {
		w.violate(Suspicion, "%s takes batch %d as acknowledged, which %s has not received", l.from.Name, sequence, l.to.Name)
	}
}

func (l *link) push() {
	if l.tape != nil {
		l.from.world.rogue.transcribe(l)
	}
	if l.pushed < l.sent() {
		l.pushed = l.sent()
		l.send()
	}
}

// send carries what the receiver lacks, and keeps doing so until it has it.
func (l *link) send() {
	w := l.from.world
	first, last := l.to.Received(l.from.Name)+1, l.sent()
	if first > last || l.cuts > 0 || l.tape != nil && w.rogue.silent {
		return
	}
	if !l.resending {
		l.resending = true
		w.after(w.latencyMs+w.blockMs+resendMs, func() { l.resending = false; l.send() })
	}
	if l.lost < lossRun && w.chance(w.lossPercent) {
		l.lost++
		l.garble()
		return
	}
	l.lost = 0
	l.carry(first, last, w.between(w.latencyMs/2, w.latencyMs))
}

// garble sends nothing, or any run of the stream at any time: old, partial or beyond a gap.
func (l *link) garble() {
	w := l.from.world
	if w.chance(50) {
		last := l.sent() - w.Uint64N(min(l.sent(), 3))
		l.carry(last-w.Uint64N(min(last, 5)), last, pick(w, w.latencyMs, w.between(0, 5000)))
	}
}

func (l *link) carry(first, last uint64, delayMs int64) {
	delivery := l.delivery(first, last)
	l.from.world.after(delayMs, func() {
		if l.cuts == 0 {
			l.delivered = max(l.delivered, last)
			l.to.offer(&wire.Payload{Deliveries: []*wire.Delivery{delivery}})
		}
	})
}

func (l *link) cutFor(durationMs int64) {
	w := l.from.world
	if w.fleet != nil {
		w.fleet.Cut(l.from.Name, l.to.Name, milliseconds(durationMs))
	}
	l.cuts++
	if l.cuts == 1 {
		l.changedMs = w.nowMs
	}
	w.after(durationMs, func() {
		l.cuts--
		if l.cuts == 0 {
			l.changedMs = w.nowMs
			l.send()
		}
	})
}
