package client

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"harbourline.example/calltree/client/internal/courier"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const (
	// questionsTogether keeps a query within its limits, and its answer too, however large the values are.
	questionsTogether = limits.AnswerBytes/(limits.ValueBytes+limits.ReasonBytes) - 1
	// queryLifetime is generous, since it has to cover the difference between the client's clock and the ledger's.
	queryLifetime = 10 * time.Minute
	nonceBytes    = 16
)

var (
	errNoAnswer = errors.New("the ledger has not answered")
	errMisfit   = errors.New("the ledger's answer does not fit the query")
)

// question is one key, a query that travels alone, or else a decree.
type question struct {
	ticket
	// lane is nil for a decree.
	lane   *queryLane
	key    string
	alone  *wire.Query
	signer Signer
	public string
	wait   patience
	// retryAt is when it is asked again, after the ledger has said that it is overloaded, or that its query has expired.
	retryAt time.Time
	// done gets the answer, and the question's place among its values or its outcomes.
	done func(answer receipt.Statement, n int, err error)
}

// fail does not refuse a change that has been postponed, since a copy of the earlier query may yet be ordered and take effect.
func (q *question) fail(err *Error) {
	if q.isChange() && q.postponed() && errors.Is(err, ErrRefused) {
		err.Kind = ErrUnknown
		if err.Code != CodeUnacceptedCut {
			err.Code = CodePending
		}
	}
	q.done(receipt.Statement{}, 0, err)
}

func (q *question) postponed() bool { return !q.retryAt.IsZero() }

func (q *question) isChange() bool {
	inbox, delegates := q.alone.GetInbox(), q.alone.GetDelegates()
	return inbox.GetSend() != nil || inbox.GetWithdraw() != nil || delegates.GetAdd() != nil || delegates.GetRevoke() != nil
}

// arrivalStall is how long an answer that was arriving may pause.
const arrivalStall = 5 * time.Second

// inquiry is a signed query or decree on its way.
type inquiry struct {
	ticket
	lane    *queryLane
	queries *queries
	digest  identity.Digest
	errand  *courier.Errand
	// signedAt is zero for a decree, which the client cannot sign again.
	signedAt time.Time
	// arrival began when more of its answer last seemed to arrive.
	arrival   patience
	questions []*question
}

// queries gathers one ledger's questions into signed queries, by signer.
type queries struct {
	route     *route
	toSign    []batch
	resting   []*question
	lanes     map[string]*queryLane
	asked     uint64
	signing   map[*batch]struct{}
	inquiries map[identity.Digest]*inquiry
}

type batch struct {
	signer    Signer
	public    string
	questions []*question
}

func newQueries(r *route) queries {
	return queries{
		route: r, lanes: map[string]*queryLane{}, signing: map[*batch]struct{}{}, inquiries: map[identity.Digest]*inquiry{},
	}
}

func (qs *queries) busy() bool {
	waiting := len(qs.resting) + len(qs.signing)
	for _, l := range qs.lanes {
		waiting += l.held.Len()
	}
	return waiting > 0
}

func (qs *queries) unsigned() bool { return len(qs.toSign) > 0 }

func (qs *queries) sign(now time.Time) {
	for _, b := range qs.toSign {
		qs.signing[&b] = struct{}{}
		signedAt := qs.route.now()
		go func() {
			digest, item, err := b.sign(qs.route.consortium, qs.route.ledger, now)
			qs.route.loop.Rush(func(now time.Time) {
				if _, wanted := qs.signing[&b]; !wanted {
					return
				}
				qs.stopSigning(&b)
				if err != nil {
					failAll(b.questions, refused(CodeSigner, "", err))
					return
				}
				qs.send(now, digest, item, b.questions)
				qs.inquiries[digest].signedAt = signedAt
			})
		}()
	}
	qs.toSign = nil
}

func (qs *queries) stopSigning(b *batch) {
	delete(qs.signing, b)
	b.questions[0].lane.open--
}

func (b *batch) sign(consortium []byte, ledger string, now time.Time) (identity.Digest, *wire.Item, error) {
	query := &wire.Query{
		Version:    limits.Version,
		Consortium: consortium,
		Ledger:     ledger,
		Signer:     b.signer.Name,
		Nonce:      make([]byte, nonceBytes),
		ExpiresMs:  now.Add(queryLifetime).UnixMilli(),
	}
	rand.Read(query.Nonce)
	for _, q := range b.questions {
		if q.alone != nil {
			query.Calls, query.Head, query.List, query.Inbox = q.alone.Calls, q.alone.Head, q.alone.List, q.alone.Inbox
			query.Port, query.Format = q.alone.Port, q.alone.Format
			query.Delegates = q.alone.Delegates
		} else {
			query.Keys = append(query.Keys, q.key)
		}
	}
	signed, err := request.SignQuery(query, b.signer.Key)
	if err != nil {
		return identity.Digest{}, nil, err
	}
	parsed, err := request.ParseQuery(consortium, signed)
	if err != nil {
		return identity.Digest{}, nil, err
	}
	return parsed.Claim.Digest, &wire.Item{Signed: &wire.Item_Query{Query: signed}}, nil
}

// send joins an inquiry that is under way only if the same decree is submitted twice.
func (qs *queries) send(now time.Time, digest identity.Digest, item *wire.Item, questions []*question) {
	in := qs.inquiries[digest]
	if in == nil {
		in = &inquiry{ticket: questions[0].ticket, lane: questions[0].lane, queries: qs, digest: digest}
		if in.lane != nil {
			in.lane.open++
		}
		in.errand = qs.route.courier.Send(now, item, in)
		alone := questions[0].alone
		if alone.GetList() != nil || alone.GetInbox().GetList() != nil || listsOrders(alone) || alone.GetDelegates().GetList() {
			in.errand.ExpectPage()
		}
		qs.inquiries[digest] = in
	}
	in.questions = append(in.questions, questions...)
}

func (qs *queries) answered(now time.Time, statement receipt.Statement) {
	answer := statement.GetAnswer()
	delegate, digest := request.SplitAnswerName(answer.Digest)
	in := qs.inquiries[digest]
	if in == nil || len(delegate) > 0 && string(delegate) != in.questions[0].public {
		return
	}
	qs.route.courier.Progress(now, in.errand, 0)
	if in.lane != nil {
		in.lane.answered(now)
		defer qs.release(now, in.lane)
	}
	if answer.Fault.GetCode() == contract.Overloaded && !in.isDecree() {
		in.postpone(now, faultError(answer.Fault))
		return
	}
	if answer.Fault.GetCode() == contract.Expired && in.stale() {
		in.postpone(now, refused(contract.Unavailable, qs.route.ledger, errNoAnswer))
		return
	}
	if answer.Fault.GetCause() == string(reason.ProposalEarly) {
		// It is the one answer that a later one replaces, so a liar may be showing it although the decree has been enacted since.
		cause := fmt.Errorf("as of block %d, %s; submit it again after that", statement.Header().Height, answer.Fault.Reason)
		in.fail(unknown(answer.Fault.Code, qs.route.ledger, cause))
		return
	}
	if answer.Fault.GetCode() == CodeOverQuota {
		failure := faultError(answer.Fault)
		failure.Kind = ErrRefused
		if !rule.RefusedSendsNoted.In(statement.Header().Format()) || in.questions[0].postponed() {
			failure.Kind, failure.Reason = ErrUnknown, failure.Reason+"; a copy of this send may yet be taken once there is room"
		}
		in.fail(failure)
		return
	}
	if answer.Fault != nil {
		in.fail(faultError(answer.Fault))
		return
	}
	if !in.fits(answer) {
		in.fail(rejected(contract.Failed, qs.route.ledger, errMisfit))
		return
	}
	in.end()
	for n, q := range in.questions {
		q.done(statement, n, nil)
	}
}

func (in *inquiry) fits(answer *wire.Answer) bool {
	values, outcomes := len(answer.Values), len(answer.Outcomes)
	for _, q := range in.questions {
		switch {
		case q.alone.GetInbox().GetWithdraw() != nil, q.alone.GetInbox().GetLookUp() != nil:
			outcomes--
		case q.alone != nil:
			outcomes -= len(answer.Inbox.GetDrafts()) + len(q.alone.Calls)
		case q.key != "":
			values--
		}
	}
	return values == 0 && outcomes == 0
}

// postpone has the questions asked again in a new query, if there is time.
func (in *inquiry) postpone(now time.Time, refusal *Error) {
	in.end()
	pause := max(refusal.RetryAfter, backoffFirst)
	retryAt := now.Add(pause + mathrand.N(pause))
	for _, q := range in.questions {
		q.retryAt = retryAt
		if q.wait.lasts(retryAt) {
			in.queries.resting = append(in.queries.resting, q)
		} else {
			q.fail(refusal)
		}
	}
}

func (qs *queries) sweep(now time.Time) {
	qs.resting = slices.DeleteFunc(qs.resting, func(q *question) bool {
		due := !now.Before(q.retryAt)
		if due {
			qs.add(now, q)
		}
		return due
	})
	for b := range qs.signing {
		if !awaited(b.questions, now) {
			qs.stopSigning(b)
			failAll(b.questions, refused(CodeSigner, "", errSignerSilent))
		}
	}
	for _, in := range qs.inquiries {
		// A large answer on a slow link may take longer than a question has. A context's deadline still ends its own wait.
		if in.errand.Arriving(now) && awaited(in.questions, now.Add(-in.errand.LongestDownload())) {
			in.arrival = qs.route.patientFor(arrivalStall)
		}
		if !awaited(in.questions, now) && !in.arrival.lasts(now) {
			in.abandon(errNoAnswer)
		}
	}
	for _, l := range qs.lanes {
		qs.release(now, l)
	}
}

func awaited(questions []*question, now time.Time) bool {
	return slices.ContainsFunc(questions, func(q *question) bool { return q.wait.lasts(now) })
}

// abandon fails every question.
func (qs *queries) abandon(code string, cause error) {
	refusal := refused(code, qs.route.ledger, cause)
	failAll(qs.resting, refusal)
	for _, l := range qs.lanes {
		for q := range l.held.Ascend {
			q.fail(refusal)
		}
	}
	clear(qs.lanes)
	for _, b := range qs.toSign {
		failAll(b.questions, refusal)
	}
	for b := range qs.signing {
		failAll(b.questions, refusal)
	}
	qs.resting, qs.toSign = nil, nil
	clear(qs.signing)
	for _, in := range qs.inquiries {
		switch {
		case code != CodeUnacceptedCut:
			in.abandon(cause)
		case in.mayHaveActed():
			in.fail(unknown(code, qs.route.ledger, cause))
		default:
			in.fail(refusal)
		}
	}
}

// Denied implements courier.Owner.
func (in *inquiry) Denied(decline *wire.Decline, taken bool) {
	in.fail(declineError(in.queries.route.ledger, decline, taken && in.isDecree()))
}

func (in *inquiry) isDecree() bool { return in.questions[0].key == "" && in.questions[0].alone == nil }

// mayHaveActed reports whether a request that changes the ledger has left the client.
func (in *inquiry) mayHaveActed() bool {
	return in.errand.Sent() && (in.isDecree() || in.questions[0].isChange())
}

func (in *inquiry) stale() bool {
	return !in.signedAt.IsZero() && in.queries.route.now.stale(in.signedAt)
}

// abandon stops waiting. A query changes nothing, but a decree may yet be enacted.
func (in *inquiry) abandon(cause error) {
	r := in.queries.route
	if in.isDecree() {
		in.fail(unknown(CodePending, r.ledger, r.explain(cause)))
	} else {
		in.fail(refused(contract.Unavailable, r.ledger, r.explain(cause)))
	}
}

func (in *inquiry) fail(err *Error) {
	in.end()
	failAll(in.questions, err)
}

func (in *inquiry) end() {
	if in.lane != nil {
		in.lane.unpark(in)
		in.lane.open--
	}
	in.queries.route.courier.End(in.errand)
	delete(in.queries.inquiries, in.digest)
}

func failAll(questions []*question, err *Error) {
	for _, q := range questions {
		own := *err // An asker may change the kind.
		q.fail(&own)
	}
}
