package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// A proposal takes the cuts of one or more peers, or none of them. A ledger that has been cut itself may have lost such a peer's
// registration, so the same proposal can repeat that.

// acceptance is a peer's cut, with the set from which it can be followed.
type acceptance struct {
	file *wire.Succession
	from *wire.ValidatorSet
}

// judgeCuts returns the cuts among a proposal's parts, or why one is refused.
func (l *governance) judgeCuts(parts []*wire.Proposal) (acceptances []acceptance, _ *wire.Fault) {
	i := slices.IndexFunc(parts, func(part *wire.Proposal) bool {
		_, accepts := part.Change.(*wire.Proposal_Cut)
		return accepts
	})
	if i < 0 {
		return nil, nil
	}
	all, seen := new(wire.Succession), map[string]bool{}
	if untrusted.Unmarshal(parts[i].GetCut(), all) != nil || len(all.Handovers) == 0 {
		return nil, l.fault(contract.Invalid, reason.BadCut)
	}
	for _, file := range cut.ByLedger(all) {
		var later []*wire.Certificate
		if l.has(rule.CutsNamed) {
			file, later = cut.Latest(file.Handovers)
		}
		header := cut.Of(file)
		if header == nil || seen[header.Ledger] {
			return nil, l.fault(contract.Invalid, reason.BadCut)
		}
		p, fault := l.peerAfter(parts, header.Ledger)
		if fault != nil {
			return nil, fault
		}
		from, fault := l.judgeCut(p, header, file, later)
		if fault != nil {
			return nil, fault
		}
		acceptances, seen[header.Ledger] = append(acceptances, acceptance{file, from}), true
	}
	return acceptances, nil
}

// peerAfter returns a peer, or a stand-in for one that some parts register for the first time.
func (l *governance) peerAfter(parts []*wire.Proposal, name string) (*peer, *wire.Fault) {
	i := slices.IndexFunc(parts, func(part *wire.Proposal) bool { return part.GetPeer() != nil && part.GetPeer().Ledger == name })
	switch known := l.streams[name]; {
	case known != nil && i >= 0:
		return nil, l.fault(contract.Invalid, reason.Registered, name, known.Validators.Epoch)
	case known != nil:
		return known, nil
	case i < 0:
		return nil, l.fault(contract.Invalid, reason.Unregistered, l.name, name)
	}
	return &peer{Stream: stream.New(parts[i].GetPeer()), trees: newForest(nil)}, l.checkPeer(parts[i].GetPeer())
}

func (l *cuts) acceptCuts(acceptances []acceptance) {
	for _, a := range acceptances {
		l.acceptCut(cut.Of(a.file), cut.Certificate(a.file).Header, a.from)
	}
}
