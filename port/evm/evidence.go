package evm

import (
	"fmt"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/wire"
)

// CarryInput returns the call that has a port obey a certified page. It passes over order n if byte n of skip is not zero.
func CarryInput(page *wire.Receipt, skip []byte) ([]byte, error) {
	certificate, err := certificateOf(page.GetCertificate())
	p := page.GetProof()
	proof := chain.Tuple{p.GetLeaf(), p.GetSalt(), uint64(p.GetIndex()), p.GetPath()}
	return chain.Input("carry((bytes,uint32,bytes),(bytes,bytes,uint32,bytes),bytes)", certificate, proof, skip), err
}

// FollowInput returns the call that shows a follower a handover.
func FollowInput(handover *wire.Certificate) ([]byte, error) {
	header, err := headerOf(handover)
	if err != nil {
		return nil, err
	}
	keys, err := keysOf(header.Next)
	if err != nil {
		return nil, err
	}
	certificate, err := certificateOf(handover)
	return chain.Input("follow((bytes,uint32,bytes),bytes)", certificate, keys), err
}

func headerOf(certificate *wire.Certificate) (*wire.Header, error) {
	header := new(wire.Header)
	return header, header.UnmarshalVT(certificate.GetHeader())
}

func certificateOf(c *wire.Certificate) (chain.Tuple, error) {
	var point curve.G1Affine
	if _, err := point.SetBytes(c.GetSignature()); err != nil {
		return nil, fmt.Errorf("the certificate has no BLS signature: %w", err)
	}
	return chain.Tuple{c.Header, uint64(c.Signers), appendPadded(nil, point.X, point.Y)}, nil
}

func keysOf(set *wire.ValidatorSet) (keys []byte, err error) {
	if set.GetScheme() != wire.Scheme_SCHEME_BLS {
		return nil, fmt.Errorf("a chain can check only BLS certificates, which ledger %s does not make", set.GetLedger())
	}
	for _, validator := range set.Validators {
		var point curve.G2Affine
		if _, err := point.SetBytes(validator.BlsKey); err != nil {
			return nil, fmt.Errorf("the BLS key of %s: %w", validator.Name, err)
		}
		keys = appendPadded(keys, point.X.A0, point.X.A1, point.Y.A0, point.Y.A1)
	}
	return keys, nil
}

// appendPadded writes coordinates as EIP-2537 takes them.
func appendPadded(encoded []byte, coordinates ...fp.Element) []byte {
	const paddedBytes = 64
	for _, coordinate := range coordinates {
		encoded = append(append(encoded, make([]byte, paddedBytes-fp.Bytes)...), coordinate.Marshal()...)
	}
	return encoded
}
