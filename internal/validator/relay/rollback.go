package relay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// ErrRolledBack means that the whole ledger was restored to a point behind what another ledger has seen from it.
var ErrRolledBack = errors.New("this ledger has been rolled back")

const timelineMoments = 1024

// timeline is the newest block, and those on either side of the latest few pauses.
//
// A ledger's time goes back only with a setback, and those are counted. So a certified header is not in our history if a block of ours is no higher but
// later, or no lower but earlier. A restored ledger pauses, and a header that was lost has a time within that pause, so
// one of the two blocks around it is such a block. A validator that is merely behind has none.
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

// checkRollback stops the relay if a peer shows a certificate of this ledger that is not in its history. Only the
// current epoch's keys are believed, since retired ones may have been kept.
func (r *Relay) checkRollback(from mesh.Peer, latest *wire.Certificate) (proven bool) {
	r.mu.Lock()
	validators := r.view.Validators
	header, err := certify.ParseHeader(r.config.Consortium, validators.GetLedger(), latest.GetHeader())
	suspicious := err == nil && header.GetEpoch() == validators.GetEpoch() && r.timeline.excludes(header)
	r.mu.Unlock()
	if !suspicious {
		return false
	}
	if _, err := certify.Open(r.config.Verifier, r.config.Consortium, validators, latest); err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.shun(from, err)
		return false
	}
	select {
	case r.halt <- fmt.Errorf("%w: %s has seen its block %d of %s, which is not in this history", ErrRolledBack,
		from.Ledger, header.GetHeight(), time.UnixMilli(header.GetTimeMs()).UTC().Format(time.RFC3339)):
	default:
	}
	return true
}
