package client

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

// A party's place in a draft holds two keys at most. Whoever sends or submits the draft keeps its maker, the key that signed
// first, beside its own, so that the receipt names it. Only the ledger knows whether that key has ended since. If it turns the
// draft down, the draft goes again without the maker, just as an inbox drops the signature of a key that has ended.

// colleagues returns the signatures in a place that another key than one's own has made, the maker's first.
func colleagues(place *wire.Signature, own []byte) []*wire.Signature {
	return slices.DeleteFunc([]*wire.Signature{place.GetSecond().Alone(), place.First()}, func(s *wire.Signature) bool {
		return len(s.Signature) == 0 || bytes.Equal(s.PublicKey, own)
	})
}

// withoutMakers returns a copy of the draft that lacks the maker in the place of each of some signers, or nil if none has one.
func (d *Draft) withoutMakers(signers ...Signer) (less *Draft) {
	for _, signer := range signers {
		i, err := d.place(signer)
		if err != nil || !d.signed(i) {
			continue
		}
		own, _ := identity.PublicKey(signer.Key) // A key that fails here cannot sign either.
		others := colleagues(d.signatures[i], own)
		if len(others) == 0 {
			continue
		}
		if less == nil {
			less = d.clone()
		}
		less.signatures[i] = append(others, nil)[1]
	}
	return less
}

// mayBlameMaker reports whether a request was turned down for a key, or for a second key that its ledger's format does not know.
func mayBlameMaker(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && (failure.Code == contract.Unauthorized || failure.Code == contract.Invalid)
}

// orWithoutMakers has a submission that is denied go again without its draft's makers, if it has any.
func (c *Client) orWithoutMakers(w *waiter, call Call) {
	less := call.Draft.withoutMakers(call.Signers...)
	if less == nil {
		return
	}
	callbacks := w.Callbacks
	w.Saved = func(outcome *Outcome, denial error) {
		if outcome != nil || !mayBlameMaker(denial) {
			callbacks.saved(outcome, denial)
			return
		}
		c.loops.Go(func() {
			call.Draft = less
			f, err := c.newFlight(call)
			if err != nil {
				callbacks.saved(nil, denial)
				return
			}
			w.Callbacks, w.keys, f.waiters = callbacks, f.publicKeys(), []*waiter{w}
			c.orWithoutMakers(w, call)
			if c.post(less.ledger(), func(r *route, now time.Time) { c.begin(r, now, f, call.Signers) }) != nil {
				callbacks.saved(nil, denial)
			}
		})
	}
}
