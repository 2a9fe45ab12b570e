package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// The count of proposals tells which are outdated only while it means the same thing. A cut puts it back, along with the epoch,
// so the numbers of lost proposals come round again. And format 4 notes no subjects, so nothing is known of what changed in it.
// Each cut and each switch of format therefore begins an era, and a proposal is good only in the era that it names.

// era is a ledger's format and its latest cut, if it has had one.
type era struct {
	format uint32
	cut    *wire.CutState
	// first says that the ledger has had no cut, and has enacted no switch.
	first bool
}

func (l *losses) era() era {
	switched := l.has(rule.EnactedFormats) && l.version != l.config.Ledger.Format
	return era{format: l.version, cut: l.charter.Cut, first: l.charter.Cut == nil && !switched}
}

// name is what a proposal must carry.
func (e era) name() []byte {
	if e.first || !rule.ProposalsNameEra.In(e.format) {
		return nil
	}
	digest := identity.Hash("calltree era", binary.BigEndian.AppendUint32(nil, e.format), e.cut.GetHeader())
	return digest[:]
}

func (e era) voids(proposal *wire.Proposal) bool { return !bytes.Equal(proposal.Era, e.name()) }

var errMayBeOutdated = errors.New("it has no expiry, so it may be from before a cut or a switch of format: propose it again")

// CheckTaken refuses a new proposal that the ledger must switch its format for.
func (v *View) CheckTaken(decree *request.Decree) error {
	if v.judged[decree.Digest] {
		return nil
	}
	return released.CheckTaken(v.Format, decree.Ledger, decree.Proposal)
}

// CheckDecree says why an approved decree must not be put into a block now. The function is as for CheckUpgrade.
//
// A proposal of format 5 names no era, and the ledger would enact one of format 4 whose number has come round. So honest
// validators keep those out of their blocks.
func (v *View) CheckDecree(decree *request.Decree, speaks func(nodeKey []byte) uint32) error {
	switch {
	case v.judged[decree.Digest]: // The ledger has an answer to repeat.
		return nil
	case isUpgrade(decree):
		return v.CheckUpgrade(decree.Proposal, speaks)
	case !v.era.first && !rule.ProposalsNameEra.In(v.Format) && !decree.StaysOpen() && decree.Number >= v.Enacted:
		return errMayBeOutdated
	}
	return nil
}
