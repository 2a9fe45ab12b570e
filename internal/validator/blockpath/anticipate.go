package blockpath

import (
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// Distant validators save a delay by sending their shares when the engine anticipates a block, before it is final. A quorum's
// shares prove that it will be, so the certificate is there as soon as the block is final.
//
// Like any other, such a share leaves only once its digest is on disk. That record names the block. If the same block becomes
// final, the record stands and the share has been sent, so nothing is left to do.
//
// If the block is abandoned, the validator signs another header at that height. So the share says that it is anticipated, and
// its receivers let a later one take its place. Otherwise f such shares and f silent liars would leave the height uncertified.

// anticipation is what this validator has done about a height before it was final.
type anticipation struct {
	id []byte
	at time.Time
	// shared says that the share goes to this ledger too, and not only to the others.
	shared bool
	// recorded says that its digest is on disk. Until then, waiting is what is to follow.
	recorded bool
	waiting  func()
}

func (a *anticipation) onceRecorded(then func()) {
	if a.recorded {
		then()
	} else {
		a.waiting = then
	}
}

func (c *certifier) anticipates() bool {
	return c.pace.far() && c.caughtUp && c.seat >= 0 && !c.replay.underWay() && c.view.Unsealed == nil && !c.rollback.holds()
}

func (c *certifier) anticipate(id []byte, result *ledger.Result, signed Signed) *Signed {
	if !c.anticipates() || result.Header.GetNext() != nil {
		return nil
	}
	height, digest := result.View.Height, certify.HeaderDigest(result.HeaderBytes)
	a := &anticipation{id: id, at: c.now, shared: rule.AnticipatedShares.In(c.view.Format)}
	c.round(height).anticipation = a
	c.replay.record(order.Signed{Height: height, Digest: digest[:], Anticipated: id}, func() {
		c.carrier.sendShortcuts(result, signed.share)
		if a.shared {
			share := &nodepb.Share{Height: height, Digest: digest[:], Signature: signed.share, Anticipated: true}
			c.notify(c.audience(), &nodepb.Notice{Shares: []*nodepb.Share{share}, Reading: signed.reading, Prompt: c.hurried()})
		}
		a.recorded = true
		if a.waiting != nil {
			a.waiting()
		}
	})
	if !a.shared {
		return nil
	}
	c.clock.hearOwn(signed.reading)
	return &Signed{share: signed.share}
}
