package courier

import (
	"math/bits"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// denials has bitmaps of the seats that have declined an errand. Each code counts by itself, or the last liar would choose it.
type denials struct{ invalid, unauthorized, outOfScope, other uint32 }

func (d *denials) seats() uint32 { return d.invalid | d.unauthorized | d.outOfScope | d.other }

// add returns how many seats have now given a code.
func (d *denials) add(seat int, decline *wire.Decline) int {
	agreeing := &d.other
	switch {
	case decline.Code == request.Invalid:
		agreeing = &d.invalid
	case decline.Code == request.Unauthorized && decline.OutOfScope:
		agreeing = &d.outOfScope
	case decline.Code == request.Unauthorized:
		agreeing = &d.unauthorized
	}
	*agreeing |= 1 << seat
	return bits.OnesCount32(*agreeing)
}

// isOutdated reports whether a validator has denied a key while it lacked a block that the client has seen, which may have added
// that key. A validator that goes on saying so is left like any other that sits on an errand.
func (c *Courier) isOutdated(e *Errand, decline *wire.Decline) bool {
	if decline.Code != request.Unauthorized || decline.OutOfScope || decline.Height == 0 {
		return false
	}
	if e.knownHeight == 0 { // It stays, or a distant validator would never catch up with a busy client.
		e.knownHeight = c.seen.height(c.Trust.LatestCut(c.Ledger))
	}
	return decline.Height < e.knownHeight
}
