package testbed

import (
	"crypto/sha256"
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Cut puts the ledger back to a checkpoint, and has a majority sign a cut there. It returns the cut's file.
func (l *Ledger) Cut(from Checkpoint, terms ledger.CutTerms) (*wire.Succession, error) {
	return l.cutWith(from, terms, func(*wire.Header) {})
}

// CutInFormat5 is Cut by the release whose cuts had no nonce, and left a ledger in format 5.
func (l *Ledger) CutInFormat5(from Checkpoint, terms ledger.CutTerms) (*wire.Succession, error) {
	file, err := l.cutWith(from, terms, func(header *wire.Header) {
		header.Cuts, header.StateDigest = 0, append(header.StateDigest[:sha256.Size], byte(rule.Cuts))
	})
	l.Format = uint32(rule.Cuts)
	return file, err
}

// CutInFormat7 is Cut by the release whose cuts put no call in doubt.
func (l *Ledger) CutInFormat7(from Checkpoint) (*wire.Succession, error) {
	file, err := l.cutWith(from, ledger.CutTerms{}, func(header *wire.Header) {
		header.StateDigest[len(header.StateDigest)-1] = byte(rule.Ports)
	})
	l.Format = uint32(rule.Ports)
	return file, err
}

// CutInFormat6 is Cut by the release whose cuts could claim to be whole, and whose ledgers opened by themselves.
func (l *Ledger) CutInFormat6(from Checkpoint, terms ledger.CutTerms, whole bool) (*wire.Succession, error) {
	file, err := l.cutWith(from, terms, func(header *wire.Header) {
		header.Cut.Whole, header.StateDigest[len(header.StateDigest)-1] = whole, byte(rule.CutsNamed)
	})
	l.Format = uint32(rule.CutsNamed)
	return file, err
}

// Reopening is the change that confirms all that the ledger allows and holds, even if that is a guess. It is nil unless the
// ledger has been cut, every peer has answered, and it has yet to enact one.
func (l *Ledger) Reopening() *wire.Proposal {
	if !l.View().Cut.GetUnconfirmed() {
		return nil
	}
	inventory := l.Inspect().Cut.Inventory
	if inventory == nil {
		return nil
	}
	return &wire.Proposal{Change: &wire.Proposal_Reopening{Reopening: cut.Confirm(inventory)}}
}

// Reopenings returns the decree of that change, for a payload, or none.
func (l *Ledger) Reopenings() [][]byte {
	if reopening := l.Reopening(); reopening != nil {
		return [][]byte{l.Decree(reopening)}
	}
	return nil
}

func (l *Ledger) cutWith(from Checkpoint, terms ledger.CutTerms, amend func(*wire.Header)) (*wire.Succession, error) {
	if err := l.Restart(from); err != nil {
		return nil, err
	}
	file, err := l.DraftCut(terms)
	if err != nil {
		return nil, err
	}
	header := cut.Of(file)
	amend(header)
	cut.Certificate(file).Header = Encode(header)
	draft, err := cut.Open(l.Config.Verifier, Consortium, l.Config.Ledger.Validators, file)
	for seat := 0; err == nil && draft.Missing() > 0; seat++ {
		err = draft.Sign(Key(draft.Ending.Validators[seat].NodeKey))
	}
	if err == nil {
		_, err = l.EnterCut(file)
	}
	if err == nil { // Every validator starts from the cut's checkpoint.
		err = l.Restart(l.Checkpoint())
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
