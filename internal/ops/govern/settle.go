package govern

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Healthy ledgers whose votes the root counted must end a tree on one side. Take two that hold for it, X and Z, with X first by
// name.
//
//   - X guesses an abort only once Z is fenced, and Z only once X has ended without committing.
//   - A fenced Z commits only once X has ended without aborting. X can commit, and an unfenced Z can, whenever there is a proof,
//     because neither can then have seen what the other's guess needs.
//
// Each of those facts is permanent, apart from "not fenced", which the ledger checks when it enacts. So a proposal that was
// safe when it was written is safe whenever it is enacted. A fence or a guess counts only once it has a witness, since a restore
// could undo it until then. The word of another ledger can only hold a settlement up: a commit rests on the root's proof, and an
// abort on the approvers' consent.
//
// It would take fewer rounds to let the fenced ledgers all follow the first at once. But a faulty first ledger could then tell
// them different things.

var (
	// ErrGuess means that nothing shows how the root decided.
	ErrGuess = errors.New("this is a guess")
	// ErrNotYet means that another ledger must take its step first.
	ErrNotYet = errors.New("it is not this ledger's turn")
	// ErrUnrecorded means that only the other ledgers' own books can tell whether they have applied a tree.
	ErrUnrecorded = errors.New("a ledger may have applied the tree and kept no record")
)

// Choice is what operators want done with a tree.
type Choice struct {
	Commit bool
	// Guess is their consent to a decision that the root may not have made.
	Guess bool
	// Checked says that the ledgers which kept no record have looked in their books.
	Checked bool
}

// Step fills in the ledger's next step towards a decision, which is a fence or a settlement, or says why there is none.
func (f *Findings) Step(choice Choice, proposal *wire.Proposal) error {
	settlement := &wire.Settlement{Root: f.Root, Serial: f.Serial, Commit: choice.Commit, Fenced: f.Here.Fenced, Without: f.Without}
	proposal.Change = &wire.Proposal_Settlement{Settlement: settlement}
	switch {
	case !f.Here.Voted && choice.Commit:
		return errors.New("it never finished on this ledger, so the tree can only be aborted")
	case !f.Here.Voted:
		return nil
	case choice.Commit:
		settlement.Proof, settlement.Certificate, settlement.Guess = f.Proof, f.Certificate, f.Proof == nil
		return f.checkCommit(choice)
	}
	if err := f.checkAbort(choice); err != nil {
		return err
	}
	settlement.Guess = true
	if earlier := f.holders(f.isEarlier); len(earlier) > 0 && !f.Here.Fenced {
		proposal.Change = &wire.Proposal_Fence{Fence: &wire.Fence{Root: f.Root, Serial: f.Serial}}
		return nil
	} else if len(earlier) > 0 {
		return fmt.Errorf("%w: %s must settle the tree first", ErrNotYet, list(earlier))
	}
	if unfenced := f.holders(func(ledger string) bool { return !f.Others[ledger].Fenced }); len(unfenced) > 0 {
		return fmt.Errorf("%w: the tree must first be fenced on %s", ErrNotYet, list(unfenced))
	}
	if unwitnessed := f.where(f.lacksWitness); len(unwitnessed) > 0 {
		return f.unwitnessed(unwitnessed[0])
	}
	if f.Here.Unread && !f.Here.Fenced {
		return f.unread([]string{f.Ledger})
	}
	return nil
}

// lacksWitness reports whether a restore could still take back a ledger's fence or guess unnoticed. A third ledger might be
// faulty, so it will do only where this one is sent no batches.
func (f *Findings) lacksWitness(ledger string, other *wire.FateResponse) bool {
	return (other.Fenced && other.Voted || other.Fate == wire.Fate_FATE_ABORTED && f.isCounted(ledger)) &&
		(slices.Contains(other.Awaited, f.Ledger) || !slices.ContainsFunc(other.Witnesses, f.isTrusted))
}

func (f *Findings) isTrusted(witness string) bool { return !slices.Contains(f.Here.Expelled, witness) }

// hiders returns the ledgers behind whose fences the root's commit may lie unread. That no longer matters once one has guessed,
// or has found a commit: a sound root sends them all the same.
func (f *Findings) hiders() []string {
	if len(f.aborted()) > 0 || f.RootCommitted {
		return nil
	}
	hiders := f.where(func(_ string, other *wire.FateResponse) bool { return other.Unread })
	if f.Here.Unread {
		hiders = append(hiders, f.Ledger)
	}
	return hiders
}

func (f *Findings) checkCommit(choice Choice) error {
	committed, aborted := f.committed(), f.aborted()
	earlier := f.holders(func(ledger string) bool { return f.isEarlier(ledger) && f.isCounted(ledger) })
	switch {
	case f.Proof != nil && !f.Here.Fenced && len(aborted) == 0:
		return nil
	case f.Proof == nil && f.Here.Provable && len(committed) > 0:
		return f.unproved(committed)
	case f.Proof == nil && f.Here.Provable:
		return errors.New("no ledger has the root's proof of a commit, and no receipt of one was given")
	case len(aborted) > 0 && !f.wasSplit():
		return fmt.Errorf("it has been settled as an abort on %s, so it cannot be committed", list(aborted))
	case len(f.Silence) > 0:
		return f.silent()
	case f.Here.Fenced && len(earlier) > 0:
		return fmt.Errorf("%w: %s must settle the tree first", ErrNotYet, list(earlier))
	case f.Proof != nil:
		return nil
	case len(committed) == 0 && !f.RootCommitted && (len(f.unsure()) == 0 || !choice.Checked):
		return errors.New("no ledger says that it has applied the tree, and no receipt of a commit was given")
	case !choice.Guess:
		return fmt.Errorf("%w: the tree is from before format 4, so nothing proves how much of it the root committed", ErrGuess)
	}
	return nil
}

func (f *Findings) checkAbort(choice Choice) error {
	committed, aborted := f.committed(), f.aborted()
	open := f.where(func(_ string, other *wire.FateResponse) bool {
		return !other.Closed && (other.Fate == wire.Fate_FATE_UNSPECIFIED || other.Fate == wire.Fate_FATE_IN_DOUBT)
	})
	switch {
	case len(committed) > 0 && f.Here.Provable && f.Proof == nil:
		return f.unproved(committed)
	case len(committed) > 0 && !f.wasSplit():
		return fmt.Errorf("it has been applied on %s, so it cannot be aborted", list(committed))
	case len(aborted) == 0 && (f.Proof != nil || f.RootCommitted && !f.Here.Provable):
		return errors.New("its root has committed it, so it cannot be aborted")
	case len(f.Silence) > 0:
		return f.silent()
	case len(f.unsure()) > 0 && !choice.Checked:
		return fmt.Errorf("%w (%s)", ErrUnrecorded, list(f.unsure()))
	case !choice.Guess && len(aborted) > 0:
		return fmt.Errorf("%w: %s has made the same one, and the root may have committed the tree", ErrGuess, list(aborted))
	case !choice.Guess:
		return fmt.Errorf("%w: the root may have committed the tree and told nobody, so it is safe only to wait", ErrGuess)
	case !f.Here.Lapsed:
		return errors.New("the tree's deadline has not passed, so its root may yet commit it")
	case len(open) > 0:
		return fmt.Errorf("%s could still take part in the tree: each must expel %s, and see its deadline pass", list(open), f.Root)
	case len(f.hiders()) > 0:
		return f.unread(f.hiders())
	}
	return nil
}

func (f *Findings) isEarlier(ledger string) bool { return ledger < f.Ledger }

// isCounted is false for a ledger that is known to have no part in the root's commit.
func (f *Findings) isCounted(ledger string) bool {
	return f.Proof == nil || slices.Contains(request.LedgersOfProof(f.Proof), ledger)
}

// holders returns the chosen ledgers on which the tree has voted, or may have, and has not ended.
func (f *Findings) holders(chosen func(ledger string) bool) []string {
	return f.where(func(ledger string, other *wire.FateResponse) bool {
		return other.Fate == wire.Fate_FATE_IN_DOUBT && (other.Voted || !other.Closed) && chosen(ledger)
	})
}

// committed leaves out a ledger which says that the root's commit did not count this one.
func (f *Findings) committed() []string {
	return f.where(func(_ string, other *wire.FateResponse) bool {
		counted := request.LedgersOfProof(other.CommitProof)
		return other.Fate == wire.Fate_FATE_COMMITTED && (counted == nil || slices.Contains(counted, f.Ledger))
	})
}

func (f *Findings) aborted() []string {
	return slices.DeleteFunc(f.With(wire.Fate_FATE_ABORTED), func(ledger string) bool { return !f.isCounted(ledger) })
}

// wasSplit reports whether the settlements of format 3 have put ledgers on both sides already. The holds here must still end.
func (f *Findings) wasSplit() bool {
	return !f.Here.Provable && len(f.committed()) > 0 && len(f.aborted()) > 0
}

// unsure returns the ledgers that have no record of the tree, but kept none at the time: it is from before format 3, or they
// had no room.
func (f *Findings) unsure() []string {
	return f.where(func(_ string, other *wire.FateResponse) bool {
		return other.Fate == wire.Fate_FATE_UNSPECIFIED && (f.Here.Unrecorded || f.Here.StartedMs <= other.ForgotMs)
	})
}

func (f *Findings) silent() error {
	return fmt.Errorf("a ledger that may have ended the tree does not answer, so wait for it or expel it too: %w",
		errors.Join(f.Silence...))
}

func (f *Findings) unproved(committed []string) error {
	return fmt.Errorf("%s claims to have applied the tree, but has no proof from the root, so one of them is faulty: "+
		"bring a receipt of the commit, or expel that ledger too", list(committed))
}

func (f *Findings) unread(ledgers []string) error {
	return fmt.Errorf("the root's commit may be among the batches that a fence has held up on %s: "+
		"first settle the fenced trees whose commits have come, and then allow up to a minute for the rest to be read", list(ledgers))
}

func (f *Findings) unwitnessed(ledger string) error {
	remedy := fmt.Sprintf("%s and a ledger that %s has not expelled must each have registered the other, and be in touch",
		ledger, f.Ledger)
	if awaited := f.Others[ledger].Awaited; slices.Contains(awaited, f.Ledger) {
		remedy = fmt.Sprintf("%s and %s must be in touch", ledger, f.Ledger)
	} else if i := slices.IndexFunc(awaited, f.isTrusted); i >= 0 {
		remedy = fmt.Sprintf("%s and %s must be in touch", ledger, awaited[i])
	}
	return fmt.Errorf("the step that %s has taken has no witness yet, so a restore from a backup could undo it: %s", ledger, remedy)
}

func list(ledgers []string) string { return strings.Join(ledgers, ", ") }

// IsGuess reports whether a proposal is a step towards a decision that a tree's root may not have made.
func (m *Motion) IsGuess() bool { return m.GetFence() != nil || m.GetSettlement().GetGuess() }

// recheckSettlement asks again just before a settlement is enacted, since a guess may have turned out wrong while approvals were
// gathered. Whatever evidence is not on a ledger was for the proposer and the approvers to judge.
func (m *Motion) recheckSettlement(ctx context.Context, c *client.Client) error {
	settlement := m.GetSettlement()
	if settlement == nil {
		return nil
	}
	inquiry := NewInquiry(ctx, c, m.Ledger, watch.Tree{Root: settlement.Root, Serial: settlement.Serial})
	inquiry.Without = settlement.Without
	f, err := inquiry.Investigate()
	if errors.Is(err, ErrNotInDoubt) {
		return nil // The ledger gives its own answer, which is the first one again if it has enacted this already.
	}
	if err == nil {
		err = f.Consider(settlement.Proof)
	}
	if err != nil {
		return err
	}
	f.RootCommitted = f.RootCommitted || settlement.Commit
	var next wire.Proposal
	err = f.Step(Choice{Commit: settlement.Commit, Guess: settlement.Guess, Checked: true}, &next)
	if err == nil && next.GetFence() != nil {
		err = errors.New("the tree must first be fenced here: propose again")
	}
	return err
}
