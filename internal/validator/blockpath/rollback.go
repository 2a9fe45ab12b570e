package blockpath

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// ErrRolledBack means that the whole ledger was put back to a point behind what another ledger has seen from it.
var ErrRolledBack = errors.New("this ledger has been rolled back")

const timelineMoments = 1024

// compareEvery is how often one certificate is looked up. Once is not enough, since that height may not have been published yet.
const compareEvery = 2 * time.Second

// timeline is the newest block, and those on either side of the latest few pauses.
//
// A ledger's time goes back only with a setback, and those are counted. So a certified header is not in our history if a
// block of ours is no higher but later, or no lower but earlier. A restored ledger pauses, and a header that was lost has a
// time within that pause, so one of the two blocks around it is such a block. A validator that is merely behind has none.
type timeline []moment

type moment struct {
	height, setbacks uint64
	timeMs           int64
	afterPause       bool
}

func (m moment) compareTime(other moment) int {
	return cmp.Or(cmp.Compare(m.setbacks, other.setbacks), cmp.Compare(m.timeMs, other.timeMs))
}

func (t *timeline) record(next moment) {
	const pauseMs = 2500 // Longer than an idle ledger takes between blocks.
	if last := len(*t) - 1; last >= 0 {
		next.afterPause = next.timeMs-(*t)[last].timeMs >= pauseMs || next.setbacks != (*t)[last].setbacks
		if !(*t)[last].afterPause && !next.afterPause {
			*t = (*t)[:last]
		}
	}
	*t = append((*t)[max(0, len(*t)-timelineMoments):], next)
}

func (t timeline) excludes(header *wire.Header) bool {
	shown := moment{height: header.GetHeight(), setbacks: header.GetSetbacks(), timeMs: header.GetTimeMs()}
	return slices.ContainsFunc(t, func(m moment) bool {
		return m.height <= shown.height && m.compareTime(shown) > 0 || m.height >= shown.height && m.compareTime(shown) < 0
	})
}

// checkRollback stops the machine if a peer shows a certificate of this ledger that is not in its history, and otherwise
// goes on. Only the current epoch's keys are believed, since retired ones may have been kept.
func (m *Machine) checkRollback(from mesh.Peer, latest *wire.Certificate, goOn func()) {
	validators := m.view.Validators
	header, err := certify.ParseHeader(m.Consortium, m.name, latest.GetHeader())
	if err != nil || header.GetEpoch() != validators.GetEpoch() || m.keepsClosed(from.Ledger, header) {
		goOn()
		return
	}
	prove := func() {
		m.verifyShown(from, validators, latest, func() { m.fail(rolledBack(from.Ledger, header)) }, goOn)
	}
	switch p := m.peer(from.Ledger); {
	case m.timeline.excludes(header):
		prove()
	case p == nil || header.GetHeight() > m.certifier.first,
		p.compared == certify.HeaderDigest(latest.GetHeader()) && m.now.Sub(p.comparedAt) < compareEvery:
		goOn()
	default: // The timeline begins at this validator's start, and a lost batch may have reached the peer since then.
		var ours []*wire.Certificate
		var read int
		m.start(func() { ours, read = m.Archived(header.GetHeight(), 1) }, func() {
			if m.bill(budget.Lookup + budget.Read(read)); len(ours) > 0 && !bytes.Equal(ours[0].GetHeader(), latest.GetHeader()) {
				prove()
				return
			}
			p.compared, p.comparedAt = certify.HeaderDigest(latest.GetHeader()), m.now
			goOn()
		})
	}
}

// keepsClosed reports whether a peer's header follows a rival of this ledger's cut, so that the peer will not let the ledger
// open. It need not stop then, and its members can learn from it what they have lost.
func (m *Machine) keepsClosed(peer string, seen *wire.Header) bool {
	known := m.view.Peers[peer]
	return m.view.Cut.GetClosed() && known != nil && rule.CutsNamed.In(known.Format) && !known.Expelled &&
		seen.AfterCut() != nil && !bytes.Equal(seen.AfterCut(), m.view.CutDigest)
}

// verifyShown checks a certificate that a peer has shown, and goes on with one of two functions.
func (m *Machine) verifyShown(from mesh.Peer, validators *wire.ValidatorSet, latest *wire.Certificate, valid, forged func()) {
	var err error
	m.start(func() { _, err = certify.Open(m.Verifier, m.Consortium, validators, latest) }, func() {
		if err != nil {
			if from.Key != (mesh.Key{}) {
				m.shun(from, err)
			}
			forged()
			return
		}
		valid()
	})
}

func rolledBack(peer string, seen *wire.Header) error {
	return fmt.Errorf("%w: %s has seen its block %d of %s, which is not in this history", ErrRolledBack,
		peer, seen.GetHeight(), time.UnixMilli(seen.GetTimeMs()).UTC().Format(time.RFC3339))
}

// Current reports whether this validator has executed again all that it had executed before it started, and its ledger
// is making blocks. One that stands still may have a block under way with batches that this validator has never seen.
func (m *Machine) Current() bool {
	const standsStillAfter = 2*heartbeatEvery + time.Second
	return m.caughtUp && !m.replay.behind && m.now.Sub(m.judge.executedAt) < standsStillAfter
}

// askAboutRollback asks a peer's seats in turn, from this validator's start until an honest one that has caught up has
// answered. A ledger that was put back by hand has nothing else to tell it so.
func (m *Machine) askAboutRollback(p *peer) {
	o, informed := &p.out, 0
	o.follow(m.Validators(p.name))
	for n := range o.seats {
		if o.seats[n].informed {
			informed++
		}
	}
	if informed >= o.destination.Witnesses() || !m.due(o.askAt) {
		return
	}
	o.asked++
	o.askAt = m.after(silentEvery)
	m.offer(p, m.seat+o.asked)
}

// Shown takes a certificate of this ledger from a validator to which there is no link, such as one of a ledger that was
// registered in a lost block. The mesh bounds how many of those are checked at once.
func (m *Machine) Shown(now time.Time, ledger string, seen *wire.Certificate) {
	m.now = now
	m.checkRollback(mesh.Peer{Ledger: ledger}, seen, func() {})
}

const shippedWitness = "a shipped backup"

// Shipped takes the last certificate of a backup, which has been verified and is of the present epoch. From then on this
// validator signs no block that rules it out.
func (m *Machine) Shipped(now time.Time, last *wire.Certificate, verified *wire.Header) {
	if verified.GetEpoch() > m.shipped.GetEpoch() || verified.GetHeight() > m.shipped.GetHeight() {
		m.shipped = verified
	}
	m.Shown(now, shippedWitness, last)
}

func (m *Machine) checkShipped() {
	if m.shipped == nil {
		return
	}
	if m.shipped.GetEpoch() == m.view.Validators.GetEpoch() && m.timeline.excludes(m.shipped) {
		m.fail(rolledBack(shippedWitness, m.shipped))
	} else if m.view.Height >= m.shipped.GetHeight() {
		m.shipped = nil
	}
}

// LatestOf returns the newest certificate of another ledger that this validator has, or nil.
func (m *Machine) LatestOf(ledger string) *wire.Certificate {
	if p := m.peer(ledger); p != nil {
		return p.in.latest()
	}
	return nil
}

// HandoverOf returns the handover that ended an epoch of another ledger, or nil if none is kept. A ledger that is put back
// to that epoch can check no later certificate.
func (m *Machine) HandoverOf(ledger string, epoch uint64) *wire.Certificate {
	p := m.peer(ledger)
	if p == nil {
		return nil
	}
	if newest := p.in.validators.GetEpoch(); epoch < newest {
		kept := slices.Concat(p.in.executed.Handovers, p.in.handovers)
		if back := newest - epoch; back <= uint64(len(kept)) {
			return kept[uint64(len(kept))-back]
		}
	}
	if m.Followed != nil {
		return m.Followed(ledger, epoch)
	}
	return nil
}
