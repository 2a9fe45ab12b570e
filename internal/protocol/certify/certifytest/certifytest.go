// Package certifytest makes validator sets with real, repeatable keys, and certificates from them, for tests.
package certifytest

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/blskey"
	"harbourline.example/calltree/internal/protocol/certify/certifytest/seeded"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Committee is a validator set with its private keys, by seat.
type Committee struct {
	Set  *wire.ValidatorSet
	Keys []certify.Keys
}

// Key returns the Ed25519 key that a name always gives.
func Key(name string) ed25519.PrivateKey {
	return seeded.Key(name)
}

// Validator returns the validator that a name always gives. Its addresses lead nowhere.
func Validator(name string) (*wire.Validator, certify.Keys) {
	node, bls := Key(name), blskey.New(identity.Hash("certifytest/bls", []byte(name)))
	validator := must(bls.Validator(name, node))
	validator.PeerAddress, validator.ApiAddress = name+".invalid:1", name+".invalid:2"
	return validator, certify.Keys{Node: node, BLS: bls}
}

// New returns a ledger's committee for epoch 0.
func New(ledger string, scheme wire.Scheme) *Committee {
	return OfSize(ledger, scheme, limits.DefaultSeats)
}

// OfSize is New for some number of seats.
func OfSize(ledger string, scheme wire.Scheme, seats int) *Committee {
	c := &Committee{Set: &wire.ValidatorSet{Ledger: ledger, Scheme: scheme}}
	for seat := range seats {
		validator, keys := Validator(fmt.Sprintf("%s-%d", ledger, seat))
		c.Set.Validators, c.Keys = append(c.Set.Validators, validator), append(c.Keys, keys)
	}
	return c
}

// Rotate returns the next epoch's committee, with newcomers in the given seats.
func (c *Committee) Rotate(seats ...int) *Committee {
	next := &Committee{Set: proto.CloneOf(c.Set), Keys: slices.Clone(c.Keys)}
	next.Set.Epoch++
	for _, seat := range seats {
		next.Set.Validators[seat], next.Keys[seat] = Validator(fmt.Sprintf("%s-%d-%d", c.Set.Ledger, seat, next.Set.Epoch))
	}
	return next
}

// Resize returns the next epoch's committee, with the first seats of this one, and newcomers in any after those.
func (c *Committee) Resize(seats int) *Committee {
	next := c.Rotate()
	for seat := c.Set.Seats(); seat < seats; seat++ {
		validator, keys := Validator(fmt.Sprintf("%s-%d-%d", c.Set.Ledger, seat, next.Set.Epoch))
		next.Set.Validators, next.Keys = append(next.Set.Validators, validator), append(next.Keys, keys)
	}
	next.Set.Validators, next.Keys = next.Set.Validators[:seats], next.Keys[:seats]
	return next
}

// Certify returns the certificate that the given seats, in order, make for an encoded header. The default is the first quorum.
func (c *Committee) Certify(header []byte, seats ...int) *wire.Certificate {
	if len(seats) == 0 {
		seats = certify.Seats(1<<c.Set.Quorum() - 1)
	}
	certificate := &wire.Certificate{Header: header}
	var shares [][]byte
	for _, seat := range seats {
		certificate.Signers |= 1 << seat
		shares = append(shares, must(c.Keys[seat].Sign(c.Set.Scheme, header)))
	}
	certificate.Signature = certify.Join(c.Set.Scheme, shares)
	return certificate
}

// Seal fills in a header's version, consortium, ledger and epoch, and certifies it.
func (c *Committee) Seal(consortium []byte, header *wire.Header) *wire.Certificate {
	header.Version, header.Consortium, header.Ledger, header.Epoch = limits.Version, consortium, c.Set.Ledger, c.Set.Epoch
	return c.Certify(must(proto.Marshal(header)))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
