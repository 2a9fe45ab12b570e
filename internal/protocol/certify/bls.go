package certify

import (
	"crypto/rand"
	"errors"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

// The proof-of-possession ciphersuite of the IETF's BLS signature draft.
var (
	signatureSuite  = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionSuite = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// blindingBits is the size of the random factors that keep false equations in a batch from cancelling each other.
const blindingBits = 64

// possessed is what a proof of possession signs. It covers the node key, so that nobody can copy another's proof.
func possessed(validator *wire.Validator) []byte {
	return slices.Concat(validator.BlsKey, validator.NodeKey)
}

// parseBLSKey returns nil unless the key is a point of the right subgroup other than infinity.
func parseBLSKey(compressed []byte) *blst.P2Affine {
	key := new(blst.P2Affine).Uncompress(compressed)
	if key == nil || !key.KeyValidate() {
		return nil
	}
	return key
}

// parseBLSSignature is parseBLSKey for a signature.
func parseBLSSignature(compressed []byte) *blst.P1Affine {
	signature := new(blst.P1Affine).Uncompress(compressed)
	if signature == nil || !signature.SigValidate(true) {
		return nil
	}
	return signature
}

func checkPossession(validator *wire.Validator) error {
	key := parseBLSKey(validator.BlsKey)
	if key == nil {
		return errors.New("its BLS key is not a valid point")
	}
	proof := parseBLSSignature(validator.BlsPossession)
	if proof == nil || !proof.Verify(false, key, false, possessed(validator), possessionSuite) {
		return errors.New("its proof of possession does not match its keys")
	}
	return nil
}

// addShares returns the sum of compressed signatures, or nil if one is not on the curve.
func addShares(shares [][]byte) []byte {
	var sum blst.P1Aggregate
	for _, share := range shares {
		point := new(blst.P1Affine).Uncompress(share)
		if point == nil {
			return nil
		}
		sum.Add(point, false)
	}
	return sum.ToAffine().Compress()
}

// equation says that a key signed a digest. Both points are known to be in their subgroups.
type equation struct {
	key       *blst.P2Affine
	signature *blst.P1Affine
	digest    identity.Digest
}

// solve reports which equations hold. If all do, they share one final exponentiation.
func solve(equations []equation) []bool {
	verdicts := make([]bool, len(equations))
	together := len(equations) > 1 && allHold(equations)
	for i := range equations {
		verdicts[i] = together || allHold(equations[i:i+1])
	}
	return verdicts
}

// allHold drives the pairing itself, because blst's own batch functions start goroutines for every call.
func allHold(equations []equation) bool {
	const success = 0
	pairing := blst.PairingCtx(true, signatureSuite)
	for i, e := range equations {
		digest := e.digest // cgo takes no pointer into a struct that holds pointers
		var status int
		if i == 0 {
			status = blst.PairingAggregatePkInG2(pairing, e.key, false, e.signature, false, digest[:])
		} else {
			status = blst.PairingMulNAggregatePkInG2(pairing, e.key, false, e.signature, false, blinding(), blindingBits, digest[:])
		}
		if status != success {
			return false
		}
	}
	blst.PairingCommit(pairing)
	return blst.PairingFinalVerify(pairing)
}

func blinding() *blst.Scalar {
	var factor [blst.BLST_SCALAR_BYTES]byte
	rand.Read(factor[:blindingBits/8])
	factor[0] |= 1
	return new(blst.Scalar).FromLEndian(factor[:])
}
