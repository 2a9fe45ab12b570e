package blockpath

import (
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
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
	// misrouted says that the leader, or the link to it, has changed since the share was sent.
	misrouted bool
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

func (p *replay) anticipates() bool {
	return p.pace.far() && p.caughtUp && p.seat >= 0 && !p.underWay() && p.view.Unsealed == nil && !p.rollback.holds()
}

func (p *replay) anticipate(id []byte, result *ledger.Result, signed Signed) *Signed {
	if !p.anticipates() || result.Header.GetNext() != nil {
		return nil
	}
	digest := certify.HeaderDigest(result.HeaderBytes)
	share := &nodepb.Share{Height: result.View.Height, Digest: digest[:], Signature: signed.share, Anticipated: true}
	a := p.certifier.beginAnticipation(share.Height, id, signed.reading)
	p.record(order.Signed{Height: share.Height, Digest: digest[:], Anticipated: id}, func() {
		p.certifier.shareAnticipated(a, result, share, signed.reading)
	})
	if !a.shared {
		return nil
	}
	return &Signed{share: signed.share}
}

func (c *certifier) beginAnticipation(height uint64, id []byte, reading *wire.Reading) *anticipation {
	a := &anticipation{id: id, at: c.now, shared: rule.AnticipatedShares.In(c.view.Format)}
	c.round(height).anticipation = a
	if a.shared {
		c.clock.hearOwn(reading)
	}
	return a
}

// shareAnticipated is called once the share's digest is on disk.
func (c *certifier) shareAnticipated(a *anticipation, result *ledger.Result, share *nodepb.Share, reading *wire.Reading) {
	c.carrier.sendShortcuts(result, share.Signature, c.isOutpaced())
	if a.shared {
		c.shareAfar(share, reading)
	}
	a.recorded = true
	if a.waiting != nil {
		a.waiting()
	}
}
