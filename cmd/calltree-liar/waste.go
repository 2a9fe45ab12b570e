package main

import (
	"sync/atomic"
	"time"

	"harbourline.example/calltree/wire"
)

// dawdle leaves nothing out, and as leader waits between blocks for almost as long as the least timeout allows.
func dawdle(l *liar) {
	const gap = 150 * time.Millisecond
	var proposedAt atomic.Int64
	l.mayPropose = func() bool { return time.Since(time.Unix(0, proposedAt.Load())) >= gap }
	l.propose = func(payload []byte) []byte {
		proposedAt.Store(time.Now().UnixNano())
		return payload
	}
}

// replay leaves nothing out and forges nothing. As leader, it adds true calls and deliveries of its earlier blocks.
func replay(l *liar) {
	const calls, deliveries = 4000, 100
	var old wire.Payload // An engine asks for one payload at a time.
	l.propose = func(payload []byte) []byte {
		return rewrite(payload, func(p *wire.Payload) {
			p.Calls, p.Deliveries = append(p.Calls, old.Calls...), append(p.Deliveries, old.Deliveries...)
			old.Calls, old.Deliveries = p.Calls[:min(len(p.Calls), calls)], p.Deliveries[:min(len(p.Deliveries), deliveries)]
		})
	}
}
