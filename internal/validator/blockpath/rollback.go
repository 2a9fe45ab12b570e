package blockpath

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// ErrRolledBack means that the whole ledger was restored to a point behind what another ledger has seen from it.
var ErrRolledBack = errors.New("this ledger has been rolled back")

const timelineMoments = 1024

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
	if err != nil || header.GetEpoch() != validators.GetEpoch() || !m.timeline.excludes(header) {
		goOn()
		return
	}
	m.start(func() { _, err = certify.Open(m.Verifier, m.Consortium, validators, latest) }, func() {
		if err != nil {
			m.shun(from, err)
			goOn()
			return
		}
		m.fail(fmt.Errorf("%w: %s has seen its block %d of %s, which is not in this history", ErrRolledBack,
			from.Ledger, header.GetHeight(), time.UnixMilli(header.GetTimeMs()).UTC().Format(time.RFC3339)))
	})
}

// restoration holds back the shares of a validator that was restored from a backup, from the first height that the backup
// did not hold. The lost history may have used those heights. It goes by height because a lying leader can keep the time
// where the backup left it.
//
// The wait ends when a quorum of every other ledger that is not expelled has shown a position that is in this history, since
// any quorum has an honest validator that knows the last position that its ledger certified.
type restoration struct {
	holding         bool
	askAt, warnedAt time.Time
}

const warnEvery = 10 * time.Second

func (m *Machine) holdIfRestored(r *round) {
	if m.RestoredMs == 0 || m.restoration.holding {
		return
	}
	if r.height >= m.FirstNew || m.view.TimeMs >= m.RestoredMs {
		m.FirstNew, m.restoration = r.height, restoration{holding: true, warnedAt: m.now}
	} else if r.result.Header.GetNext() != nil {
		m.FirstNew = r.height + 1 // The old epoch may have ordered blocks past its end, which the backup's log counted.
	}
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
	if !r.holding || !m.due(r.askAt) {
		return
	}
	r.askAt = m.after(retryEvery)
	var silent []string
	for _, p := range m.peers {
		if p.in.executed.Expelled {
			continue
		}
		unheard := 0
		for n, s := range p.out.seats {
			if !s.confirms {
				unheard++
				m.offer(p, n)
			}
		}
		if unheard > limits.Faulty {
			silent = append(silent, p.name)
		}
	}
	if len(silent) == 0 {
		m.RestoredMs, r.holding, m.out.Confirmed = 0, false, true
		m.shareAgain()
	} else if m.now.Sub(r.warnedAt) >= warnEvery {
		r.warnedAt = m.now
		m.Log.Warn("restored from a backup: signing nothing until other ledgers have confirmed it", "silent", silent)
	}
}
