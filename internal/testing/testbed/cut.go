package testbed

import (
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/wire"
)

// Cut puts the ledger back to a checkpoint, and has a majority sign a cut there. It returns the cut's file.
func (l *Ledger) Cut(from Checkpoint, terms ledger.CutTerms) (*wire.Succession, error) {
	if err := l.Restart(from); err != nil {
		return nil, err
	}
	file, err := l.DraftCut(terms)
	if err != nil {
		return nil, err
	}
	draft, err := cut.Open(l.Config.Verifier, Consortium, l.Config.Ledger.Validators, file)
	for seat := 0; err == nil && draft.Missing() > 0; seat++ {
		err = draft.Sign(Key(draft.Ending.Validators[seat].NodeKey))
	}
	if err == nil {
		_, err = l.EnterCut(file)
	}
	l.Format, l.sent = 0, map[string]*sent{}
	return file, err
}

// Acceptance is the change by which a peer accepts a cut.
func Acceptance(file *wire.Succession) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Cut{Cut: Encode(file)}}
}

// Twin returns another replica of the ledger as it is now, which goes its own way.
func (l *Ledger) Twin() (*Ledger, error) {
	twin := *l
	twin.sent = map[string]*sent{}
	for destination, s := range l.sent {
		twin.sent[destination] = &sent{s.start, slices.Clip(s.batches), slices.Clip(s.chains)}
	}
	return &twin, twin.Restart(l.Checkpoint())
}
