package ledger

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A root ledger keeps the drafts that are sent through it, by their digests, and lists each in the inbox of all its signers.
// Running a call never looks at the inbox, so an ordinary deal pays nothing for it. Instead, whoever reads an inbox looks up what
// has become of each draft. A draft is dropped when a reader finds it expired, or has ended when its sender needs the room.
//
// A leader may order a query again for as long as that is valid. Signatures are only ever added, or replaced by those of a
// weightier key, and a draft that has ended is never stored again, so doing that changes nothing. But a send that was turned down
// might pass later, so its fault is noted, as a dry run is, until its query expires.

const (
	// draftPrefix is followed by a digest, and inboxPrefix by member/sender/digest.
	draftPrefix = "#f/"
	inboxPrefix = "#g/"
	// signatureSteps is what checking one signature costs.
	signatureSteps = 2000
)

// sharedDraft is a draft with its call decoded.
type sharedDraft struct {
	*wire.SharedDraft
	call   *request.Call
	digest string
}

func (l *inbox) openDraft(shared *wire.SharedDraft) sharedDraft {
	l.meter.spent += operationSteps + len(shared.Call)/bytesPerStep
	call, digest := decodeStored(shared.Call, &wire.Call{}), request.CallDigest(shared.Call)
	return sharedDraft{shared, &request.Call{Call: call, Intent: request.Intent(call)}, hex.EncodeToString(digest[:])}
}

func (d sharedDraft) place(member string) string {
	return inboxPrefix + member + "/" + d.Sender + "/" + d.digest
}

// draftAt returns the draft that has a place in an inbox.
func (l *inbox) draftAt(place string) sharedDraft {
	digest := place[strings.LastIndexByte(place, '/')+1:]
	return l.openDraft(decodeStored(l.store.Get(draftPrefix+digest), &wire.SharedDraft{}))
}

// useInbox answers a query that request.CheckInbox has passed.
func (l *inbox) useInbox(who asker, query *request.Query) (answer *wire.Answer) {
	switch inbox := query.Inbox; {
	case inbox.GetSend() != nil && l.has(rule.RefusedSendsNoted):
		answer = l.sendUnlessTurnedDown(who, query)
	case inbox.GetList() != nil:
		answer = l.listDrafts(who, inbox.GetList())
	default:
		answer = l.useDraft(who, inbox)
	}
	answer.Digest = query.AnswerName(who.Delegate() != nil)
	return answer
}

func (l *inbox) sendUnlessTurnedDown(who asker, query *request.Query) *wire.Answer {
	if lateMs := l.clock.TimeMs - query.ExpiresMs; lateMs > 0 { // It has waited for its turn, and its note may be gone.
		return &wire.Answer{Fault: l.fault(contract.Expired, reason.QueryExpired, lateMs)}
	}
	l.meter.spent += operationSteps
	key := dryRunsExpiring(query.ExpiresMs) + hex.EncodeToString(query.AnswerName(who.Delegate() != nil))
	if noted := l.store.Get(key); noted != nil {
		return &wire.Answer{Fault: decodeStored(noted, &wire.Fault{})}
	}
	answer := l.useDraft(who, query.Inbox)
	switch {
	case answer.Fault == nil:
	case l.meter.disksFull:
		answer.Fault = l.overloaded(reason.DisksFull, l.name)
	default:
		l.noteUntil(query.ExpiresMs, key, encode(answer.Fault))
	}
	return answer
}

func (l *inbox) useDraft(who asker, asked *wire.InboxQuery) *wire.Answer {
	shared, looks := asked.GetSend(), asked.GetLookUp() != nil
	if looks {
		shared = &wire.SharedDraft{Call: asked.GetLookUp()}
	} else if shared == nil {
		shared = &wire.SharedDraft{Call: asked.GetWithdraw()}
	}
	d := l.openDraft(shared)
	switch {
	case looks && who.SeesCall(d.call.Method):
		return &wire.Answer{Outcomes: []*wire.Outcome{l.wholeOutcome(l.standing(d.call))}}
	case !who.Calls(d.call.Method):
		return &wire.Answer{Fault: l.outOfScope(who, d.call.Method)}
	case asked.GetSend() != nil:
		return l.sendDraft(who.member, d)
	}
	return l.withdraw(who.String(), d)
}

func (l *inbox) sendDraft(member string, sent sharedDraft) *wire.Answer {
	if fault := l.checkDraft(sent.call); fault != nil {
		return &wire.Answer{Fault: fault}
	}
	kept, stored := sent, l.store.Get(draftPrefix+sent.digest)
	if stored != nil {
		kept.SharedDraft = decodeStored(stored, &wire.SharedDraft{})
	} else {
		kept.SharedDraft = &wire.SharedDraft{Call: sent.Call, Sender: member, SentMs: l.clock.TimeMs}
		for range sent.Signatures {
			kept.Signatures, kept.Rehearsal = append(kept.Signatures, &wire.Signature{}), append(kept.Rehearsal, &wire.Signature{})
		}
	}
	fault := l.addSignatures(sent.call, sent.Call, kept.Signatures, sent.Signatures)
	if fault == nil {
		fault = l.addSignatures(sent.call, request.Rehearsal(sent.Call), kept.Rehearsal, sent.Rehearsal)
	}
	outcome := l.summary(sent.call)
	if fault == nil && !request.Over(outcome) {
		fault = l.outdatedBy(kept, outcome)
		if fault == nil {
			fault = l.keepDraft(kept, stored)
		}
	}
	if fault != nil {
		return &wire.Answer{Fault: fault}
	}
	page := &wire.InboxPage{Drafts: []*wire.SharedDraft{l.shown(kept, outcome)}}
	return &wire.Answer{Inbox: page, Outcomes: []*wire.Outcome{outcome}}
}

// outdatedBy returns why a draft that has yet to run would be turned away for its id, its cut or its contract's version. Saying
// so does not end it, so an unused id stays free for a new draft. A draft may be sent ahead of the version that it binds.
func (l *inbox) outdatedBy(d sharedDraft, stands *wire.Outcome) *wire.Fault {
	call := d.call
	// Anyone can make up a draft, so only one that its submitter has signed or rehearsed says anything of the submitter's ids.
	consented := len(d.Signatures[0].GetSignature()) > 0 || len(d.Rehearsal[0].GetSignature()) > 0
	if l.has(rule.OutdatedDraftsShown) && consented && stands.Status == wire.Status_STATUS_UNKNOWN &&
		l.lookUpOrBarred(call.Signers[0], call.Id) != nil {
		return l.idReused(call)
	}
	name, _ := partsOf(call.Method)
	waits := stands.Status == wire.Status_STATUS_UNKNOWN || stands.Status == wire.Status_STATUS_REFUSED
	if waits && l.namesOtherCut(call) {
		return l.otherCut(contract.Invalid, call)
	}
	bound := programKey{name: name, version: call.ContractVersion}
	ahead := bound.version != 0 && !slices.ContainsFunc(l.charter.Known, bound.is) ||
		slices.ContainsFunc(l.charter.Activations, func(due *wire.Activation) bool { return bound.is(due.Contract) })
	if !l.has(rule.OutdatedDraftsShown) || !waits || ahead {
		return nil
	}
	return l.checkTerms(call)
}

func (l *inbox) checkDraft(call *request.Call) *wire.Fault {
	for _, signer := range call.Signers {
		if l.members[signer] == nil {
			return l.fault(contract.Unauthorized, reason.NotAMember, signer)
		}
	}
	switch {
	case call.ExpiresMs < l.clock.TimeMs:
		return l.fault(contract.Expired, reason.CallExpired, l.clock.TimeMs-call.ExpiresMs)
	case call.ExpiresMs > l.clock.TimeMs+limits.LifetimeMs:
		return l.fault(contract.Deadline, reason.ExpiresTooLate, limits.LifetimeMs/3600_000)
	case l.meter.disksFull:
		return l.overloaded(reason.DisksFull, l.name)
	}
	return nil
}

// keepDraft stores a draft in place of what was stored for it. A new one counts against its sender's quota.
func (l *inbox) keepDraft(d sharedDraft, stored []byte) *wire.Fault {
	if stored == nil {
		sender := l.enrolParty(strings.Clone(d.Sender))
		fits := func() bool {
			return sender.Drafts < limits.SentDrafts && sender.DraftBytes+uint64(len(d.Call)) <= limits.SentDraftBytes
		}
		if !fits() {
			l.dropEnded(d.Sender)
		}
		if !fits() {
			return l.fault(request.OverQuota, reason.TooManyDrafts, d.Sender, limits.SentDrafts, limits.SentDraftBytes)
		}
		sender.Drafts, sender.DraftBytes = sender.Drafts+1, sender.DraftBytes+uint64(len(d.Call))
		for _, signer := range d.call.Signers {
			l.meter.spent += operationSteps
			l.store.Set(d.place(signer), []byte{1})
		}
	}
	if encoded := encode(d.SharedDraft); !bytes.Equal(encoded, stored) {
		l.meter.spent += len(encoded) / bytesPerStep
		l.store.Set(draftPrefix+d.digest, encoded)
	}
	return nil
}

func (l *inbox) dropEnded(sender string) {
	for _, place := range l.places(inboxPrefix+sender+"/"+sender+"/", "", limits.SentDrafts) {
		d := l.draftAt(place)
		if d.call.ExpiresMs < l.clock.TimeMs || l.namesOtherCut(d.call) || request.Over(l.standing(d.call).outcome) {
			l.dropDraft(d)
		}
	}
}

func (l *inbox) dropDraft(d sharedDraft) {
	sender := l.party(d.Sender)
	sender.Drafts, sender.DraftBytes = sender.Drafts-1, sender.DraftBytes-uint64(len(d.Call))
	l.store.Delete(draftPrefix + d.digest)
	for _, signer := range d.call.Signers {
		l.meter.spent += operationSteps
		l.store.Delete(d.place(signer))
	}
}

func (l *inbox) places(prefix, after string, most int) (places []string) {
	l.store.Scan(prefix, after, func(place string, _ []byte) bool {
		places = append(places, strings.Clone(place))
		return len(places) < most
	})
	l.meter.spent += operationSteps + replaySteps*len(places)
	return places
}

func (l *inbox) listDrafts(who asker, asked *wire.InboxListing) *wire.Answer {
	prefix, answer, room := inboxPrefix+who.member+"/", &wire.Answer{Inbox: &wire.InboxPage{}}, limits.InboxPageBytes
	for n, place := range l.places(prefix, prefix+asked.Cursor, limits.InboxPageDrafts) {
		d := l.draftAt(place)
		outcome := l.summary(d.call)
		if d.call.ExpiresMs < l.clock.TimeMs {
			l.dropDraft(d)
		} else if (asked.Ended || !request.Over(outcome)) && who.SeesCall(d.call.Method) {
			if fault := l.outdatedBy(d, outcome); fault != nil { // Earlier clients would refuse a leaf with a new field.
				outcome = unstarted(d.call, wire.Status_STATUS_UNKNOWN)
				outcome.Fault = fault
			}
			answer.Inbox.Drafts, answer.Outcomes = append(answer.Inbox.Drafts, l.shown(d, outcome)), append(answer.Outcomes, outcome)
		}
		room -= d.SizeVT() + outcome.SizeVT()
		if room < 0 || n+1 == limits.InboxPageDrafts {
			answer.Inbox.Cursor = place[len(prefix):]
			break
		}
	}
	return answer
}

// summary is a call's standing outcome, in brief if that is large.
func (l *inbox) summary(call *request.Call) *wire.Outcome {
	used := l.standing(call)
	if used.bulky() || used.outcome.SizeVT() > smallOutcome {
		return brief(used.outcome)
	}
	return used.outcome
}
