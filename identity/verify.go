package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"harbourline.example/calltree/wire"
)

// expandedKeys is how many keys of each kind are kept ready for use. An Ed25519 key with its table takes about 1.5 KB.
const expandedKeys = 1024

// rule is ZIP-215, under which a signature gets the same verdict alone and in any batch, except that a key must also
// pass CheckKey: anyone can sign for a key of small order.
var rule = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true, AllowNonCanonicalR: true}}

var expanded = cache.NewVerifier(cache.NewLRUCache(expandedKeys))

var decompressed, _ = lru.New[[p256KeyBytes]byte, *ecdsa.PublicKey](expandedKeys) // It fails only for a size below 1.

// Claim says that a digest was signed. Whether the key belongs to the right party is for the caller to check.
type Claim struct {
	Digest    Digest
	Signature *wire.Signature
}

// CheckKey refuses a public key that is malformed, or for which anyone could sign.
func CheckKey(public []byte) error {
	switch len(public) {
	case ed25519.PublicKeySize:
		encoded := curve.CompressedEdwardsY(public)
		point, err := new(curve.EdwardsPoint).SetCompressedY(&encoded)
		if err != nil || !encoded.IsCanonicalVartime() {
			return errors.New("the public key is not a point of Ed25519")
		}
		if point.IsSmallOrder() {
			return errors.New("the public key has small order, so anyone could sign for it")
		}
		return nil
	case p256KeyBytes:
		_, err := parseP256(public)
		return err
	default:
		return fmt.Errorf("the public key has %d bytes, and must have 32 for Ed25519 or 33 for P-256", len(public))
	}
}

// Verify reports which claims are true. It is several times faster for many claims at once than for one at a time.
func Verify(claims []Claim) []bool {
	valid := confirmFrequent(claims)
	var rest []int
	for i, claim := range claims {
		switch key, signature := claim.Signature.GetPublicKey(), claim.Signature.GetSignature(); {
		case valid[i]:
		case claim.isEd25519():
			rest = append(rest, i)
		case len(key) == p256KeyBytes && len(signature) == SignatureBytes:
			valid[i] = verifyP256(key, claim.Digest, signature)
		}
	}
	for n, verdict := range verifyEd25519(claims, rest) {
		valid[rest[n]] = verdict
		if verdict {
			noteGenuine(claims[rest[n]])
		}
	}
	return valid
}

// verifyEd25519 returns the library's verdicts on the claims at some places.
func verifyEd25519(claims []Claim, places []int) []bool {
	if len(places) == 1 {
		claim := &claims[places[0]]
		return []bool{expanded.VerifyWithOptions(claim.Signature.PublicKey, claim.Digest[:], claim.Signature.Signature, rule)}
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(places))
	for _, i := range places {
		expanded.AddWithOptions(batch, claims[i].Signature.PublicKey, claims[i].Digest[:], claims[i].Signature.Signature, rule)
	}
	_, verdicts := batch.Verify(nil)
	return verdicts
}

// Sift verifies the claims of many items in one batch, and parts those whose claims are all true from the rest. A claim
// that several items make is verified once.
func Sift[T any](verify func([]Claim) []bool, items []T, claimsOf func(T) []Claim) (genuine, forged []T) {
	var distinct []Claim
	places, ends := make([]int, 0, 2*len(items)), make([]int, len(items))
	latest := map[Digest]int{}
	for i, item := range items {
		for _, claim := range claimsOf(item) {
			place, seen := latest[claim.Digest]
			if !seen || !sameSignature(distinct[place].Signature, claim.Signature) {
				place, latest[claim.Digest], distinct = len(distinct), len(distinct), append(distinct, claim)
			}
			places = append(places, place)
		}
		ends[i] = len(places)
	}
	verdicts, genuine, start := verify(distinct), make([]T, 0, len(items)), 0
	for i, item := range items {
		if slices.ContainsFunc(places[start:ends[i]], func(place int) bool { return !verdicts[place] }) {
			forged = append(forged, item)
		} else {
			genuine = append(genuine, item)
		}
		start = ends[i]
	}
	return genuine, forged
}

func sameSignature(a, b *wire.Signature) bool {
	return bytes.Equal(a.GetSignature(), b.GetSignature()) && bytes.Equal(a.GetPublicKey(), b.GetPublicKey())
}

// Valid reports whether one claim is true.
func (c Claim) Valid() bool {
	return Verify([]Claim{c})[0]
}

func verifyP256(public []byte, digest Digest, signature []byte) bool {
	key, known := decompressed.Get([p256KeyBytes]byte(public))
	if !known {
		var err error
		if key, err = parseP256(public); err != nil {
			return false
		}
		decompressed.Add([p256KeyBytes]byte(public), key)
	}
	hashed := sha256.Sum256(digest[:])
	r, s := new(big.Int).SetBytes(signature[:scalarBytes]), new(big.Int).SetBytes(signature[scalarBytes:])
	return ecdsa.Verify(key, hashed[:], r, s)
}

func parseP256(compressed []byte) (*ecdsa.PublicKey, error) {
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), compressed)
	if x == nil {
		return nil, errors.New("the public key is not a compressed point of P-256")
	}
	point := make([]byte, 1+2*scalarBytes)
	point[0] = 4
	x.FillBytes(point[1 : 1+scalarBytes])
	y.FillBytes(point[1+scalarBytes:])
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
}
