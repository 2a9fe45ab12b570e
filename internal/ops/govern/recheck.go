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

// Recheck asks the ledgers about whatever a settlement's own ledger cannot check, which is any unsigned statement. It also asks
// whether the root's commit has turned up since a guess was proposed, since no ledger can demand a statement from a root that is
// gone.
func (m *Motion) Recheck(ctx context.Context, c *client.Client) error {
	settlement := m.GetSettlement()
	certified := settlement.GetEvidence() != nil && !slices.ContainsFunc(Statements(settlement), isUnsigned)
	if !settlement.GetGuess() && (!settlement.GetCommit() || certified) {
		return nil
	}
	err := NewInquiry(ctx, c, m.Ledger, watch.Tree{Root: settlement.Root, Serial: settlement.Serial}).Recheck(settlement)
	if certified && !Refused(err, reason.RootCommitted, reason.AppliedElsewhere) {
		return nil
	}
	return err
}

// Recheck refuses a settlement that the ledgers' present word does not justify, or that misstates their word.
func (q Inquiry) Recheck(settlement *wire.Settlement) error {
	evidence := settlement.Evidence
	if evidence == nil {
		return fmt.Errorf("%s takes a settlement only with the statements that justify it: propose it again", q.Ledger)
	}
	f, err := q.Investigate()
	if err == nil {
		err = f.considerCarriedReceipt(evidence.Receipt)
	}
	if err == nil {
		err = f.judge(fate.Choice{Commit: settlement.Commit, Guess: settlement.Guess, Checked: evidence.Checked})
	}
	if err == nil && slices.ContainsFunc(Statements(settlement), f.contradicts) {
		return errOutdated
	}
	return err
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

func (m *Motion) recheckToEnact(ctx context.Context, c *client.Client) error {
	err := m.Recheck(ctx, c)
	if errors.Is(err, ErrNotInDoubt) {
		return nil // The ledger gives its own answer, which is the first one again if it has enacted this already.
	}
	return err
}
