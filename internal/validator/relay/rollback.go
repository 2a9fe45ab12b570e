package relay

import (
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
// A ledger's time never goes back. So a certified header is not in our history if a block of ours is no higher but
// later, or no lower but earlier. A restored ledger pauses, and a header that was lost has a time within that pause, so
// one of the two blocks around it is such a block. A validator that is merely behind has none.
type timeline []moment

type moment struct {
	height     uint64
	timeMs     int64
	afterPause bool
}

func (t *timeline) record(height uint64, timeMs int64) {
	const pauseMs = 250
	next := moment{height: height, timeMs: timeMs}
	if last := len(*t) - 1; last >= 0 {
		next.afterPause = timeMs-(*t)[last].timeMs >= pauseMs
		if !(*t)[last].afterPause && !next.afterPause {
			*t = (*t)[:last]
		}
	}
	*t = append((*t)[max(0, len(*t)-timelineMoments):], next)
}

func (t timeline) excludes(header *wire.Header) bool {
	height, timeMs := header.GetHeight(), header.GetTimeMs()
	return slices.ContainsFunc(t, func(m moment) bool {
		return m.height <= height && m.timeMs > timeMs || m.height >= height && m.timeMs < timeMs
	})
}

// checkRollback stops the relay if a peer shows a certificate of this ledger that is not in its history. Only the
// current epoch's keys are believed, since retired ones may have been kept.
func (r *Relay) checkRollback(from mesh.Peer, latest *wire.Certificate) {
	r.mu.Lock()
	validators := r.view.Validators
	header, err := certify.ParseHeader(r.config.Consortium, validators.GetLedger(), latest.GetHeader())
	suspicious := err == nil && header.GetEpoch() == validators.GetEpoch() && r.timeline.excludes(header)
	r.mu.Unlock()
	if !suspicious {
		return
	}
	if _, err := certify.Open(r.config.Verifier, r.config.Consortium, validators, latest); err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.shun(from, err)
		return
	}
	select {
	case r.halt <- fmt.Errorf("%w: %s has seen its block %d of %s, which is not in this history", ErrRolledBack,
		from.Ledger, header.GetHeight(), time.UnixMilli(header.GetTimeMs()).UTC().Format(time.RFC3339)):
	default:
	}
}
