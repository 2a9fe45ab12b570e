package client

import (
	"bytes"
	"crypto"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/btree"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client/internal/courier"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

const (
	backoffFirst = 20 * time.Millisecond
	backoffCap   = time.Second
)

// flightKey keeps each dry run, by its nonce, apart from the real call and from other dry runs of it. A rival has its
// intent in place of a nonce.
type flightKey struct{ submitter, id, nonce string }

// stage is where a flight is. A refusal takes it from deciding back to resting.
type stage uint8

const (
	resting  stage = iota // until retryAt, and until the ledger that it missed is back
	held                  // until its submitter's window has room
	signing               // on another goroutine
	stalled               // still signing, but no longer in its submitter's window
	deciding              // with the courier
	applying              // committed, and still with the courier
	ended
)

// flight is one id on its way, through all its attempts, for everyone who submitted it.
//
// A signed attempt may run at any time, whatever a validator says, so only a certified outcome ends one. That is why
// a refusal counts only if it is for the newest attempt, and why overload is met before signing. It is also why an
// outcome counts only if the ledger has seen this call's expiry.
//
// A refusal is the one outcome that a later one replaces. If the id may have been used before, by a program that has
// since restarted, a liar can show a true refusal although a later attempt committed. So before such a flight ends as
// refused, it sends its attempt once more with a nonce, which only a fresh repeat of the refusal can show.
//
// The ledger does not remember a dry run, so any outcome of one may be that of an earlier run. All its attempts therefore
// carry a nonce, and only an outcome that shows it counts.
type flight struct {
	ticket
	calls *calls
	lane  *callLane
	draft *Draft
	keys  []crypto.Signer // by signer; nil for one that signed the draft elsewhere
	paths [][]byte        // by signer, from the draft's digests to the batches that its signatures cover
	// given has the signatures that a draft came with, of which each attempt keeps each party's maker.
	given   []*wire.Signature
	intent  identity.Digest
	waiters []*waiter
	// successors are later submissions of the same call, which wait for this one until it commits or ends.
	successors []*flight
	// askedFor counts the successors that had joined when the flight last sent anything.
	askedFor int
	// rival is set if a different call was under way with the same id.
	rival bool

	stage   stage
	attempt uint32 // the newest that was signed, or that the ledger has refused
	signed  []byte // the newest that this flight has sent
	// current is set once no attempt can have been decided that the flight does not know of. Until then, nonce is what a
	// refusal must show, if anything.
	current bool
	nonce   []byte
	// dryNonce is only in a dry run.
	dryNonce []byte
	errand   *courier.Errand
	sentAt   time.Time
	outcome  *Outcome // the last refusal, or the commit
	retryAt  time.Time
	// missing is the ledger that the last attempt found unavailable.
	missing  string
	missedAt time.Time
}

func (f *flight) key() flightKey {
	if f.rival {
		return f.rivalKey()
	}
	return f.plainKey()
}

func (f *flight) plainKey() flightKey {
	return flightKey{f.draft.call.Signers[0], f.draft.call.Id, string(f.dryNonce)}
}

func (f *flight) rivalKey() flightKey {
	return flightKey{f.draft.call.Signers[0], f.draft.call.Id, string(f.intent[:])}
}

// patientAt reports whether any submission would still have an attempt begun at a time.
func (f *flight) patientAt(at time.Time) bool {
	return slices.ContainsFunc(f.waiters, func(w *waiter) bool { return !at.After(w.retryUntil) })
}

// Denied implements courier.Owner. A call is well formed before it is signed, so a denial rests on the members or on the
// time. Both change, and a liar can keep the attempt until they have.
func (f *flight) Denied(decline *wire.Decline, _ bool) {
	if decline.Code == request.Unauthorized && decline.OutOfScope && f.stage != applying {
		// Another key may have run the id, so this is no verdict on that.
		f.end(nil, newError(ErrInvalid, decline.Code, f.calls.route.ledger, fmt.Errorf("%.1024s", decline.Reason)))
		return
	}
	cause := fmt.Errorf("%.1024s; keep the id, since the call can still run if that changes before it expires", decline.Reason)
	if f.stage == applying {
		cause = fmt.Errorf("the call has committed, but the validators will say no more about it: %.1024s", decline.Reason)
	}
	f.end(nil, unknown(decline.Code, f.calls.route.ledger, cause))
}

func (f *flight) decided(now time.Time, outcome *Outcome) {
	if string(outcome.Intent) != string(f.intent[:]) || outcome.ExpiresMs < f.draft.call.ExpiresMs ||
		request.MissesCut(outcome.Outcome, f.draft.call.Cut) {
		return
	}
	if f.stage == applying && f.finishedBy(outcome) {
		f.calls.route.courier.Progress(now, f.errand, 0)
		f.finish(outcome.DroppedBy, outcome.Standing)
	} else if f.stage == applying && f.forgottenBy(outcome) {
		f.end(nil, unknown(CodeTooOld, f.calls.route.ledger, errForgotten))
	}
	stale := outcome.Attempt < f.attempt || f.nonce != nil && !bytes.Equal(outcome.Nonce, f.nonce)
	if f.stage != deciding || outcome.Status == wire.Status_STATUS_REFUSED && stale {
		return
	}
	ran := time.Duration(outcome.DecidedMs-outcome.StartedMs) * time.Millisecond
	f.calls.route.courier.Progress(now, f.errand, ran)
	f.lane.answered(now)
	failure := outcome.failure()
	f.calls.outages.report(now, ran, f, failure)
	confirmed := f.nonce != nil && outcome.Status == wire.Status_STATUS_REFUSED && outcome.Attempt == f.attempt
	f.current, f.nonce = f.current || f.nonce != nil, nil
	if confirmed {
		f.giveUp(now, nil)
		return
	}
	f.outcome = outcome
	switch {
	case failure == nil:
		f.calls.route.courier.Ran(ran)
		f.save()
	case outcome.Status == wire.Status_STATUS_REFUSED:
		f.retry(now, failure)
	case request.AwaitsPorts(outcome.Outcome) && f.keys[0] != nil && f.patientAt(now.Add(backoffCap)):
		f.attempt, f.retryAt, f.current = max(f.attempt, outcome.Attempt), now.Add(backoffCap), false
		f.enter(resting)
	default:
		f.end(outcome, failure)
	}
}

func (f *flight) save() {
	f.enter(applying)
	for _, next := range f.successors {
		f.waiters = append(f.waiters, next.waiters[0])
	}
	f.successors, f.calls.applying[f.plainKey()] = nil, f
	for _, waiter := range f.waiters {
		waiter.saved(f.outcome, nil)
	}
	if f.finishedBy(f.outcome) || f.outcome.Status == wire.Status_STATUS_REHEARSED {
		f.finish(f.outcome.DroppedBy, f.outcome.Standing)
	}
}

// finishedBy reports whether an outcome shows that there is nothing more to wait for after the commit. From format 6, a ledger
// forgets an id only once every participant has applied its commit.
func (f *flight) finishedBy(outcome *Outcome) bool {
	keepsSplits := rule.SplitsKeepStubs.In(f.outcome.Statement.Header().Format())
	return outcome.Applied || keepsSplits && f.forgottenBy(outcome) || len(outcome.DroppedBy) > 0
}

func (f *flight) forgottenBy(outcome *Outcome) bool {
	return outcome.Status == wire.Status_STATUS_TOO_OLD && outcome.Statement.Header().Height > f.outcome.Statement.Header().Height
}

var errForgotten = errors.New("the call has committed, but its root no longer knows whether every ledger has applied it")

func (f *flight) finish(droppedBy []string, unheard *wire.Outcome) {
	if len(droppedBy) > 0 {
		split := *f.outcome
		split.Outcome = proto.CloneOf(split.Outcome)
		split.DroppedBy, split.Standing, f.outcome = droppedBy, unheard, &split
	}
	f.end(f.outcome, f.outcome.failure())
}

func (f *flight) retry(now time.Time, refusal *Error) {
	// The refusal of an earlier submission of this id: the present one has not had an attempt yet.
	inherited := f.outcome.Repeated && (f.outcome.Attempt > f.attempt || !f.errand.Resent())
	f.attempt = f.outcome.Attempt
	if refusal.Code == contract.Overloaded && refusal.Port == "" && !inherited { // A full port must not slow the other calls.
		f.lane.refused(now)
	}
	pause := min(backoffFirst<<min(f.attempt-1, 8), backoffCap)
	f.retryAt = now.Add(max(refusal.RetryAfter, pause/2) + rand.N(pause/2))
	switch {
	case f.keys[0] == nil, request.ForOtherCut(f.outcome.Outcome), !inherited && !f.patientAt(f.retryAt):
		f.giveUp(now, nil)
	case inherited:
		f.enter(resting)
		f.calls.admit(now, f)
	default:
		f.enter(resting)
	}
}

// giveUp ends a flight that has no attempt under way, once its last refusal is known to stand.
func (f *flight) giveUp(now time.Time, unsent *Error) {
	switch {
	case f.outcome == nil && f.current:
		f.end(nil, unsent)
	case f.outcome == nil:
		unsent.Reason += "; keep the id, since this says nothing of any time that it was sent before"
		f.end(nil, unsent)
	case f.current:
		f.end(f.outcome, f.outcome.failure())
	default:
		f.nonce = newNonce()
		f.enter(resting)
		f.send(now, request.WithNonce(f.signed, f.nonce))
	}
}

// abandon ends a flight that can go no further. It is refused only if no attempt can have committed.
func (f *flight) abandon(code string, cause error) {
	if f.mayHaveCommitted() {
		f.end(nil, unknown(CodePending, f.calls.route.ledger, f.calls.route.explain(cause)))
	} else {
		f.end(nil, refused(code, "", cause))
	}
}

func (f *flight) mayHaveCommitted() bool {
	return f.stage == deciding || f.stage == applying || f.outcome != nil && !f.current
}

func newNonce() []byte {
	nonce := make([]byte, limits.CallNonceBytes)
	cryptorand.Read(nonce)
	return nonce
}

func (f *flight) send(now time.Time, signed []byte) {
	f.enter(deciding)
	f.askedFor, f.sentAt = len(f.successors), now
	f.errand = f.calls.route.courier.Send(now, &wire.Item{Signed: &wire.Item_Call{Call: signed}}, f)
}

// backlog returns the queue in which the flight waits at its present stage, or nil.
func (f *flight) backlog() *btree.BTreeG[*flight] {
	switch f.stage {
	case resting:
		return f.calls.resting
	case held:
		return f.lane.held
	default:
		return nil
	}
}

// enter keeps the lane's count, the backlogs and the courier in step with the stage. Nothing else changes them, so a flight
// that has ended is in no queue from which it could be sent.
func (f *flight) enter(next stage) {
	f.lane.unpark(f)
	if f.stage == signing || f.stage == deciding {
		f.lane.open--
	}
	if next == signing || next == deciding {
		f.lane.open++
	}
	if f.errand != nil && next != deciding && next != applying {
		f.calls.route.courier.End(f.errand)
		f.errand = nil
	}
	if left := f.backlog(); left != nil {
		left.Delete(f)
	}
	if next != stalled {
		delete(f.calls.slow, f)
	}
	f.stage = next
	if joined := f.backlog(); joined != nil {
		joined.ReplaceOrInsert(f)
	}
}

func (f *flight) end(outcome *Outcome, failure *Error) {
	var err error
	if failure != nil {
		failure.Attempts, err = max(failure.Attempts, int(f.attempt)), failure.about(f.draft.call)
	}
	saved := f.stage == applying
	f.enter(ended)
	delete(f.calls.flights, f.key())
	if saved {
		delete(f.calls.applying, f.plainKey())
	}
	for _, waiter := range f.waiters {
		if saved {
			waiter.applied(f.outcome, err)
		} else {
			waiter.saved(outcome, err)
		}
	}
	f.calls.succeed(f, outcome, err)
}
