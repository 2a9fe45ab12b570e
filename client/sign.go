package client

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// slowSigners is how many signatures are asked for at once from keys that may be in an HSM.
const slowSigners = 16

// envelope is a flight's next attempt while it is being signed.
type envelope struct {
	signed []byte
	// errs has, for each signer, why it did not sign.
	errs []error
}

// consent is one signature that one attempt needs.
type consent struct {
	flight, place int
	digest        identity.Digest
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
// with the keys that a flight has, and for the parties other than the submitter only once.
func signAttempts(flights []*flight) []envelope {
	envelopes := make([]envelope, len(flights))
	var slow errgroup.Group
	slow.SetLimit(slowSigners)
	for _, consents := range consentsByKey(flights, envelopes) {
		key := flights[consents[0].flight].keys[consents[0].place]
		for batch := range slices.Chunk(consents, identity.BatchSize) {
			if _, inMemory := key.(ed25519.PrivateKey); inMemory {
				signBatch(key, batch, flights, envelopes)
				continue
			}
			slow.Go(func() error {
				signBatch(key, batch, flights, envelopes)
				return nil
			})
		}
	}
	_ = slow.Wait() // The errors are in the envelopes.
	for i, f := range flights {
		signed := &wire.SignedCall{Call: f.draft.encoded, Attempt: f.attempt + 1, Signatures: f.draft.signatures}
		if slices.ContainsFunc(f.paths, func(path []byte) bool { return len(path) > 0 }) {
			signed.Paths = f.paths
		}
		envelopes[i].signed, _ = signed.MarshalVT() // It has no field that can fail.
	}
	return envelopes
}

func consentsByKey(flights []*flight, envelopes []envelope) (groups [][]consent) {
	places := map[keyID]int{}
	for i, f := range flights {
		envelopes[i].errs = make([]error, len(f.keys))
		agreed := f.draft.Digest()
		for place, key := range f.keys {
			if key == nil || place > 0 && f.draft.signed(place) {
				continue
			}
			c := consent{i, place, request.SignerDigest(agreed, place, f.attempt+1)}
			id := identify(key, c)
			group, known := places[id]
			if !known {
				group, places[id], groups = len(groups), len(groups), append(groups, nil)
			}
			groups[group] = append(groups[group], c)
		}
	}
	return groups
}

func signBatch(key crypto.Signer, batch []consent, flights []*flight, envelopes []envelope) {
	digests := make([]identity.Digest, len(batch))
	for n, c := range batch {
		digests[n] = c.digest
	}
	signature, paths, err := identity.SignBatch(key, digests)
	for n, c := range batch {
		if f := flights[c.flight]; err != nil {
			envelopes[c.flight].errs[c.place] = fmt.Errorf("%s: %w", f.draft.call.Signers[c.place], err)
		} else {
			f.draft.signatures[c.place], f.paths[c.place] = signature, paths[n]
		}
	}
}
