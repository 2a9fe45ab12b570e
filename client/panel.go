package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harbourline.example/calltree/wire"
)

// panelTime is how long a panel has for a stretch, unless it has lately run out of time.
const panelTime = 500 * time.Millisecond

// panel is f + 1 validators that vouch for a stretch of history cheaply: one sends its entries, and the others only count
// theirs. Every entry is proved, so a stretch with as many as an honest validator counts is whole. They take turns to
// send, so a liar's short page costs one turn. If anything else is amiss, all the validators are asked again.
type panel struct {
	members []*Validator
	// sender, if it is set, is an observer that sends every stretch. It vouches for nothing, so all the members then count.
	sender *Validator
	// epoch is the one in which they were drawn. A validator that has since retired vouches for nothing.
	epoch uint64
	turn  int
	// extra is the time that it is allowed because the network or this machine has been slow.
	extra time.Duration
	size  pageSize
}

// choose draws the members at random, so that followers spread over the validators.
func (p *panel) choose(candidates []*Validator, epoch uint64) {
	p.members, p.epoch = nil, epoch
	for _, i := range rand.Perm(len(candidates))[:candidates[0].set.Witnesses()] {
		p.members = append(p.members, candidates[i])
	}
}

// lineUp returns who sends the next stretch, and then those who count it.
func (p *panel) lineUp() []*Validator {
	if p.sender != nil {
		return append([]*Validator{p.sender}, p.members...)
	}
	p.turn = (p.turn + 1) % len(p.members)
	return slices.Concat(p.members[p.turn:], p.members[:p.turn])
}

// blameSender has the validators send for a while, if an observer was to.
func (h *history) blameSender() {
	if h.panel.sender != nil {
		h.client.restObserver(h.ledger)
	}
}

func (p *panel) adapt(late bool) {
	if late {
		p.extra = min(panelTime+2*p.extra, pageWait)
	} else {
		p.extra /= 2
	}
}

// consult moves From past one stretch, if the panel agrees on it in time.
func (h *history) consult(outer context.Context) (entries []Entry, ok bool) {
	p := &h.panel
	began, allowed := time.Now(), panelTime+p.extra
	ctx, cancel := context.WithTimeout(outer, allowed)
	defer cancel()
	defer func() {
		// While there is a backlog, spare time goes to larger pages first.
		switch took, full := time.Since(began), ok && h.more; {
		case ctx.Err() != nil:
			p.adapt(true)
			p.size.shrink()
		case !full || !p.size.fit(took, allowed) && took < allowed/4:
			p.adapt(false)
		}
	}()
	line := p.lineUp()
	asked := h.request(panelTime / 2)
	asked.PageBytes = uint32(p.size)
	sent := h.fetch(ctx, line[0], asked)
	if sent.err != nil || sent.next.Compare(h.From) <= 0 {
		if sent.err != nil && ctx.Err() == nil || p.extra == pageWait {
			h.blameSender()
		}
		return nil, false
	}
	entries = union([]page{sent}, h.From, sent.next)
	counts := make(chan page, len(line)-1)
	for _, counter := range line[1:] {
		asked := h.request(pageWait)
		asked.CountUntil = &wire.Position{Height: sent.next.Height, Index: sent.next.Index}
		go func() { counts <- h.fetch(ctx, counter, asked) }()
	}
	mark, _ := sent.markAt(sent.next)
	for range line[1:] {
		counted := <-counts
		its, _ := counted.markAt(sent.next)
		if counted.err != nil || counted.next != sent.next {
			return nil, false
		}
		if its != mark || counted.count > uint64(len(entries)) {
			h.blameSender()
			return nil, false
		}
	}
	if h.confirm(outer, p.epoch, sent.next, time.Now(), sent) != nil {
		return nil, false
	}
	h.pass(entries, sent.next, mark)
	h.more = sent.more
	return entries, true
}
