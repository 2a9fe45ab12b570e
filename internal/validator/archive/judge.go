package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// checkedTogether is how many certificates are verified in one batch, which costs far less than one at a time.
const checkedTogether = 16

// judge checks blocks that come from another validator, or from storage.
type judge struct{ *BackfillConfig }

// anchors returns a prover for one run of blocks.
func (j *judge) anchors(a *Archive) *anchor.Prover { return anchor.NewProver(j.Handovers(), a.Header) }

// check fails unless some blocks are the certified and complete ones that end just below a height.
func (j *judge) check(anchors *anchor.Prover, blocks []*nodepb.Archived, end uint64) error {
	var claims []certify.Claim
	for _, block := range blocks {
		if set := j.signers(block); set != nil {
			claims = append(claims, certify.Claim{Set: set, Certificate: block.GetCertificate()})
		}
	}
	j.Verifier.Certificates(claims) // The verifier remembers its verdicts.
	for i, block := range slices.Backward(blocks) {
		header, err := j.open(anchors, block, end-uint64(len(blocks)-i))
		if err == nil && !complete(block, header) {
			err = errors.New("its leaves are not those of its header")
		}
		if err != nil {
			return fmt.Errorf("block %d: %w", block.GetHeight(), err)
		}
	}
	return nil
}

// signers returns the set of the epoch that a block claims to be from, or nil.
func (j *judge) signers(block *nodepb.Archived) *wire.ValidatorSet {
	var claimed wire.Header
	if untrusted.Unmarshal(block.GetCertificate().GetHeader(), &claimed) != nil {
		return nil
	}
	return j.Validators(claimed.GetEpoch())
}

// open returns the header of a block that the ledger certified at a height.
func (j *judge) open(anchors *anchor.Prover, block *nodepb.Archived, height uint64) (*wire.Header, error) {
	header, err := j.certified(anchors, block, height)
	if err == nil {
		err = anchored(anchors, block.Certificate.Header)
	}
	if err != nil {
		return nil, err
	}
	return header, nil
}

// certified is open without the anchor, so validators that have retired could have signed the block afterwards. It takes out of
// the block any signature that it has not checked.
func (j *judge) certified(anchors *anchor.Prover, block *nodepb.Archived, height uint64) (*wire.Header, error) {
	set := j.signers(block)
	if block.GetHeight() != height || !salted(block) || set == nil {
		return nil, errors.New("it is malformed, or of an unknown epoch")
	}
	header, err := certify.Open(j.Verifier, j.Consortium, set, block.GetCertificate())
	if err != nil {
		header = anchors.ByCut(block.GetCertificate().GetHeader())
		if header != nil {
			block.Certificate = j.standIn(header, block.Certificate.Header)
		}
	}
	switch {
	case header == nil:
		return nil, err
	case header.GetHeight() != height:
		return nil, fmt.Errorf("it has the header of block %d", header.GetHeight())
	}
	return header, nil
}

// standIn returns what is kept as the certificate of a header that a cut vouches for. Only the cut's own has signatures.
func (j *judge) standIn(header *wire.Header, encoded []byte) *wire.Certificate {
	if handovers := j.Handovers(); header.Epoch < uint64(len(handovers)) && bytes.Equal(handovers[header.Epoch].Header, encoded) {
		return proto.CloneOf(handovers[header.Epoch])
	}
	return &wire.Certificate{Header: encoded}
}
