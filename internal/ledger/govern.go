package ledger

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// The ledger counts the proposals that it has answered, and each proposal carries the count at which it was made. One that has no
// expiry must be the very next. One that has may come later, unless a subject that it changes has been changed since. The ledger
// keeps the count at which each subject last changed, even for a member who has been removed. Comparing values would be simpler,
// but a forgotten proposal could then admit again a member who had been admitted by another and removed for cause.
//
// A removal or a dismissal changes its subject even if that is absent, so it voids an admission that has yet to be enacted.
//
// A change of format or a cut conflicts with everything: see era.go. A handover changes the set of validators without a proposal,
// so it is told by the epoch. Format 5 tells a cut by the epoch too.
//
// The answer to a proposal that is judged is stored and repeated. Every refusal but "too early" holds for good.

// govern enacts a decree, or says why not. One without a quorum of approvals gets no first answer, since anyone can strip them
// from a good one.
func (l *governance) govern(decree *request.Decree) {
	key := decreePrefix + strconv.FormatUint(decree.Number, 10)
	if decree.StaysOpen() {
		key = decreePrefix + hex.EncodeToString(decree.Digest[:])
	}
	if past := l.store.Get(key); past != nil {
		if answer := decodeStored(past, &wire.Answer{}); bytes.Equal(answer.Digest, decree.Digest[:]) {
			l.emitAnswer(answer)
			return
		}
	}
	if !decree.Approved(l.charter.Validators) {
		return
	}
	if isUpgrade(decree) && checkUpgrade(decree.Proposal, l.version, l.charter.Enacted) != nil {
		return
	}
	answer := &wire.Answer{Digest: decree.Digest[:]}
	switch {
	case decree.Number < l.charter.Enacted && !decree.StaysOpen():
		answer.Fault = l.fault(contract.Invalid, reason.ProposalUsed, decree.Number, l.charter.Enacted)
	case l.era().voids(decree.Proposal) && !l.isCutSince(decree.Proposal):
		answer.Fault = l.fault(contract.Invalid, reason.OtherEra)
	case decree.Number > l.charter.Enacted && !l.isCutSince(decree.Proposal):
		answer.Fault = l.fault(contract.Conflict, reason.ProposalEarly, decree.Number, l.charter.Enacted)
	default:
		answer.Fault = l.judgeProposal(decree.Proposal)
		l.store.Set(key, encode(answer))
		l.judged = maps.Clone(l.judged) // Views share it.
		l.judged[decree.Digest] = true
		l.noteOutcome()
	}
	l.emitAnswer(answer)
}

// judgeProposal counts a proposal, and enacts it if it can.
func (l *governance) judgeProposal(proposal *wire.Proposal) *wire.Fault {
	subjects := l.subjectsOf(proposal)
	fault := l.checkOpen(proposal, subjects)
	if fault == nil {
		fault = l.enact(proposal)
	}
	l.count(fault == nil)
	if fault == nil {
		l.noteChanged(subjects...)
	}
	return fault
}

func (l *governance) subjectsOf(proposal *wire.Proposal) (subjects []string) {
	for _, part := range proposal.Parts() {
		if cuts := new(wire.Succession); len(part.GetCut()) > 0 && untrusted.Unmarshal(part.GetCut(), cuts) == nil {
			for _, file := range cut.ByLedger(cuts) {
				subjects = append(subjects, request.LedgerSubject(cut.Of(file).GetLedger()))
			}
			continue
		}
		subjects = append(subjects, request.Subject(part))
		if l.has(rule.RevocationsCount) {
			subjects = append(subjects, l.nodeSubjects(part)...)
		}
	}
	return subjects
}

// revokesAbsent reports whether a removal or dismissal counts although nobody has the name.
func (l *shared) revokesAbsent(name string) bool {
	return l.has(rule.RevocationsCount) && request.ValidName(name)
}

func (l *governance) isCutSince(proposal *wire.Proposal) bool {
	return proposal.StaysOpen() && proposal.Epoch < l.charter.CutEpoch
}

// checkOpen refuses a proposal that has expired, or whose approvers may have reviewed it against another state.
func (l *governance) checkOpen(proposal *wire.Proposal, subjects []string) *wire.Fault {
	switch {
	case !proposal.StaysOpen():
		return nil
	case l.clock.TimeMs > proposal.ExpiresMs:
		return l.fault(contract.Invalid, reason.ProposalExpired, time.UnixMilli(proposal.ExpiresMs).UTC().Format(time.RFC3339))
	case proposal.ExpiresMs-l.clock.TimeMs > limits.ProposalLifetimeMs:
		return l.fault(contract.Invalid, reason.ProposalLasts, limits.ProposalLifetimeDays)
	case l.isCutSince(proposal):
		return l.fault(contract.Invalid, reason.CutSince)
	}
	for _, subject := range append(slices.Clip(subjects), request.FormatSubject) {
		changed, _ := binary.Uvarint(l.store.Get(subjectPrefix + subject))
		if changed > proposal.Number || subject == request.ValidatorsSubject && proposal.Epoch != l.charter.Validators.Epoch {
			return l.fault(contract.Invalid, reason.ChangedSince, subject)
		}
	}
	return nil
}

func (l *revocations) noteChanged(subjects ...string) {
	if !l.has(rule.OpenProposals) {
		return
	}
	for _, subject := range subjects {
		l.store.Set(subjectPrefix+subject, binary.AppendUvarint(nil, l.charter.Enacted))
	}
}

// voidProposalsOf follows a change that no proposal has made. That is counted as one, so that later proposals stand.
func (l *revocations) voidProposalsOf(subject string) {
	l.count(false)
	l.noteChanged(subject)
}

func (l *revocations) count(enacted bool) {
	if !enacted && l.awaitsFirstProposal() {
		l.charter.RefusedFirst++
	}
	l.charter.Enacted++
}

// loadJudged returns the digests of the proposals whose answers are stored.
func loadJudged(store Scanner) map[identity.Digest]bool {
	judged := map[identity.Digest]bool{}
	store.Scan(decreePrefix, "", func(_ string, stored []byte) bool {
		judged[identity.Digest(decodeStored(stored, &wire.Answer{}).Digest)] = true
		return true
	})
	return judged
}

// HasJudged reports whether the ledger has an answer to repeat for the proposal with a digest.
func (v *View) HasJudged(digest []byte) bool {
	return len(digest) == len(identity.Digest{}) && v.judged[identity.Digest(digest)]
}

// Answers reports whether a decree belongs in a block. It needs a quorum of the present validators. To be told again what became
// of it, a quorum of any earlier epoch's will do.
func (v *View) Answers(decree *request.Decree) bool {
	if decree.Approved(v.Validators) {
		return true
	}
	approvedAfter := func(handover *wire.Certificate) bool {
		header, _ := anchor.Decode(handover.Header) // The ledger has checked it.
		return decree.Approved(header.GetNext())
	}
	return rule.OpenProposals.In(v.Format) && v.judged[decree.Digest] &&
		(decree.Approved(v.founders) || slices.ContainsFunc(v.Handovers, approvedAfter))
}

// Awaits reports whether the next block would judge a decree for the first time.
func (v *View) Awaits(decree *request.Decree) bool {
	if v.era.voids(decree.Proposal) {
		return false
	}
	return decree.Number == v.Enacted || decree.StaysOpen() && decree.Number < v.Enacted && !v.judged[decree.Digest]
}
