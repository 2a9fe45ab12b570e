package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

const (
	// DefaultPatience is how long refusals are retried, and how long GoRead waits.
	DefaultPatience = 10 * time.Second
	// OneAttempt is the patience that retries nothing. The call waits for room only while it can still be applied within 5 s.
	OneAttempt time.Duration = -1
	// DefaultLifetime is how long a call is valid beyond its patience. It lets a call outlast an outage of its ledger.
	DefaultLifetime = 30 * time.Minute
)

var errUnsigned = errors.New("has not signed the call")

// Call is a deal to submit.
type Call struct {
	// ID is the submitter's name for the call, such as INV/2027/0001.1, which its root ledger commits at most once.
	// Submitting the same call again gives the first outcome, or retries a refusal. The default is a new UUID. A UUIDv7 is too
	// old after about 90 minutes, and any other id is remembered for good.
	ID string
	// Method is ledger/contract.method.
	Method string
	// Args is JSON. The default is {}.
	Args []byte
	// Signers all sign. The first is the submitter.
	Signers []Signer
	// Deadline is how long one attempt may take. The default is 10 s.
	Deadline time.Duration
	// Patience is how long new attempts are begun after a refusal. An attempt that has begun is followed to its end.
	Patience time.Duration
	// Expires is when the ledger stops taking attempts, at most seven days ahead.
	Expires time.Time
	// DryRun runs the tree and reports on it, changing and holding nothing.
	DryRun bool
	// ContractVersion, if not zero, is the only version of the root's contract that may run the call.
	ContractVersion uint32
	// Draft, if set, is the call as its parties have signed it, and every other field but Patience and Signers must
	// be unset or agree with it. Signers are then those who have yet to sign; a refusal is retried only if the
	// submitter is one of them.
	Draft *Draft
}

// Callbacks are told how a call ends. Either may be nil. They must not block: a ledger's callbacks share a goroutine.
// A call that is malformed is failed before Go returns.
type Callbacks struct {
	// Saved is called once. With no error, the call has committed, or its dry run would have. With an error, the
	// outcome is nil unless the ledger certified one.
	Saved func(*Outcome, error)
	// Applied is called once, after Saved has had no error: every ledger in the tree has applied the commit. Either is
	// given ErrSplit once it is known that some ledger never will.
	Applied func(*Outcome, error)
}

// waiter is one submission of a call.
type waiter struct {
	Callbacks
	call       *wire.Call
	retryUntil time.Time
	// once is set if it has no patience, but may wait for the turn of its one attempt.
	once bool
	// keys are the public keys under which it is submitted, end to end.
	keys string
	// after is the height of an outcome that was given under other keys. Copies of that may still come, and are not for this one.
	after uint64
}

func (c Callbacks) saved(outcome *Outcome, err error) {
	if c.Saved != nil {
		c.Saved(outcome, err)
	}
}

func (c Callbacks) applied(outcome *Outcome, err error) {
	if c.Applied != nil {
		c.Applied(outcome, err)
	}
}

// Go submits a call and returns at once. Calls made close together travel as one batch.
func (c *Client) Go(call Call, callbacks Callbacks) {
	c.launch(call, callbacks)
}

func (c *Client) launch(call Call, callbacks Callbacks) *waiter {
	f, err := c.newFlight(call)
	if err != nil {
		failure := newError(ErrInvalid, contract.Invalid, "", err)
		if errors.Is(err, request.ErrMethodName) {
			failure.Code = contract.NotFound
		} else if errors.Is(err, errUnsigned) {
			failure.Kind, failure.Code = ErrRefused, CodeUnsigned
		}
		callbacks.saved(nil, failure)
		return nil
	}
	w := &waiter{
		Callbacks: callbacks, call: f.draft.call, retryUntil: time.Now().Add(cmp.Or(call.Patience, DefaultPatience)),
		once: call.Patience < 0, keys: f.publicKeys(),
	}
	if slices.Contains(f.keys, nil) && !f.draft.call.DryRun {
		w.Callbacks = c.orStatus(callbacks, f.draft, call.Signers)
	}
	if call.Draft != nil {
		call.Draft = call.Draft.clone()
		c.orWithoutMakers(w, call)
	}
	f.waiters = []*waiter{w}
	if err := c.post(f.draft.ledger(), func(r *route, now time.Time) { c.begin(r, now, f, call.Signers) }); err != nil {
		if errors.Is(err, ErrRejected) {
			err.Kind = ErrInvalid
		}
		callbacks.saved(nil, err)
		return nil
	}
	return w
}

func (c *Client) newFlight(call Call) (*flight, error) {
	f := new(flight)
	if call.Draft != nil {
		if field := call.unlikeDraft(); field != "" {
			return nil, fmt.Errorf("the call's %s differs from its draft's, which cannot be changed; to try a draft, use Rehearsal", field)
		}
		f.draft, f.given = call.Draft.clone(), slices.Clone(call.Draft.signatures)
		if err := f.draft.checkConsortium(c.Trust().Consortium()); err != nil {
			return nil, err
		}
	} else {
		if call.Expires.IsZero() {
			const longest = limits.LifetimeMs * time.Millisecond / 2
			call.Expires = time.Now().Add(min(call.Patience, longest) + DefaultLifetime)
		}
		var err error
		if f.draft, err = newDraft(c.Trust().Consortium(), c.cutOf(call), call, 0); err != nil {
			return nil, err
		}
	}
	if len(call.Signers) > 0 {
		if err := c.checkKnownCut(f.draft); err != nil {
			return nil, err
		}
	}
	f.current = f.draft.call.DryRun || call.Draft == nil && call.ID == ""
	if f.draft.call.DryRun {
		f.dryNonce = newNonce()
	}
	f.keys, f.paths = make([]crypto.Signer, len(f.draft.call.Signers)), make([][]byte, len(f.draft.call.Signers))
	for _, signer := range call.Signers {
		seat, err := f.draft.place(signer)
		if err != nil {
			return nil, err
		}
		if f.draft.lacksSecond(seat) && f.draft.SignedBy(signer) {
			continue
		}
		// A signature that the draft has for this signer may be from a key that has since been replaced.
		f.keys[seat], f.draft.signatures[seat] = signer.Key, nil
	}
	for i, name := range f.draft.call.Signers {
		if f.keys[i] == nil && (!f.draft.signed(i) || f.draft.lacksSecond(i)) {
			return nil, fmt.Errorf("%s %w", name, errUnsigned)
		}
	}
	f.intent = request.Intent(f.draft.call)
	return f, nil
}

// unlikeDraft names a term that is set beside a draft, and that the draft does not have.
func (call Call) unlikeDraft() (field string) {
	switch signed := call.Draft.call; {
	case call.DryRun && !signed.DryRun:
		return "DryRun"
	case call.ID != "" && call.ID != signed.Id:
		return "ID"
	case call.Method != "" && call.Method != signed.Method:
		return "Method"
	case len(call.Args) > 0 && !bytes.Equal(call.Args, signed.Args):
		return "Args"
	case call.ContractVersion != 0 && call.ContractVersion != signed.ContractVersion:
		return "ContractVersion"
	case !call.Expires.IsZero() && call.Expires.UnixMilli() != signed.ExpiresMs:
		return "Expires"
	case call.Deadline != 0 && call.deadlineMs() != signed.DeadlineMs:
		return "Deadline"
	}
	return ""
}

func (call Call) deadlineMs() uint32 {
	return uint32((call.Deadline + time.Millisecond - 1).Milliseconds())
}

func (call Call) body(consortium []byte) (*wire.Call, error) {
	if limit := limits.DeadlineMs * time.Millisecond; call.Deadline < 0 || call.Deadline > limit {
		return nil, fmt.Errorf("the deadline is %v, and must be from 0 to %v", call.Deadline, limit)
	}
	if err := request.CheckExpiry(time.Now(), call.Expires.UnixMilli()); err != nil {
		return nil, err
	}
	body := &wire.Call{
		Version:    limits.Version,
		Consortium: consortium,
		Method:     call.Method,
		Args:       bytes.Clone(call.Args),
		Signers:    make([]string, len(call.Signers)),
		Id:         call.ID,
		ExpiresMs:  call.Expires.UnixMilli(),
		DeadlineMs: call.deadlineMs(),
		DryRun:     call.DryRun,

		ContractVersion: call.ContractVersion,
	}
	if body.Id == "" {
		body.Id = newID(call.Expires)
	}
	if len(body.Args) == 0 {
		body.Args = []byte("{}")
	}
	for i, signer := range call.Signers {
		body.Signers[i] = signer.Name
	}
	return body, request.CheckCall(body)
}

// newID returns a UUIDv7, which a ledger can forget, unless that could grow too old while the call is still valid.
func newID(expires time.Time) string {
	if time.Until(expires) > 2*limits.IDGraceMs*time.Millisecond {
		return uuid.NewString()
	}
	return uuid.Must(uuid.NewV7()).String() // Only the system's source of randomness can fail.
}

// Pending is a call that has been submitted.
type Pending struct {
	waiter         *waiter
	saved, applied *future[*Outcome]
	asker          Signer
}

// Submit is Go with something to wait on instead of callbacks.
func (c *Client) Submit(call Call) *Pending {
	if call.Draft != nil {
		call.Method = cmp.Or(call.Method, call.Draft.call.Method)
	}
	ledger, _, _, _ := request.SplitMethod(call.Method)
	p := &Pending{saved: newFuture[*Outcome](c, ledger), applied: newFuture[*Outcome](c, ledger)}
	if len(call.Signers) > 0 {
		p.asker = call.Signers[0]
	}
	p.waiter = c.launch(call, Callbacks{Saved: p.saved.resolve, Applied: p.applied.resolve})
	if p.waiter != nil {
		p.saved.call, p.applied.call = p.waiter.call, p.waiter.call
	}
	return p
}

// ID returns the call's id, or nothing if the call was never sent.
func (p *Pending) ID() string { return p.saved.call.GetId() }

// Saved waits for the call's final, certified outcome. If the context ends first, the call goes on.
func (p *Pending) Saved(ctx context.Context) (*Outcome, error) {
	return p.saved.wait(ctx)
}

// Applied is Saved, and then waits until every ledger in the tree has applied a commit. If it returns both a commit
// and an error other than ErrSplit, the commit stands, unless the error is Lost: only the wait was cut short.
func (p *Pending) Applied(ctx context.Context) (*Outcome, error) {
	outcome, err := p.Saved(ctx)
	if err != nil {
		return outcome, err
	}
	last, err := p.applied.wait(ctx)
	return cmp.Or(last, outcome), err
}

// Do submits a call and waits until it is applied. If the context ends first, no further attempt is begun.
func (c *Client) Do(ctx context.Context, call Call) (*Outcome, error) {
	if ctx.Err() != nil {
		return nil, refused(contract.Unavailable, "", fmt.Errorf("%w, so the call was not sent", context.Cause(ctx)))
	}
	p := c.Submit(call)
	outcome, err := p.Applied(ctx)
	if w := p.waiter; w != nil && ctx.Err() != nil {
		// A closed client retries nothing.
		_ = c.post(p.saved.ledger, func(_ *route, now time.Time) { w.retryUntil, w.once = now, false })
	}
	return outcome, err
}
