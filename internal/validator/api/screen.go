package api

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/delegation"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// busyForMs is when a client should try a full queue again. Queries give way to deals, so they wait for longer.
const busyForMs, queriesBusyForMs = 50, 250

// entrant is a well-formed item under the right keys, whose signatures have yet to be verified.
type entrant struct {
	tag     uint64
	request pool.Request
	claims  []identity.Claim
	watch   watch
}

// signerError is a reason to decline that is about who signed, not about what.
type signerError struct{ error }

func unauthorized(format string, args ...any) error { return signerError{fmt.Errorf(format, args...)} }

// admit passes a batch's good items on to the ledger, and declines the others.
func (s *Server) admit(sn *session, asked *wire.SubmitRequest) error {
	items := asked.Items
	view, err := s.readyFor(asked)
	if err != nil {
		return err
	}
	if s.config.Backend.Health().GetObserver() {
		return unavailable(errors.New("this is an observer, which takes no calls, queries or proposals; ask a validator"))
	}
	if len(items) > limits.APIItems {
		err := fmt.Errorf("the request has %d items, and the limit is %d", len(items), limits.APIItems)
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	var declines []*wire.Decline
	entrants := make([]*entrant, 0, len(items))
	now := time.Now()
	for _, item := range items {
		if err := s.checkOpen(view, item); err != nil {
			declines = append(declines, &wire.Decline{
				Tag: item.GetTag(), Code: request.Busy, RetryAfterMs: limits.RetryAfterMs, Reason: err.Error(),
			})
			continue
		}
		e, err := s.screen(view, now, item)
		if err != nil {
			declined := decline(item.GetTag(), err)
			if declined.Code == request.Unauthorized && item.GetDecree() == nil {
				declined.Height = view.Height
			}
			declines = append(declines, declined)
			continue
		}
		e.tag, e.request.Heeds = item.Tag, sn.heeds.Load()
		entrants = append(entrants, e)
	}
	entrants, excess := s.setExcessAside(sn, entrants)
	entrants, forged := identity.Sift(s.config.Verifier.Signatures, entrants, func(e *entrant) []identity.Claim { return e.claims })
	for _, e := range forged {
		declines = append(declines, decline(e.tag, unauthorized("a signature does not match what was signed")))
	}
	if len(entrants) > 0 {
		sn.trusted.Store(true)
		sn.visitor.vouch(entrants[0].claims[0].Signature.PublicKey)
	}
	if busy := append(s.watchers.watch(sn, entrants, s.config.Backend.Submit), excess...); len(busy) > 0 {
		why, tryAnother := s.whyBusy()
		for _, e := range busy {
			declined := &wire.Decline{
				Tag: e.tag, Code: request.Busy, Reason: why, RetryAfterMs: busyForMs,
				TryAnother: tryAnother && e.request.Kind == pool.Call,
			}
			if e.request.Kind == pool.Query {
				declined.RetryAfterMs = queriesBusyForMs
			}
			declines = append(declines, declined)
		}
	}
	s.watchers.decline(sn, declines)
	return nil
}

// checkOpen says what the operators have yet to do before the ledger takes an item.
func (s *Server) checkOpen(view *ledger.View, item *wire.Item) error {
	if view.HoldsCallsBack() && item.GetCall() != nil {
		var id string
		if call, err := view.Parsers().Call(s.config.Consortium, item.GetCall()); err == nil {
			id = call.Id
		}
		if err := view.CheckRuns(id); err != nil {
			return err
		}
	}
	if view.Cut.GetClosed() && item.GetDecree() == nil && !s.takenWhileClosed(view, item.GetQuery()) {
		return errors.New(reason.Text(&wire.Fault{Cause: string(reason.Closed), Details: []string{s.config.Ledger}}))
	}
	return nil
}

func (s *Server) takenWhileClosed(view *ledger.View, raw []byte) bool {
	query, err := view.Parsers().Query(s.config.Consortium, raw)
	return err == nil && ledger.TakenWhileClosed(view.Format, view.Cut, query)
}

func (s *Server) whyBusy() (why string, tryAnother bool) {
	if s.config.OwnDiskFull != nil && s.config.OwnDiskFull() {
		return "this validator's disk is nearly full, so it takes no new calls", true
	}
	if s.config.Backend.Health().GetDiskFull() {
		return "the validators' disks are nearly full, so the ledger takes no new calls", false
	}
	return "the submitter's queue is full", false
}

func decline(tag uint64, err error) *wire.Decline {
	if denial, ok := errors.AsType[signerError](err); ok {
		_, outOfScope := errors.AsType[delegation.ScopeError](denial.error)
		return &wire.Decline{Tag: tag, Code: request.Unauthorized, Reason: err.Error(), OutOfScope: outOfScope}
	}
	return &wire.Decline{Tag: tag, Code: request.Invalid, Reason: err.Error()}
}

// screen turns away what the ledger would pass over in silence.
func (s *Server) screen(view *ledger.View, now time.Time, item *wire.Item) (*entrant, error) {
	switch signed := item.GetSigned().(type) {
	case *wire.Item_Call:
		return s.screenCall(view, now, signed.Call)
	case *wire.Item_Query:
		return s.screenQuery(view, now, signed.Query)
	case *wire.Item_Decree:
		return s.screenDecree(view, signed.Decree)
	default:
		return nil, errors.New("the item holds no call, query or decree")
	}
}

func (s *Server) screenCall(view *ledger.View, now time.Time, raw []byte) (*entrant, error) {
	call, err := view.Parsers().Call(s.config.Consortium, raw)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(s.checkLedger(call.Ledger), request.CheckExpiry(now, call.ExpiresMs)); err != nil {
		return nil, err
	}
	keys := view.KeysAt(now.UnixMilli())
	for i, name := range call.Signers {
		if err := keys.Consent(name, call.Call, call.Claims[i].Signature); err != nil {
			return nil, signerError{err}
		}
	}
	return &entrant{
		request: pool.Request{Kind: pool.Call, Submitter: call.Signers[0], Raw: raw},
		claims:  call.Claims,
		watch: watch{
			subject: subject{submitter: call.Signers[0], id: call.Id, digest: call.Intent},
			attempt: call.Attempt, expiresMs: call.ExpiresMs, nonce: call.Nonce,
			dryRun: call.DryRun, cut: call.Cut,
		},
	}, nil
}

func (s *Server) screenQuery(view *ledger.View, now time.Time, raw []byte) (*entrant, error) {
	query, err := view.Parsers().Query(s.config.Consortium, raw)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(s.checkLedger(query.Ledger), request.CheckExpiry(now, query.ExpiresMs)); err != nil {
		return nil, err
	}
	if err := view.KeysAt(now.UnixMilli()).MayAsk(query); err != nil {
		return nil, signerError{err}
	}
	delegated := !view.Members[query.Signer].HasKey(query.Claim.Signature.PublicKey)
	return &entrant{
		request: pool.Request{Kind: pool.Query, Submitter: query.Share(), Raw: raw},
		claims:  []identity.Claim{query.Claim},
		watch:   watch{subject: answerNamed(query.AnswerName(delegated))},
	}, nil
}

func (s *Server) screenDecree(view *ledger.View, raw []byte) (*entrant, error) {
	decree, err := view.Parsers().Decree(s.config.Consortium, raw)
	if err != nil {
		return nil, err
	}
	if err := s.checkLedger(decree.Ledger); err != nil {
		return nil, err
	}
	if !decree.FitsFormat(view.Format) {
		return nil, unauthorized("the decree has %d approvals, and the ledger has %d validators",
			len(decree.Claims), view.Validators.Seats())
	}
	if set := view.Validators; !view.Answers(decree) {
		return nil, unauthorized("%d of the present validators have approved, and %d must", decree.Approvals(set), set.Quorum())
	}
	if err := cmp.Or(view.CheckTaken(decree), view.CheckDecree(decree, s.config.Speaks)); err != nil {
		return nil, err
	}
	if err := view.CheckResize(decree, func(nodeKey []byte) bool { return s.config.Speaks(nodeKey) > 0 }); err != nil {
		return nil, err
	}
	return &entrant{
		request: pool.Request{Kind: pool.Decree, Raw: raw},
		claims:  decree.Claims,
		watch:   watch{subject: subject{digest: decree.Digest}},
	}, nil
}

func (s *Server) checkLedger(name string) error {
	if name != s.config.Ledger {
		return fmt.Errorf("the request is for ledger %.80q, and this is %s", name, s.config.Ledger)
	}
	return nil
}
