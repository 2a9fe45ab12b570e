package govern

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

var errOutdated = errors.New("the settlement says otherwise than the ledgers do now, so it must be proposed again")

// IsGuess reports whether a proposal is a step towards a decision that a tree's root may not have made.
func (m *Motion) IsGuess() bool {
	return m.GetFence() != nil || m.GetSettlement().GetGuess() || m.GetReopening().GetGuess()
}

// Statements returns those of a settlement's evidence. One that is malformed is empty, and its ledger will refuse it.
func Statements(settlement *wire.Settlement) (statements []*wire.FateStatement) {
	for _, encoded := range settlement.GetEvidence().GetStatements() {
		statement := new(wire.FateStatement)
		if proto.Unmarshal(encoded, statement) != nil {
			statement.Reset()
		}
		statements = append(statements, statement)
	}
	return statements
}

func isUnsigned(statement *wire.FateStatement) bool { return len(statement.Signatures) == 0 }

// Recheck asks the ledgers about whatever a settlement's own ledger cannot check. That is everything before format 5, and any
// unsigned statement. It is also whether the root's commit has turned up since a guess was proposed, since no ledger can demand
// a statement from a root that is gone. The function adds what is known of a commit besides the ledgers' word.
func (m *Motion) Recheck(ctx context.Context, c *client.Client, add func(*Findings) error) error {
	settlement := m.GetSettlement()
	certified := settlement.GetEvidence() != nil && !slices.ContainsFunc(Statements(settlement), isUnsigned)
	if !settlement.GetGuess() && (!settlement.GetCommit() || certified) {
		return nil
	}
	err := NewInquiry(ctx, c, m.Ledger, watch.Tree{Root: settlement.Root, Serial: settlement.Serial}).Recheck(settlement, add)
	if certified && !Refused(err, reason.RootCommitted, reason.AppliedElsewhere) {
		return nil
	}
	return err
}

// Recheck refuses a settlement that the ledgers' present word does not justify, or that misstates their word.
func (q Inquiry) Recheck(settlement *wire.Settlement, add func(*Findings) error) error {
	evidence := settlement.Evidence
	if evidence == nil {
		q.Without = settlement.Without
	}
	f, err := q.Investigate()
	if err != nil {
		return err
	}
	if f.Here.ChecksEvidence && evidence == nil {
		return fmt.Errorf("%s takes a settlement only with the statements that justify it: propose it again", q.Ledger)
	}
	if err := errors.Join(add(f), f.considerCarriedReceipt(evidence.GetReceipt())); err != nil {
		return err
	}
	checked := evidence == nil || evidence.Checked // Before format 5, a settlement had no room to say so.
	if err := f.judge(fate.Choice{Commit: settlement.Commit, Guess: settlement.Guess, Checked: checked}); err != nil {
		return err
	}
	otherProof := settlement.Commit && !slices.Equal(settlement.Proof, f.Proof)
	if evidence == nil && (otherProof || settlement.Fenced != f.Here.Fenced) ||
		slices.ContainsFunc(Statements(settlement), f.contradicts) {
		return errOutdated
	}
	return nil
}

// considerCarriedReceipt checks nothing, since the ledger will.
func (f *Findings) considerCarriedReceipt(encoded []byte) (err error) {
	var receipt wire.Receipt
	if proto.Unmarshal(encoded, &receipt) == nil {
		for _, outcome := range fate.CommitsIn(receipt.GetProof().GetLeaf()) {
			f.RootCommitted, err = true, errors.Join(err, f.Consider(outcome.Nonce))
		}
	}
	return err
}

// contradicts reports whether an unsigned statement differs from what its ledger says, in anything that a settlement may rest on.
func (f *Findings) contradicts(statement *wire.FateStatement) bool {
	if !isUnsigned(statement) {
		return false
	}
	stated, err := fate.Answer(statement)
	word := f.words[statement.Ledger]
	return err != nil || word == nil || stated.Fate != word.Fate || !slices.Equal(stated.CommitProof, word.CommitProof) ||
		stated.Voted != word.Voted || stated.Closed != word.Closed || stated.Fenced != word.Fenced ||
		stated.CommitHeld != word.CommitHeld
}

// recheckToEnact takes the approvers' word for a receipt that was shown only to them.
func (m *Motion) recheckToEnact(ctx context.Context, c *client.Client) error {
	err := m.Recheck(ctx, c, func(f *Findings) error {
		f.RootCommitted = f.RootCommitted || m.GetSettlement().Commit
		return f.Consider(m.GetSettlement().Proof)
	})
	if errors.Is(err, ErrNotInDoubt) {
		return nil // The ledger gives its own answer, which is the first one again if it has enacted this already.
	}
	return err
}
