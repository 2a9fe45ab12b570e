package notary

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// tally weighs what has been said about one height. Each peer has one share and one certificate checked, at most.
type tally struct {
	config    Config
	height    uint64
	set       *wire.ValidatorSet
	header    []byte
	digest    [32]byte
	gathering *certify.Gathering
	tried     map[order.NodeKey]bool
	// gone is how many seats no longer keep the certificate.
	gone int
}

func newTally(config Config, height uint64, r *round) *tally {
	return &tally{
		config:    config,
		height:    height,
		set:       r.set,
		header:    r.header,
		digest:    certify.HeaderDigest(r.header),
		gathering: config.Verifier.Gather(r.set, r.header),
		tried:     map[order.NodeKey]bool{},
	}
}

// count returns the certificate, or nil if the shares do not make one yet.
func (t *tally) count(shares map[order.NodeKey]*nodepb.Share) (*wire.Certificate, error) {
	dissent := map[string]int{}
	t.gone = 0
	for from, share := range shares {
		seat := t.set.Seat(from[:])
		switch {
		case share.GetCertificate() != nil:
			if certificate, err := t.check(from, share.GetCertificate()); certificate != nil || err != nil {
				return certificate, err
			}
		case seat < 0:
		case share.GetGone():
			t.gone++
		case bytes.Equal(share.GetDigest(), t.digest[:]):
			if certificate := t.gathering.Add(seat, share.GetSignature()); certificate != nil {
				return certificate, nil
			}
		default:
			// Links are authenticated, so a quorum's word needs no signature check.
			if dissent[string(share.GetDigest())]++; dissent[string(share.GetDigest())] >= limits.Quorum {
				return nil, t.diverged(share.GetDigest())
			}
		}
	}
	return nil, nil
}

func (t *tally) check(from order.NodeKey, certificate *wire.Certificate) (*wire.Certificate, error) {
	if t.tried[from] {
		return nil, nil
	}
	t.tried[from] = true
	header, _ := certify.Open(t.config.Verifier, t.config.Consortium, t.set, certificate) // A bad one has no header.
	switch {
	case header.GetHeight() != t.height:
		return nil, nil
	case !bytes.Equal(certificate.GetHeader(), t.header):
		theirs := certify.HeaderDigest(certificate.GetHeader())
		return nil, t.diverged(theirs[:])
	}
	return &wire.Certificate{Header: t.header, Signers: certificate.GetSigners(), Signature: certificate.GetSignature()}, nil
}

// split describes the seats' shares, unless they are all for one header.
func (t *tally) split(shares map[order.NodeKey]*nodepb.Share) string {
	seats := map[string][]int{}
	for seat, validator := range t.set.GetValidators() {
		if digest := shares[order.NodeKey(validator.GetNodeKey())].GetDigest(); len(digest) == len(t.digest) {
			seats[string(digest)] = append(seats[string(digest)], seat)
		}
	}
	if len(seats) < 2 {
		return ""
	}
	var camps []string
	for _, digest := range slices.Sorted(maps.Keys(seats)) {
		camps = append(camps, fmt.Sprintf("seats %v signed %.8x", seats[digest], digest))
	}
	return fmt.Sprintf("no five validators agree on the header at height %d: %s; check that all run the same release",
		t.height, strings.Join(camps, ", "))
}

func (t *tally) diverged(theirs []byte) error {
	return fmt.Errorf("%w: at height %d of %s it computed header %x, and five others signed %x",
		ErrDiverged, t.height, t.set.GetLedger(), t.digest, theirs)
}
