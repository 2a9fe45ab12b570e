package identity

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harbourline.example/calltree/identity/internal/comb"
)

const (
	// frequentKeys is how many Ed25519 keys are followed, each of which may have a table of 13 KiB.
	frequentKeys = 256
	// tableAfter is how many genuine signatures earn a key its table. So keys that come and go cost little more than they
	// would without tables, and a key that the library refuses never gets one.
	tableAfter = 16
)

type frequentKey struct {
	genuine atomic.Uint32
	table   atomic.Pointer[comb.Key]
}

var frequent, _ = lru.New[[ed25519.PublicKeySize]byte, *frequentKey](frequentKeys) // It fails only for a size below 1.

func (c Claim) isEd25519() bool {
	return len(c.Signature.GetPublicKey()) == ed25519.PublicKeySize && len(c.Signature.GetSignature()) == SignatureBytes
}

// confirmFrequent reports which claims are found true by their keys' tables. The others may be true as well.
func confirmFrequent(claims []Claim) []bool {
	valid := make([]bool, len(claims))
	if !comb.Available {
		return valid
	}
	signatures, places := make([]comb.Signature, 0, len(claims)), make([]int, 0, len(claims))
	for i := range claims {
		if claim := &claims[i]; claim.isEd25519() {
			if key, known := frequent.Get([ed25519.PublicKeySize]byte(claim.Signature.PublicKey)); known && key.table.Load() != nil {
				signature := comb.Signature{Key: key.table.Load(), Message: claim.Digest[:], Bytes: claim.Signature.Signature}
				signatures, places = append(signatures, signature), append(places, i)
			}
		}
	}
	for n, confirmed := range comb.Confirm(signatures) {
		valid[places[n]] = confirmed
	}
	return valid
}

// noteGenuine counts a claim that the library has found true.
func noteGenuine(claim Claim) {
	if !comb.Available {
		return
	}
	public := [ed25519.PublicKeySize]byte(claim.Signature.PublicKey)
	key, known := frequent.Get(public)
	if !known {
		key = new(frequentKey)
		frequent.Add(public, key)
	}
	if key.genuine.Add(1) == tableAfter {
		key.table.Store(comb.NewKey(public))
	}
}
