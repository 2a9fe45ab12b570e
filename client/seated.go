package client

import (
	"context"
	"fmt"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

// How many validators may lie depends on how many there are, so a stretch is whole only on the word of those that have the seats
// now. Liars could be the whole of an outdated panel, and keep quiet about the handovers. But they cannot certify a later block
// without them. So a reader passes a block only once it has a recent certificate at or above it, of its panel's own epoch.
//
// The ledger may also have grown just after that block, and before the panel spoke. So the reader must then hear that the epoch
// still lasts: from a quorum, or else in an ordered answer. One hearing serves for all that had arrived before it began.

// confirm fails unless the validators of an epoch may vouch for a stretch that ends at a cursor. The last of their words on it
// arrived at spokenAt. Pages may have the certificate.
func (h *history) confirm(ctx context.Context, epoch uint64, end Cursor, spokenAt time.Time, pages ...page) error {
	if h.ObserverAlone {
		return nil
	}
	outdated := h.head.Cuts != h.cuts || h.client.now.stale(h.answeredAt) && h.client.now.stale(timeOf(h.head))
	if outdated || !h.heardAt.After(spokenAt) {
		began := time.Now()
		if outdated || !h.epochLasts(ctx) {
			if _, err := h.present(ctx); err != nil {
				return err
			}
		}
		h.heardAt = began
	}
	if last := end.inLastBlock().Height; last > h.head.Height {
		header, err := h.certified(ctx, last, pages)
		if err != nil {
			return refused(contract.Unavailable, h.ledger, fmt.Errorf("no validator has shown block %d: %s", last, err.Error()))
		}
		h.head = header
	}
	if h.epoch() != epoch {
		return errAskAgain
	}
	return nil
}

// epochLasts reports whether a quorum of the newest known validators say that they are ready, and know of no later ones.
func (h *history) epochLasts(ctx context.Context) bool {
	validators, _ := h.client.Validators(h.ledger) // With none, the answer is no.
	ctx, cancel := context.WithTimeout(ctx, hedgeAfter)
	defer cancel()
	answers, agreed := make(chan bool, len(validators)), 0
	for _, v := range validators {
		go func() {
			health, _ := v.Health(ctx) // It is nil for one that is silent.
			answers <- health.GetReady() && health.Epoch == v.set.Epoch
		}()
	}
	for _, v := range validators {
		if <-answers {
			agreed++
			if agreed == v.set.Quorum() {
				return true
			}
		}
	}
	return false
}

// certified returns a header at or above a height. Validators of earlier releases give one only when they are asked for it.
func (h *history) certified(ctx context.Context, height uint64, pages []page) (*wire.Header, error) {
	for _, p := range pages {
		if header, err := h.client.Trust().OpenHeader(h.ledger, p.last); err == nil && header.Height >= height {
			h.vouched.Store(p.last.GetCertificate())
			return header, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, pollTime)
	defer cancel()
	return h.locator.header(ctx, height)
}
