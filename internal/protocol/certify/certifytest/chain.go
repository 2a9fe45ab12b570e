package certifytest

import (
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Chain makes a ledger's certified headers one after another, tied together as a ledger ties them.
type Chain struct {
	// Version is the format of the next header. It begins as the present one.
	Version uint32
	// NamesCuts makes its cuts those of format 6, whose digests later headers have.
	NamesCuts bool
	// Committees are by epoch, and Handovers[n] ended epoch n. Certificates[n] is of height n+1.
	Committees              []*Committee
	Handovers, Certificates []*wire.Certificate

	consortium []byte
	peaks      anchor.Peaks
	blocks     uint64 // in this epoch
	cuts       uint32
	// afterCut ends the state digest of each header after a cut.
	afterCut []byte
}

// NewChain returns a chain with no blocks.
func NewChain(consortium []byte, first *Committee) *Chain {
	return &Chain{Version: limits.Version, Committees: []*Committee{first}, consortium: consortium}
}

// Append fills in a header's place in the chain, and certifies it.
func (c *Chain) Append(header *wire.Header) *wire.Certificate {
	if c.Version > limits.FirstVersion {
		header.Joins = c.peaks.Joins()
	}
	certificate := c.certify(header)
	c.blocks++
	if c.Version > limits.FirstVersion {
		c.peaks = c.peaks.Add(certificate.Header)
	}
	return certificate
}

// HandOver appends the last header of an epoch.
func (c *Chain) HandOver(header *wire.Header, next *Committee) *wire.Certificate {
	header.Next = next.Set
	if c.Version > limits.FirstVersion {
		header.Earlier = c.peaks.Commitment(c.blocks)
	}
	certificate := c.certify(header)
	c.Committees, c.Handovers, c.peaks, c.blocks = append(c.Committees, next), append(c.Handovers, certificate), nil, 0
	return certificate
}

func (c *Chain) certify(header *wire.Header) *wire.Certificate {
	committee := c.Committees[len(c.Committees)-1]
	header.Version, header.Consortium, header.Height = c.Version, c.consortium, uint64(len(c.Certificates))+1
	header.Ledger, header.Epoch, header.Cuts = committee.Set.Ledger, committee.Set.Epoch, c.cuts
	if c.afterCut != nil {
		header.StateDigest = append(make([]byte, sha256.Size), c.afterCut...)
	}
	certificate := committee.Certify(must(proto.Marshal(header)))
	c.Certificates = append(c.Certificates, certificate)
	return certificate
}

// Header returns the encoded header of a height.
func (c *Chain) Header(height uint64) ([]byte, error) {
	if height == 0 || height > uint64(len(c.Certificates)) {
		return nil, fmt.Errorf("there is no block %d", height)
	}
	return c.Certificates[height-1].Header, nil
}

// Anchor returns the anchor of a height.
func (c *Chain) Anchor(height uint64) []byte {
	return must(anchor.NewProver(c.Handovers, c.Header).Anchor(must(c.Header(height))))
}
