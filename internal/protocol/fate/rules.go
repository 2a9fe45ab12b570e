// Package fate has the rules by which a tree may be settled, and the statements that they rest on. Its root has been expelled,
// or has had a cut since the tree voted. A ledger applies the rules to a settlement's evidence, and the command line applies the
// same ones to choose the next step.
//
// Healthy ledgers whose votes the root counted must end a tree on one side. Take two that hold for it, X and Z, with X first by
// name.
//
//   - X guesses an abort only once Z is fenced, and Z only once X has ended without committing.
//   - A fenced Z commits only once X has ended without aborting. X can commit, and an unfenced Z can, whenever the root's commit
//     is shown, because neither can then have said what the other's guess needs.
//
// Each of those facts is permanent, apart from "not fenced", which a ledger needs to know only of itself. So a statement may be
// of any age, and nothing is gained by choosing among old ones. A fence or a guess counts only once it has a witness, since a
// restore could undo it until then.
//
// It would take fewer rounds to let the fenced ledgers all follow the first at once. But a faulty first ledger could then tell
// them different things.
package fate

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Choice is what operators want done with a tree.
type Choice struct {
	Commit bool
	// Guess is their consent to a decision that the root may not have made.
	Guess bool
	// Checked says that the ledgers which kept no record have looked in their books.
	Checked bool
}

// RefusalError is why a tree may not be settled in some way.
type RefusalError struct {
	Cause   reason.Cause
	Details []string
}

func refuse(cause reason.Cause, details ...string) *RefusalError {
	return &RefusalError{cause, details}
}

func (r *RefusalError) Error() string {
	return reason.Text(&wire.Fault{Cause: string(r.Cause), Details: r.Details})
}

// Facts are what is known of a tree that is in doubt on one ledger.
type Facts struct {
	Ledger, Root string
	// Here is that ledger's own word.
	Here *wire.FateResponse
	// Others has the word of other ledgers, but never of the root or of one that is expelled here.
	Others map[string]*wire.FateResponse
	// Kept names the ledgers of whose word this one will keep a certificate.
	Kept []string
	// Also names ledgers that must be heard though no ledger names them, and Without those that need not be.
	Also, Without []string
	// RootCommitted is set if the root or its receipt says that it has committed the tree, or a ledger that holds up the commit.
	RootCommitted bool
	// Proof is the root's proof of a commit, if it came with a word or a receipt of that commit, and counts a vote of this ledger's.
	Proof []byte
	// Certified is set if the root has certified that proof. Any other is only a participant's word.
	Certified bool
}

// ProvesCommit reports whether a commit would be no guess.
func (f *Facts) ProvesCommit() bool {
	return f.Proof != nil && (f.Certified || !f.Here.DemandsCertificate)
}

// ShowsCommit reports whether a ledger says that it has the root's commit.
func ShowsCommit(word *wire.FateResponse) bool {
	return word.GetFate() == wire.Fate_FATE_COMMITTED || word.GetCommitHeld()
}

// Hear adds a ledger's word. It returns the proof that came with a commit, which only the settling ledger can judge.
func (f *Facts) Hear(ledger string, word *wire.FateResponse) (proof []byte) {
	switch {
	case ledger == f.Ledger:
		f.Here = word
	case ledger == f.Root:
		f.RootCommitted = f.RootCommitted || ShowsCommit(word)
	case f.Others == nil:
		f.Others = map[string]*wire.FateResponse{ledger: word}
	default:
		f.Others[ledger] = word
	}
	f.RootCommitted = f.RootCommitted || word.CommitHeld
	if !ShowsCommit(word) {
		return nil
	}
	return word.CommitProof
}

// Unheard returns the ledgers that may have taken part, and whose word is missing, in order.
func (f *Facts) Unheard() []string {
	named := slices.Concat(f.Also, f.Here.Peers, f.Here.Latecomers)
	for _, other := range f.Others {
		named = append(named, other.Latecomers...)
		if !f.Here.Provable { // Such a tree does not name its root's latecomers.
			named = append(named, other.Peers...)
		}
	}
	passed := slices.Concat(f.Here.Expelled, f.Without, []string{f.Ledger, f.Root})
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(named))), func(ledger string) bool {
		return f.Others[ledger] != nil || slices.Contains(passed, ledger)
	})
}

// Judge returns why the tree may not be settled as chosen, or nil if it may.
func (f *Facts) Judge(choice Choice) *RefusalError {
	switch {
	case !f.Here.Voted && choice.Commit:
		return refuse(reason.NeverVoted)
	case !f.Here.Voted:
		return nil
	case choice.Commit:
		claimed := *f
		// A claim allows a guess of either kind, since its maker may be gone or faulty. But it may count other votes than those of
		// a commit that some ledger has stated.
		if f.Proof == nil && len(f.committed()) == 0 {
			claimed.Proof = f.Here.Claim
		}
		return cmp.Or(claimed.judgeCommit(choice), claimed.judgeHearsay(choice))
	}
	if refusal := f.judgeGuess(choice); refusal != nil || f.HasLostVote() {
		return refusal
	}
	return f.judgeTurnToGuess()
}

// HasLostVote reports whether another ledger has committed the tree with a vote that this one's own cut may have lost. This one
// can then only give up its part. That says nothing of how the tree has ended, so it binds no other holder, and takes no turn.
func (f *Facts) HasLostVote() bool {
	return f.Here.BeforeCut && f.Here.Provable && f.Here.Unrecorded && f.Proof == nil && len(f.committed()) > 0
}

func (f *Facts) judgeCommit(choice Choice) *RefusalError {
	committed, aborted := f.committed(), f.aborted()
	switch {
	case f.Proof == nil && f.Here.Provable && len(committed) > 0:
		return refuse(reason.ClaimUnproved, list(committed))
	case f.Proof == nil && f.Here.Provable:
		return refuse(reason.CommitUnshown)
	case len(aborted) > 0 && !f.wasSplit():
		return refuse(reason.AbortedElsewhere, list(aborted))
	case f.Proof != nil && !f.Here.Fenced:
		return nil
	case len(f.Unheard()) > 0:
		return refuse(reason.Unheard, list(f.Unheard()))
	case f.Here.Fenced && len(f.holders(f.goesFirst)) > 0:
		return refuse(reason.NotItsTurn, list(f.holders(f.goesFirst)))
	case f.Here.Fenced && len(f.open(f.goesFirst)) > 0:
		return refuse(reason.StillOpen, list(f.open(f.goesFirst)), f.Root)
	case f.Proof != nil:
		return nil
	case len(committed) == 0 && !f.RootCommitted && (len(f.unsure()) == 0 || !choice.Checked):
		return refuse(reason.CommitUnshown)
	case !choice.Guess:
		return refuse(reason.NoConsent)
	}
	return nil
}

// judgeHearsay demands consent to a commit on a participant's word, since a faulty one could have the proof from a single liar.
func (f *Facts) judgeHearsay(choice Choice) *RefusalError {
	if f.ProvesCommit() || choice.Guess {
		return nil
	}
	claimants := f.where(func(_ string, other *wire.FateResponse) bool { return ShowsCommit(other) })
	return refuse(reason.CommitUncertified, cmp.Or(list(claimants), "the ledger that claims it"))
}

// judgeGuess has the conditions of an abort that do not depend on whose turn it is.
func (f *Facts) judgeGuess(choice Choice) *RefusalError {
	committed, aborted, open := f.committed(), f.aborted(), f.open(anyLedger)
	if f.HasLostVote() {
		committed = nil
	}
	switch {
	case len(committed) > 0 && f.Here.Provable && f.Proof == nil:
		return refuse(reason.ClaimUnproved, list(committed))
	case len(committed) > 0 && !f.wasSplit():
		return refuse(reason.AppliedElsewhere, list(committed))
	case len(aborted) == 0 && (f.Proof != nil || f.RootCommitted && !f.Here.Provable):
		return refuse(reason.RootCommitted)
	case len(f.Unheard()) > 0:
		return refuse(reason.Unheard, list(f.Unheard()))
	case len(f.unsure()) > 0 && !choice.Checked:
		return refuse(reason.Unrecorded, list(f.unsure()))
	case !choice.Guess:
		return refuse(reason.NoConsent)
	case !f.Here.Lapsed:
		return refuse(reason.RootMayAct)
	case len(open) > 0:
		return refuse(reason.StillOpen, list(open), f.Root)
	case len(f.hiders()) > 0:
		return refuse(reason.BehindFence, list(f.hiders()))
	}
	return nil
}

func (f *Facts) judgeTurnToGuess() *RefusalError {
	earlier := f.holders(f.isEarlier)
	unfenced := f.holders(func(ledger string) bool { return !f.Others[ledger].Fenced })
	switch unwitnessed := f.where(f.lacksWitness); {
	case len(earlier) > 0:
		return refuse(reason.NotItsTurn, list(earlier))
	case len(unfenced) > 0:
		return refuse(reason.FenceFirst, list(unfenced))
	case len(unwitnessed) > 0:
		return f.unwitnessed(unwitnessed[0])
	case f.Here.Unread && !f.Here.Fenced:
		return refuse(reason.BehindFence, f.Ledger)
	}
	return nil
}

// lacksWitness reports whether a restore could still take back a ledger's fence or guess unnoticed. A third ledger might be
// faulty, so it will do only where this one is sent no batches.
func (f *Facts) lacksWitness(ledger string, other *wire.FateResponse) bool {
	isStep := other.Fenced && other.Voted || other.Fate == wire.Fate_FATE_ABORTED && f.isCounted(ledger)
	if slices.Contains(other.Awaited, f.Ledger) {
		return isStep && !slices.Contains(f.Kept, ledger)
	}
	return isStep && !slices.ContainsFunc(other.Witnesses, f.isTrusted)
}

func (f *Facts) unwitnessed(ledger string) *RefusalError {
	awaited := f.Others[ledger].Awaited
	if slices.Contains(awaited, f.Ledger) {
		return refuse(reason.Unwitnessed, ledger, f.Ledger)
	}
	if i := slices.IndexFunc(awaited, f.isTrusted); i >= 0 {
		return refuse(reason.Unwitnessed, ledger, awaited[i])
	}
	return refuse(reason.NoWitness, ledger, f.Ledger)
}

func (f *Facts) isTrusted(witness string) bool { return !slices.Contains(f.Here.Expelled, witness) }

// hiders returns the ledgers behind whose fences the root's commit may lie unread. That no longer matters once one has guessed,
// or has found a commit: a sound root sends them all the same.
func (f *Facts) hiders() []string {
	if len(f.aborted()) > 0 || f.RootCommitted {
		return nil
	}
	hiders := f.where(func(_ string, other *wire.FateResponse) bool { return other.Unread })
	if f.Here.Unread {
		hiders = append(hiders, f.Ledger)
	}
	return hiders
}

func anyLedger(string) bool { return true }

func (f *Facts) isEarlier(ledger string) bool { return ledger < f.Ledger }

// isCounted is false for a ledger that is known to have no part in the root's commit.
func (f *Facts) isCounted(ledger string) bool {
	return f.Proof == nil || slices.Contains(request.LedgersOfProof(f.Proof), ledger)
}

// goesFirst reports whether a commit here must follow what a ledger does.
func (f *Facts) goesFirst(ledger string) bool { return f.isEarlier(ledger) && f.isCounted(ledger) }

// holders returns the chosen ledgers on which the tree has voted, or may have, and has not ended.
func (f *Facts) holders(chosen func(ledger string) bool) []string {
	return f.where(func(ledger string, other *wire.FateResponse) bool {
		return other.Fate == wire.Fate_FATE_IN_DOUBT && (other.Voted || !f.isClosed(other)) && chosen(ledger)
	})
}

// open returns the chosen ledgers on which the tree has not ended, and could still vote.
func (f *Facts) open(chosen func(ledger string) bool) []string {
	return f.where(func(ledger string, other *wire.FateResponse) bool {
		ended := other.Fate == wire.Fate_FATE_COMMITTED || other.Fate == wire.Fate_FATE_ABORTED
		return !ended && !f.isClosed(other) && chosen(ledger)
	})
}

// isClosed reports whether no later vote of another ledger's can count for the tree.
func (f *Facts) isClosed(other *wire.FateResponse) bool {
	return other.Closed || f.Here.BeforeCut && other.RootCuts >= f.Here.RootCuts
}

// committed leaves out a ledger which says that the root's commit did not count this one.
func (f *Facts) committed() []string {
	return f.where(func(_ string, other *wire.FateResponse) bool {
		counted := request.LedgersOfProof(other.CommitProof)
		return other.Fate == wire.Fate_FATE_COMMITTED && (counted == nil || slices.Contains(counted, f.Ledger))
	})
}

func (f *Facts) aborted() []string {
	return slices.DeleteFunc(f.With(wire.Fate_FATE_ABORTED), func(ledger string) bool { return !f.isCounted(ledger) })
}

// wasSplit reports whether the settlements of format 3 have put ledgers on both sides already. The holds here must still end.
func (f *Facts) wasSplit() bool {
	return !f.Here.Provable && len(f.committed()) > 0 && len(f.aborted()) > 0
}

// unsure returns the ledgers that have no record of the tree, but kept none at the time: it is from before format 3, or they
// had no room.
func (f *Facts) unsure() []string {
	return f.where(func(_ string, other *wire.FateResponse) bool {
		return other.Fate == wire.Fate_FATE_UNSPECIFIED && (f.Here.Unrecorded || f.Here.StartedMs <= other.ForgotMs)
	})
}

// With returns the other ledgers on which the tree has a fate, in order.
func (f *Facts) With(fate wire.Fate) []string {
	return f.where(func(_ string, other *wire.FateResponse) bool { return other.Fate == fate })
}

func (f *Facts) where(chosen func(ledger string, other *wire.FateResponse) bool) []string {
	ledgers := slices.Sorted(maps.Keys(f.Others))
	return slices.DeleteFunc(ledgers, func(ledger string) bool { return !chosen(ledger, f.Others[ledger]) })
}

func list(ledgers []string) string { return strings.Join(ledgers, ", ") }
