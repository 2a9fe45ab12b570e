package govern

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// Refused reports whether an error is a refusal of a settlement for one of some causes.
func Refused(err error, causes ...reason.Cause) bool {
	refusal, ok := errors.AsType[*fate.RefusalError](err)
	return ok && slices.Contains(causes, refusal.Cause)
}

// Step fills in the ledger's next step towards a decision, or says why there is none. That is a settlement, a fence, or the
// expulsion of a ledger that is to be done without.
func (f *Findings) Step(choice fate.Choice, proposal *wire.Proposal) error {
	isExpelled := func(ledger string) bool { return slices.Contains(f.Here.Expelled, ledger) }
	if gone := slices.DeleteFunc(slices.Clone(f.Without), isExpelled); len(gone) > 0 && f.Here.ChecksEvidence {
		proposal.Change = &wire.Proposal_Expulsion{Expulsion: gone[0]}
		return nil
	}
	err := f.judge(choice)
	if Refused(err, reason.NotItsTurn) && !f.Here.Fenced {
		proposal.Change = &wire.Proposal_Fence{Fence: &wire.Fence{Root: f.Root, Serial: f.Serial}}
		return nil
	}
	if err != nil {
		return err
	}
	settlement := &wire.Settlement{Root: f.Root, Serial: f.Serial, Commit: choice.Commit}
	settlement.Guess = f.Here.Voted && (!choice.Commit || !f.ProvesCommit())
	proposal.Change = &wire.Proposal_Settlement{Settlement: settlement}
	if f.Here.ChecksEvidence {
		settlement.Evidence, err = f.evidence(choice)
		return err
	}
	settlement.Fenced, settlement.Without = f.Here.Fenced, f.Without
	if choice.Commit {
		settlement.Proof = f.Proof
		settlement.Certificate, err = proto.Marshal(f.Receipt.GetCertificate())
	}
	return err
}

// judge says why the ledgers that were not heard gave no answer.
func (f *Findings) judge(choice fate.Choice) error {
	switch refusal := f.Judge(choice); {
	case refusal == nil:
		return nil
	case refusal.Cause == reason.Unheard:
		return errors.Join(append([]error{refusal}, f.Silence...)...)
	default:
		return refusal
	}
}

// evidence returns what the ledger needs to reach the same verdict by itself. A commit takes only the statements that it must,
// since any of them can be outdated by a handover.
func (f *Findings) evidence(choice fate.Choice) (*wire.SettlementEvidence, error) {
	evidence := &wire.SettlementEvidence{Checked: choice.Checked}
	if !f.Here.Voted {
		return evidence, nil
	}
	seen := fate.Facts{Ledger: f.Ledger, Root: f.Root}
	hear := func(ledger string, word *wire.FateResponse) {
		if proof := seen.Hear(ledger, word); slices.Equal(proof, f.Proof) {
			seen.Proof, seen.Certified = f.Proof, seen.Certified || ledger == f.Root || ledger == f.Ledger
		}
	}
	hear(f.Ledger, f.Here)
	var err error
	if f.Receipt != nil && choice.Commit {
		receipt := proto.CloneOf(f.Receipt)
		receipt.Handovers = f.handoversTo(f.Root, receipt.Certificate, receipt.Handovers)
		evidence.Receipt, err = proto.Marshal(receipt)
	}
	if choice.Commit {
		evidence.Voucher = f.voucher
	}
	if evidence.Receipt != nil || evidence.Voucher != nil {
		seen.RootCommitted, seen.Proof, seen.Certified = true, f.Proof, f.Certified
	}
	var unusable []error
	for _, ledger := range slices.Sorted(maps.Keys(f.words)) {
		word := f.words[ledger]
		needsAll := ledger != f.Root && (!choice.Commit || f.Here.Fenced || f.Proof == nil)
		if !needsAll && (!fate.ShowsCommit(word) || !choice.Commit || evidence.Receipt != nil) {
			continue
		}
		statement, why := f.statementOf(ledger, word)
		if why != nil {
			unusable = append(unusable, why)
			continue
		}
		hear(ledger, word)
		if len(statement.Signatures) > 0 {
			seen.Kept = append(seen.Kept, ledger)
		}
		encoded, encodingErr := proto.Marshal(statement)
		evidence.Statements, err = append(evidence.Statements, encoded), errors.Join(err, encodingErr)
	}
	if refusal := seen.Judge(choice); refusal != nil && len(unusable) > 0 {
		return nil, errors.Join(unusable...)
	} else if refusal != nil {
		return nil, refusal
	}
	if size := proto.Size(evidence); size > limits.SourceBytes {
		return nil, fmt.Errorf("the evidence has %d bytes, and a proposal has room for %d: bring a receipt of this call alone",
			size, limits.SourceBytes)
	}
	return evidence, err
}

// statementOf returns a ledger's word in a form that the settling ledger will take.
func (f *Findings) statementOf(ledger string, word *wire.FateResponse) (*wire.FateStatement, error) {
	switch {
	case ledger != f.Root && !slices.Contains(f.Here.Peers, ledger):
		return nil, fmt.Errorf("%s cannot check what %s says of the tree until it has registered it with `propose ledger`",
			f.Ledger, ledger)
	case word.Statement != nil:
		statement := proto.CloneOf(word.Statement)
		statement.Handovers = f.handoversTo(ledger, statement.Certificate, statement.Handovers)
		return statement, nil
	case slices.Contains(f.Here.Unsigning, ledger):
		return fate.Draft(ledger, word)
	}
	return nil, fmt.Errorf("too few validators of %s have signed what it says of the tree: "+
		"see that they are up and on this release, or bring a receipt of the commit", ledger)
}

// handoversTo picks those that lead from the epoch which the settling ledger knows to that of a certificate.
func (f *Findings) handoversTo(ledger string, certificate *wire.Certificate, handovers []*wire.Certificate) []*wire.Certificate {
	epoch := func(c *wire.Certificate) uint64 {
		header, _ := anchor.Decode(c.GetHeader())
		return header.GetEpoch()
	}
	return slices.DeleteFunc(handovers, func(c *wire.Certificate) bool {
		return epoch(c) < f.Epochs[ledger] || epoch(c) >= epoch(certificate)
	})
}
