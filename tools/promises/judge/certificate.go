package judge

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/cloudflare/circl/ecc/bls12381"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

// This file follows "Checking an excerpt" in docs/api.md, with other libraries than the validators use.

const (
	format   = 2
	blsSuite = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// faulty is how many validators of a set may lie.
func faulty(seats int) int { return (seats - 1) / 3 }

type verifier struct {
	consortium [sha256.Size]byte
	founders   map[string]*wire.ValidatorSet
	// cuts are those that have been accepted.
	cuts []*wire.Header
	// checked holds a func() error for each certificate, and points a func() (*bls12381.G2, error) for each key.
	checked, points sync.Map
	// sizes holds the number of seats of each epoch that has been met.
	sizes sync.Map
}

type epoch struct {
	ledger string
	number uint64
}

func newVerifier(file []byte, cuts []*wire.Header) (*verifier, error) {
	var genesis wire.Genesis
	if err := proto.Unmarshal(file, &genesis); err != nil {
		return nil, err
	}
	v := &verifier{consortium: sha256.Sum256(file), cuts: cuts, founders: map[string]*wire.ValidatorSet{}}
	for _, ledger := range genesis.Ledgers {
		v.founders[ledger.Validators.Ledger] = ledger.Validators
		v.sizes.Store(epoch{ledger.Validators.Ledger, 0}, len(ledger.Validators.Validators))
	}
	return v, nil
}

func hash(domain string, parts ...[]byte) []byte {
	var message []byte
	for _, part := range slices.Concat([][]byte{[]byte(domain)}, parts) {
		message = append(binary.BigEndian.AppendUint32(message, uint32(len(part))), part...)
	}
	sum := sha256.Sum256(message)
	return sum[:]
}

// open returns the header and the leaf that a receipt proves.
func (v *verifier) open(receipt *wire.Receipt) (*wire.Header, *wire.Leaf, error) {
	set := v.founders[receipt.GetLedger()]
	if set == nil {
		return nil, nil, errors.New("no receipt of a known ledger")
	}
	handovers := receipt.Handovers
	var closing *wire.Certificate
	if last := len(handovers) - 1; last >= 0 && (len(receipt.Anchor) > 0 || v.standsIn(handovers[last], receipt.Certificate)) {
		handovers, closing = handovers[:last], handovers[last]
	}
	for _, handover := range handovers {
		header, err := v.certified(set, handover)
		if err != nil {
			return nil, nil, fmt.Errorf("handover from epoch %d: %w", set.Epoch, err)
		}
		if header.Next.GetLedger() != set.Ledger || header.Next.GetEpoch() != set.Epoch+1 {
			return nil, nil, errors.New("a handover does not name the next epoch")
		}
		if grown := len(header.Next.Validators) - len(set.Validators); grown < -1 || grown > 1 {
			return nil, nil, errors.New("a handover adds or removes several seats")
		}
		set = header.Next
		v.sizes.Store(epoch{set.Ledger, set.Epoch}, len(set.Validators))
	}
	header, err := v.certified(set, receipt.Certificate)
	if err != nil {
		return nil, nil, err
	}
	if !proves(receipt.Proof, header.LeafRoot) {
		return nil, nil, errors.New("the proof does not lead to the header's root")
	}
	if closing != nil {
		if end, err := v.certified(set, closing); err != nil || len(receipt.Anchor) > 0 && !anchored(receipt, header.Height, end) {
			return nil, nil, errors.Join(errors.New("the anchor does not lead to a peak of the epoch's handover"), err)
		}
	}
	var leaf wire.Leaf
	return header, &leaf, proto.Unmarshal(receipt.Proof.Leaf, &leaf)
}

// standsIn reports whether a handover is one of the cuts that were made, and lists a block among those that have no certificates.
func (v *verifier) standsIn(handover, block *wire.Certificate) bool {
	var end wire.Header
	digest := hash("calltree/v1/header", block.GetHeader())
	return proto.Unmarshal(handover.GetHeader(), &end) == nil &&
		slices.ContainsFunc(v.cuts, func(cut *wire.Header) bool { return proto.Equal(cut, &end) }) &&
		slices.ContainsFunc(end.Cut.Uncertified, func(kept []byte) bool { return bytes.Equal(kept, digest) })
}

func (v *verifier) certified(set *wire.ValidatorSet, certificate *wire.Certificate) (*wire.Header, error) {
	var header wire.Header
	if err := proto.Unmarshal(certificate.GetHeader(), &header); err != nil {
		return nil, err
	}
	if header.Version != format || !bytes.Equal(header.Consortium, v.consortium[:]) ||
		header.Ledger != set.Ledger || header.Epoch != set.Epoch {
		return nil, fmt.Errorf("the header is not of %s in epoch %d", set.Ledger, set.Epoch)
	}
	seats, digest := len(set.Validators), hash("calltree/v1/header", certificate.Header)
	needed, scheme := seats-faulty(seats), set.Scheme
	for _, cut := range v.cuts {
		const keptDespiteLossFrom = 6
		keeps := cut.Cut.Whole || cut.Format() >= keptDespiteLossFrom
		if keeps && slices.ContainsFunc(cut.Cut.Uncertified, func(kept []byte) bool { return bytes.Equal(kept, digest) }) {
			return &header, nil
		}
		if proto.Equal(cut, &header) {
			needed, scheme, digest = seats/2+1, wire.Scheme_SCHEME_ED25519, hash("calltree/v1/cut", certificate.Header)
		}
	}
	if bits.OnesCount32(certificate.Signers) < needed || certificate.Signers>>seats != 0 || seats < 4 || seats > 31 {
		return nil, fmt.Errorf("seats %b are no quorum", certificate.Signers)
	}
	var signers []*wire.Validator
	claim := [][]byte{digest, certificate.Signature}
	for seat, validator := range set.Validators {
		if certificate.Signers>>seat&1 == 1 {
			signers = append(signers, validator)
			claim = append(claim, validator.NodeKey, validator.BlsKey)
		}
	}
	check, _ := v.checked.LoadOrStore(string(hash(scheme.String(), claim...)), sync.OnceValue(func() error {
		if scheme == wire.Scheme_SCHEME_BLS {
			return v.verifyBLS(signers, digest, certificate.Signature)
		}
		return verifyEd25519(signers, digest, certificate.Signature)
	}))
	return &header, check.(func() error)()
}

func verifyEd25519(signers []*wire.Validator, digest, signatures []byte) error {
	if len(signatures) != len(signers)*ed25519.SignatureSize {
		return errors.New("not one signature for each signer")
	}
	for i, signer := range signers {
		signature := signatures[i*ed25519.SignatureSize:][:ed25519.SignatureSize]
		if len(signer.NodeKey) != ed25519.PublicKeySize || !ed25519.Verify(signer.NodeKey, digest, signature) {
			return fmt.Errorf("%s did not sign", signer.Name)
		}
	}
	return nil
}

func (v *verifier) verifyBLS(signers []*wire.Validator, digest, aggregate []byte) error {
	var signature, message bls12381.G1
	if len(aggregate) != bls12381.G1SizeCompressed || signature.SetBytes(aggregate) != nil || signature.IsIdentity() {
		return errors.New("the signature is not a point of G1")
	}
	var sum bls12381.G2
	sum.SetIdentity()
	for _, signer := range signers {
		key, err := v.point(signer.BlsKey)
		if err != nil {
			return fmt.Errorf("the key of %s: %w", signer.Name, err)
		}
		sum.Add(&sum, key)
	}
	message.Hash(digest, []byte(blsSuite))
	ratio := bls12381.ProdPairFrac([]*bls12381.G1{&signature, &message}, []*bls12381.G2{bls12381.G2Generator(), &sum}, []int{1, -1})
	if !ratio.IsIdentity() {
		return errors.New("the aggregate is not that of its signers")
	}
	return nil
}

func (v *verifier) point(key []byte) (*bls12381.G2, error) {
	decode, _ := v.points.LoadOrStore(string(key), sync.OnceValues(func() (*bls12381.G2, error) {
		point := new(bls12381.G2)
		return point, point.SetBytes(key)
	}))
	return decode.(func() (*bls12381.G2, error))()
}

// anchored walks the handover's trees from the smallest, which holds the newest headers, to the one with a height.
func anchored(receipt *wire.Receipt, height uint64, handover *wire.Header) bool {
	first, sizes := handover.Height, handover.Earlier.GetCount()
	for peak := range slices.Chunk(handover.Earlier.GetPeaks(), sha256.Size) {
		size := sizes & -sizes
		first, sizes = first-size, sizes-size
		if first <= height {
			return proves(&wire.Proof{Leaf: receipt.Certificate.Header, Index: uint32(height - first), Path: receipt.Anchor}, peak)
		}
	}
	return false
}

func proves(proof *wire.Proof, root []byte) bool {
	if proof == nil || len(proof.Path)%sha256.Size != 0 {
		return false
	}
	node, index := sha256.Sum256(slices.Concat([]byte{0, byte(len(proof.Salt))}, proof.Salt, proof.Leaf)), proof.Index
	for sibling := range slices.Chunk(proof.Path, sha256.Size) {
		left, right := node[:], sibling
		if index%2 == 1 {
			left, right = right, left
		}
		node, index = sha256.Sum256(slices.Concat([]byte{1}, left, right)), index/2
	}
	return index == 0 && bytes.Equal(node[:], root)
}
