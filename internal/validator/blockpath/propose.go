package blockpath

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

const (
	requestBytes  = limits.PayloadBytes / 4
	deliveryBytes = limits.PayloadBytes / 2
)

// proposer is a validator's state as leader. A block is made in two steps. When the gap has passed, one Task checks all
// the deliveries that have come since the last block, and the chosen readings. Then the engine is woken, and calls Propose.
type proposer struct {
	// proposals have not been executed yet, oldest first.
	proposals []proposal
	// switchHeights are where it has proposed a switch of format. One that was given up for lost may still be decided there.
	switchHeights []uint64
	// cutAt is when the work on the last proposal began, and openedAt when that on the next did.
	cutAt, openedAt time.Time
	// dueAt is when a block is needed though there may be nothing to put in it. It is zero if never.
	dueAt time.Time
	// expectAt is when a follower of a busy ledger has its engine expect the next block. It is zero if never.
	expectAt time.Time
	wokenAt  time.Time

	checking bool
	// checked says that a check has ended since the last proposal, and readings are what it found genuine.
	checked  bool
	readings []*heard
}

type proposal struct {
	payload []byte
	height  uint64
	at      time.Time
	// bytes is the size of its requests or of its deliveries, whichever is more.
	bytes int
	// switches says that it may change the format. Any payload that followed it in the old one would be skipped.
	switches bool
	// ends are how far it takes each stream.
	ends map[*peer]progress
}

// wantsBlock reports whether a leader has a reason for a block, or will have once its deliveries are checked.
func (m *Machine) wantsBlock() bool {
	p := &m.proposer
	if m.view.Unsealed != nil {
		return m.rotation.handover != nil && len(p.proposals) == 0
	}
	// Anyone can make the engine order empty blocks. Followers count those against the leader once the time is old.
	wantsTime := !m.clock.wait.Since.IsZero() || m.wantsTime(0)
	return m.pool.Unproposed() || slices.ContainsFunc(m.peers, m.deliverable) ||
		len(p.proposals) == 0 && (m.rotation.pending() || !p.dueAt.IsZero() && m.due(p.dueAt) || wantsTime)
}

// expectsBlock reports whether a follower should by now have seen a block for which it holds no input.
func (m *Machine) expectsBlock() bool {
	p := &m.proposer
	return !p.expectAt.IsZero() && m.due(p.expectAt) || m.wantsTime(m.patience())
}

// mayPropose reports whether a leader wants a block, and the window and the gap allow one.
func (m *Machine) mayPropose() bool {
	p := &m.proposer
	if len(p.proposals) > 0 && m.due(p.proposals[len(p.proposals)-1].at.Add(overduePatiences*m.patience())) {
		m.reoffer()
	}
	if !m.leads() || !m.wantsBlock() || len(p.proposals)+len(m.certifier.executed) >= m.window() {
		return false
	}
	if slices.ContainsFunc(p.proposals, func(made proposal) bool { return made.switches }) {
		return false
	}
	// Blocks that the ledger's own queue fills gain nothing from a gap. They go one at a time, since a new request would
	// otherwise wait behind them all.
	if m.view.WakeAtMs != 0 && m.view.WakeAtMs == m.view.TimeMs {
		return len(p.proposals) == 0
	}
	_, at := m.opening()
	return m.due(at)
}

// prepare starts the checks that are due, and wakes the engine once a proposal is ready.
func (m *Machine) prepare() {
	p := &m.proposer
	open := m.mayPropose()
	if !open {
		p.checked, p.openedAt = false, time.Time{}
	} else if p.openedAt.IsZero() {
		p.openedAt = m.now
	}
	ready := open && m.prepared()
	if ready {
		m.wake()
	}
	var readings []*heard
	if open {
		if readings = m.choose(); readings == nil && !ready {
			m.askForReadings()
		}
	}
	if p.checking {
		return
	}
	// Readings that grew old during a check are replaced by themselves, so that a flood of deliveries cannot do that again.
	var streams []*streamCheck
	if ready || !p.checked {
		streams = m.takeArrivals(open)
	}
	if !ready && readings != nil || len(streams) > 0 {
		m.check(readings, streams, open)
	}
}

func (m *Machine) prepared() bool {
	p := &m.proposer
	stale := func(h *heard) bool { return m.now.Sub(h.at) >= m.longestGap()+2*freshFor }
	return p.checked && len(p.readings) > 0 && !slices.ContainsFunc(p.readings, stale)
}

// check verifies some readings, and some deliveries.
func (m *Machine) check(readings []*heard, streams []*streamCheck, open bool) {
	p := &m.proposer
	p.checking = true
	unverified := slices.DeleteFunc(slices.Clone(readings), func(h *heard) bool { return h.verified })
	var verdicts []bool
	m.start(func() {
		claims := make([]identity.Claim, len(unverified))
		for i, h := range unverified {
			claims[i] = m.claimOf(h.Reading)
		}
		verdicts = m.Verifier.Signatures(claims)
		m.checkStreams(streams)
	}, func() {
		for i, h := range unverified {
			if h.verified = verdicts[i]; !h.verified {
				m.shun(h.from, errFalseReading)
				if seat := m.view.Validators.Seat(h.from.Key[:]); seat >= 0 {
					m.clock.heard[seat] = nil
				}
			}
		}
		if readings != nil && !slices.Contains(verdicts, false) {
			p.readings = readings
		}
		p.checking, p.checked = false, open
		m.keepFindings(streams)
	})
}

// wake tells the engine that a block is wanted, but not at every step.
func (m *Machine) wake() {
	if p := &m.proposer; m.now.Sub(p.wokenAt) >= retryEvery {
		m.out.Wake, p.wokenAt = true, m.now
	}
}

// Propose returns the payload for a block at a height, or nil if it is not yet time for one.
func (m *Machine) Propose(now time.Time, height uint64) []byte {
	m.now = now
	p := &m.proposer
	if !m.leads() || m.mayFollowSwitch(height) {
		return nil
	}
	if p.wokenAt = (time.Time{}); !m.mayPropose() || !m.prepared() {
		return nil
	}
	payload := &wire.Payload{Version: limits.Written(m.view.Format), Handover: m.rotation.handover}
	for _, h := range p.readings {
		payload.Readings = append(payload.Readings, h.Reading)
		if seat := m.view.Validators.Seat(h.from.Key[:]); seat >= 0 {
			m.clock.proposed[seat] = h.GetHeight()
		}
	}
	payload.Readings = m.rotation.withReadiness(payload.Readings)
	made := proposal{at: now, height: height}
	if m.view.Unsealed == nil {
		requests := m.pool.Propose(limits.Requests, min(m.links.room, requestBytes))
		payload.Calls, payload.Queries, payload.Decrees = byKind(requests)
		made.bytes, made.switches = payload.SizeVT(), slices.ContainsFunc(payload.Decrees, m.isUpgrade)
		payload.Deliveries, made.ends = m.takeDeliveries(deliveryBytes)
		made.bytes = max(made.bytes, payload.SizeVT()-made.bytes)
		m.warnIfLarge(requests, payload.Deliveries)
	}
	if made.payload = encode(payload); made.switches {
		p.switchHeights = append(p.switchHeights, height)
	}
	m.observeDeliveries(made)
	p.proposals, p.cutAt = append(p.proposals, made), p.openedAt
	p.checked, p.readings, p.openedAt = false, nil, time.Time{}
	return made.payload
}

// mayFollowSwitch reports whether a block at a height could come after a switch of this leader's that it has yet to execute.
// It need not wait for a switch that is lost, since the engine then asks for that same height again, or fills it.
func (m *Machine) mayFollowSwitch(height uint64) bool {
	p := &m.proposer
	p.switchHeights = slices.DeleteFunc(p.switchHeights, func(at uint64) bool { return at <= m.view.Height })
	return slices.ContainsFunc(p.switchHeights, func(at uint64) bool { return at < height })
}

// observeDeliveries divides the time for which each stream has waited for a proposal at the moment when the block opened.
func (m *Machine) observeDeliveries(made proposal) {
	for _, p := range m.peers {
		if _, taken := made.ends[p]; taken && !p.urgentSince.IsZero() {
			opened := later(p.urgentSince, m.proposer.openedAt)
			m.observe("wait", opened.Sub(p.urgentSince))
			m.observe("check", made.at.Sub(opened))
		}
		p.urgentSince = time.Time{}
		if i := slices.IndexFunc(p.arrivals, func(a *arrival) bool { return !a.patient }); i >= 0 {
			p.urgentSince = p.arrivals[i].at
		}
	}
}

func (m *Machine) observe(phase string, took time.Duration) {
	if m.Observe != nil {
		m.Observe(phase, took)
	}
}

// settle matches an executed block with its proposal, and notes when the next one is needed. A proposal is lost if a later one
// has passed it, or if another block, even an empty one, has taken its height. A lower block that matches none proves nothing: it
// is an earlier leader's, or its inputs have been offered again already.
func (m *Machine) settle(b Block, in inputs) {
	p, lost := &m.proposer, b.Result.Skipped
	if i := slices.IndexFunc(p.proposals, func(made proposal) bool { return bytes.Equal(made.payload, b.Payload) }); i < 0 {
		lost = lost || len(p.proposals) > 0 && m.view.Height >= p.proposals[0].height
	} else {
		settled := p.proposals[i]
		p.proposals, lost = p.proposals[i+1:], lost || i > 0
		m.measure(b, settled.bytes)
		m.observe("order", b.Began.Sub(settled.at))
		for source, end := range settled.ends {
			if !source.in.received().covers(end) {
				source.in.proposed = progress{}
			}
		}
	}
	if lost {
		m.reoffer()
	}
	p.dueAt, p.expectAt, p.wokenAt = time.Time{}, time.Time{}, time.Time{}
	if m.view.WakeAtMs != 0 {
		p.dueAt = m.now.Add(time.Duration(m.view.WakeAtMs-m.view.TimeMs) * time.Millisecond)
		p.expectAt = p.dueAt.Add(m.lull())
		// Nobody but its leader hears of a busy ledger's inputs, so the followers assume that there are more.
		if in.parties >= crowd {
			p.expectAt = m.now.Add(m.lull())
		}
	} else if m.view.ShowAtMs != 0 { // If the leader makes no block for that, the next heartbeat will do.
		p.dueAt = m.now.Add(time.Duration(m.view.ShowAtMs-m.view.TimeMs) * time.Millisecond)
	}
}

// reoffer forgets what has been proposed, because a proposal may have been lost.
func (m *Machine) reoffer() {
	m.proposer.proposals = nil
	m.pool.Reoffer()
	for _, p := range m.peers {
		p.in.proposed = progress{}
	}
}
