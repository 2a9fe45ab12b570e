package blockpath

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// restoration holds back the shares of a validator that was restored from a backup, from the first height that the backup
// may not have held. The lost history may have used those heights. It goes by height because a lying leader can keep the
// time where the backup left it.
//
// The wait ends when a quorum of every other ledger has shown a position that is in this history, or has said that it never
// registered this one. Any quorum has an honest validator that has executed its ledger's last certified block, and only
// those that have caught up since they started are counted. A ledger that the backup has as expelled is asked too, since a lost
// block may have let it back. One that a lost block registered cannot be asked, but the others have been sent that block's news.
// One seat's valid certificate of a block that has yet to be executed outweighs any quorum.
type restoration struct {
	holding         bool
	askAt, warnedAt time.Time
	// shortAt is when some ledger last lacked a quorum of answers. The other seats then get a moment more, since one of them
	// may be alone in holding a batch.
	shortAt time.Time
	// handover is the header of one that has been executed, and is not signed until the blocks before it have certificates.
	handover []byte
}

const (
	warnEvery        = 10 * time.Second
	standsStillAfter = 2*heartbeatEvery + time.Second
)

// holdIfRestored begins to hold as far before the end of the backup's log as a driver can execute without signing. The backup may
// have been made while an earlier restore waited, and nothing sure tells the blocks that were then ordered from older ones.
// It also begins at a new epoch, since the old one may have ordered blocks past its end, which the backup's log counted.
func (m *Machine) holdIfRestored(r *round, before *ledger.View) {
	isNew := r.height+MostUncertified >= m.FirstNew || m.view.TimeMs >= m.RestoredMs || before.Unsealed != nil
	if m.RestoredMs != 0 && !m.restoration.holding && isNew {
		m.FirstNew, m.restoration = r.height, restoration{holding: true, warnedAt: m.now, shortAt: m.now}
	}
}

// holdsBack lets the shares of earlier blocks go, since the end of the log may be out of reach without their certificates.
func (m *Machine) holdsBack(height uint64) bool { return m.restoration.holding && height >= m.FirstNew }

// HandsOver gives the header of a handover that waits for the certificates before it. A peer may have seen that very block.
func (m *Machine) HandsOver(now time.Time, header []byte) {
	m.now, m.restoration.handover = now, header
}

// Current reports whether this validator has executed again all that it had executed before it started, and its ledger
// is making blocks. One that stands still may have a block under way with batches that this validator has never seen.
// A ledger that is waiting after a restore of its own soon stands still, and two such must not wait for each other.
func (m *Machine) Current() bool {
	if m.caughtUp && !m.replay.behind {
		return m.now.Sub(m.judge.executedAt) < standsStillAfter || m.restoration.holding || m.lacksOnlyShares()
	}
	return m.waitsAtEndOfLog()
}

// waitsAtEndOfLog reports whether the ledger stands still for want of shares, at a block that this validator has executed.
func (m *Machine) waitsAtEndOfLog() bool {
	waiting := m.certifier.executed
	return m.lacksOnlyShares() && m.now.Sub(waiting[len(waiting)-1].at) >= standsStillAfter && m.passedEveryCertificate()
}

// passedEveryCertificate stands in for catching up, which takes a new block, on a ledger that can order no more. A quorum,
// with this seat in it, has signed nothing that it has yet to execute. Any certificate has an honest signer among those.
func (m *Machine) passedEveryCertificate() bool {
	passed := func(unreached uint64) bool { return unreached != 0 && unreached <= m.view.Height+1 }
	c, seats := &m.certifier, 1
	for seat, at := range c.answeredAt {
		if seat != m.seat && m.now.Sub(at) < standsStillAfter && passed(c.unreached[seat]) {
			seats++
		}
	}
	return m.seat >= 0 && passed(m.unreached()) && seats >= m.view.Validators.Quorum()
}

// unreached is a height from which this validator has never signed, or zero if it does not know one.
func (m *Machine) unreached() uint64 {
	if m.FirstUnlogged == 0 {
		return 0
	}
	return max(m.FirstUnlogged, m.view.Height+1)
}

// Reached is the highest block that an honest seat is known to have executed, or to have in its log.
func (m *Machine) Reached() uint64 {
	unreached, set := m.certifier.unreached, m.view.Validators
	slices.Sort(unreached[:set.Seats()])
	return max(unreached[set.Seats()-set.Witnesses()], 1) - 1
}

// lacksOnlyShares is how a seat that was not restored can tell that others are holding back: a quorum is in touch, and has
// ordered as many blocks as a leader may propose without their certificates.
func (m *Machine) lacksOnlyShares() bool {
	inTouch := 1
	for seat, at := range m.certifier.answeredAt {
		if seat != m.seat && m.now.Sub(at) < standsStillAfter {
			inTouch++
		}
	}
	return inTouch >= m.view.Validators.Quorum() && len(m.certifier.executed) >= leastWindow
}

// confirms reports whether a position shows that its sender has seen nothing that a restore has lost.
func (m *Machine) confirms(position *relaypb.Position) bool {
	return m.restoration.holding && position.GetCurrent() && m.inHistory(position.GetLatest()) && m.inHistory(position.GetHandover())
}

// inHistory reports whether a peer's latest certificate of this ledger is known to be of no block that a restore has lost.
func (m *Machine) inHistory(latest *wire.Certificate) bool {
	if latest == nil {
		return true
	}
	header, err := certify.ParseHeader(m.Consortium, m.name, latest.GetHeader())
	if err != nil {
		return false
	}
	r := m.certifier.rounds[header.GetHeight()]
	return header.GetHeight() < m.FirstNew || header.GetHeight() <= m.certifier.height ||
		r != nil && bytes.Equal(r.header, latest.GetHeader())
}

func (m *Machine) confirmRestore() {
	r := &m.restoration
	m.compareAhead()
	// No other ledger talks to a newcomer. It needs none, once the seats have certified a block that is newer than its restore.
	if m.RestoredMs != 0 && m.seat < 0 && !r.holding && m.tip != nil && m.tip.Header.GetTimeMs() >= m.RestoredMs {
		m.RestoredMs, m.ahead, m.out.Confirmed = 0, nil, true
	}
	if !r.holding || !m.due(r.askAt) {
		return
	}
	r.askAt = m.after(retryEvery)
	var silent []string
	whole := true
	for _, p := range m.peers {
		unheard, destination := 0, m.Validators(p.name)
		for n := range destination.Seats() {
			s := p.out.seat(destination, n)
			if !s.confirms && (m.Unregistered == nil || !m.Unregistered(p.name, s.key, time.Time{})) {
				unheard++
				m.offer(p, n)
			}
		}
		if whole = whole && unheard == 0; unheard > destination.Faulty() {
			silent = append(silent, p.name)
		}
	}
	if len(silent) > 0 {
		r.shortAt = m.now
	}
	if m.ahead == nil && (whole || m.now.Sub(r.shortAt) >= stragglersFor) {
		m.RestoredMs, r.holding, m.out.Confirmed = 0, false, true
		m.shareAgain()
	} else if s := m.ahead; s != nil && m.now.Sub(r.warnedAt) >= warnEvery {
		r.warnedAt = m.now
		m.Log.Warn("restored from a backup: signing nothing until it has a block that another ledger has seen",
			"seen_by", s.ledger, "block", s.header.GetHeight(), "height", m.view.Height)
	} else if len(silent) > 0 && m.now.Sub(r.warnedAt) >= warnEvery {
		r.warnedAt = m.now
		m.Log.Warn("restored from a backup: signing nothing until other ledgers have confirmed it", "silent", silent)
	}
}
