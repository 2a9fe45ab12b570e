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
