package client

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// slowSigners is how many signatures are asked for at once from one key that may be in an HSM.
const slowSigners = 16

var errSignerSilent = errors.New("a key has not signed in time")

func mayBeSlow(key crypto.Signer) bool {
	_, inMemory := key.(ed25519.PrivateKey)
	return key != nil && !inMemory
}

// envelope is a flight's next attempt while it is being signed.
type envelope struct {
	flight  *flight
	attempt uint32
	// missing counts the signatures that have yet to be made or refused.
	missing atomic.Int32
	signed  []byte
	// errs has, for each signer, why it did not sign.
	errs []error
}

// consent is one signature that one attempt needs.
type consent struct {
	envelope *envelope
	place    int
	digest   identity.Digest
}

// keyID tells signers apart by what they are, and not by the public key that they claim. A signer therefore never has
// its calls signed by another.
type keyID struct {
	secret [ed25519.PrivateKeySize]byte
	signer crypto.Signer
	// lone sets apart each use of a signer that cannot be compared with others.
	lone consent
}

func identify(key crypto.Signer, use consent) (id keyID) {
	if secret, inMemory := key.(ed25519.PrivateKey); inMemory {
		copy(id.secret[:], secret)
	} else if reflect.ValueOf(key).Comparable() {
		id.signer = key
	} else {
		id.lone = use
	}
	return id
}

// signAttempts signs the next attempt of each flight, with as few signatures from each key as will cover them. It signs
// with the keys that a flight has, and for the parties other than the submitter only once. Each attempt is delivered as soon
// as it has its own signatures, so a key that hangs holds up nobody else's.
func signAttempts(flights []*flight, deliver func([]*envelope)) {
	groups, ready := consentsByKey(flights)
	for _, consents := range groups {
		key := consents[0].envelope.flight.keys[consents[0].place]
		if mayBeSlow(key) {
			go signSlowly(key, consents, deliver)
			continue
		}
		for batch := range slices.Chunk(consents, identity.BatchSize) {
			ready = signBatch(key, batch, ready)
		}
	}
	deliver(ready)
}

func signSlowly(key crypto.Signer, consents []consent, deliver func([]*envelope)) {
	var signing errgroup.Group
	signing.SetLimit(slowSigners)
	for batch := range slices.Chunk(consents, identity.BatchSize) {
		signing.Go(func() error {
			deliver(signBatch(key, batch, nil))
			return nil
		})
	}
	_ = signing.Wait() // The errors are in the envelopes.
}

// consentsByKey also returns the attempts that need no signature.
func consentsByKey(flights []*flight) (groups [][]consent, ready []*envelope) {
	places, envelopes := map[keyID]int{}, make([]envelope, len(flights))
	ready = make([]*envelope, 0, len(flights))
	for i, f := range flights {
		e, agreed := &envelopes[i], f.draft.Digest()
		e.flight, e.attempt, e.errs = f, f.attempt+1, make([]error, len(f.keys))
		for place, key := range f.keys {
			if key == nil || place > 0 && f.draft.signed(place) {
				continue
			}
			c := consent{e, place, request.SignerDigest(agreed, place, e.attempt)}
			id := identify(key, c)
			group, known := places[id]
			if !known {
				group, places[id], groups = len(groups), len(groups), append(groups, nil)
			}
			groups[group] = append(groups[group], c)
			e.missing.Add(1)
		}
		if e.missing.Load() == 0 {
			ready = append(ready, e.seal())
		}
	}
	return groups, ready
}

// signBatch appends to ready the attempts for which this was the last signature.
func signBatch(key crypto.Signer, batch []consent, ready []*envelope) []*envelope {
	digests := make([]identity.Digest, len(batch))
	for n, c := range batch {
		digests[n] = c.digest
	}
	signature, paths, err := identity.SignBatch(key, digests)
	for n, c := range batch {
		if f := c.envelope.flight; err != nil {
			c.envelope.errs[c.place] = fmt.Errorf("%s: %w", f.draft.call.Signers[c.place], err)
		} else {
			f.draft.signatures[c.place], f.paths[c.place] = signature, paths[n]
			if f.given != nil {
				f.draft.signatures[c.place] = beside(signature, f.given[c.place], true)
			}
		}
		if c.envelope.missing.Add(-1) == 0 {
			ready = append(ready, c.envelope.seal())
		}
	}
	return ready
}

func (e *envelope) seal() *envelope {
	f := e.flight
	signed := &wire.SignedCall{Call: f.draft.encoded, Attempt: e.attempt, Signatures: f.draft.signatures}
	if slices.ContainsFunc(f.paths, func(path []byte) bool { return len(path) > 0 }) {
		signed.Paths = f.paths
	}
	e.signed, _ = signed.MarshalVT() // It has no field that can fail.
	return e
}
