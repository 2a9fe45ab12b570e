package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Validator is a connection to one validator, for watching it. What it says is its own word, and is not certified.
type Validator struct {
	*wire.Validator
	client *Client
	ledger string
	set    *wire.ValidatorSet
	conn   *dial.Conn
}

// Set returns the set in which the validator has its seat. That says how many of those who were asked with it may lie.
func (v *Validator) Set() *wire.ValidatorSet { return v.set }

// is reports whether two are the same validator at the same address, or are both nil.
func (v *Validator) is(other *Validator) bool {
	return v == other || v != nil && other != nil && v.conn == other.conn
}

func (c *Client) validators(ledger string) (*wire.ValidatorSet, *Error) {
	set := c.Trust().Validators(ledger)
	if set == nil {
		return nil, rejected(contract.NotFound, "", fmt.Errorf("there is no ledger %.80q, only %v", ledger, c.Trust().Ledgers()))
	}
	return set, nil
}

// Validators returns a ledger's validators by seat, as of the newest handover that the client has seen. Their
// connections are shared, and last until the client is closed.
func (c *Client) Validators(ledger string) ([]*Validator, error) {
	set, err := c.validators(ledger)
	if err != nil {
		return nil, err
	}
	return c.connect(ledger, set), nil
}

// LatestValidators is Validators, except that it looks past a cut that has not been accepted, so that the ledger can be watched.
func (c *Client) LatestValidators(ledger string) ([]*Validator, error) {
	if unaccepted := c.Trust().Unaccepted(ledger); unaccepted != nil {
		return c.connect(ledger, unaccepted.Cut.Next), nil
	}
	return c.Validators(ledger)
}

// Within is context.WithTimeout for a question to some validators. Its time begins when their names have been looked up, so that
// a slow name server is not taken for their silence.
func Within(ctx context.Context, patience time.Duration, validators ...*Validator) (context.Context, context.CancelFunc) {
	lookUp(ctx, validators)
	return context.WithTimeout(ctx, patience)
}

func lookUp(ctx context.Context, validators []*Validator) {
	addresses := make([]string, len(validators))
	for n, v := range validators {
		addresses[n] = v.ApiAddress
	}
	dial.LookUp(ctx, addresses)
}

func (c *Client) connect(ledger string, set *wire.ValidatorSet) []*Validator {
	validators := make([]*Validator, len(set.Validators))
	for seat, validator := range set.Validators {
		validators[seat] = &Validator{
			Validator: validator, client: c, ledger: ledger, set: set, conn: c.conn(validator),
		}
	}
	return validators
}

func (c *Client) conn(validator *wire.Validator) *dial.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := validator.ApiAddress + string(validator.NodeKey)
	if c.conns[key] == nil {
		c.conns[key] = dial.Validator(validator)
		context.AfterFunc(c.ctx, c.conns[key].Close)
	}
	return c.conns[key]
}

// Refresh looks for handovers that the client has not seen, on every ledger. Calls and reads do this by themselves.
func (c *Client) Refresh(ctx context.Context) { c.RefreshLedgers(ctx, c.Trust().Ledgers()...) }

// RefreshLedgers is Refresh for some ledgers. Each costs a new connection to all of its validators.
func (c *Client) RefreshLedgers(ctx context.Context, ledgers ...string) {
	var group sync.WaitGroup
	for _, ledger := range ledgers {
		group.Go(func() { c.discover(ctx, ledger) })
	}
	group.Wait()
}

func (c *Client) discover(ctx context.Context, ledger string) {
	dial.Discover(ctx, c.Trust(), ledger, c.config.Seeds[ledger])
}

// Health asks the validator how it is.
func (v *Validator) Health(ctx context.Context) (*wire.HealthResponse, error) {
	return unary(ctx, v, v.conn.Health, &wire.HealthRequest{})
}

// Inspect returns what the validator's ledger has in flight, in counts. Any member or validator may ask.
func (v *Validator) Inspect(ctx context.Context, signer Signer) (*wire.Inspection, error) {
	permit, err := v.permit(ctx, signer, "Inspect")
	if err != nil {
		return nil, err
	}
	return unary(ctx, v, v.conn.Inspect, &wire.InspectRequest{Permit: permit})
}

// Source returns the active version of one of the ledger's contracts, and its source if it was deployed as one. Any member or
// validator may ask.
func (v *Validator) Source(ctx context.Context, signer Signer, contract string) (*wire.SourceResponse, error) {
	permit, err := v.permit(ctx, signer, "Source")
	if err != nil {
		return nil, err
	}
	return unary(ctx, v, v.conn.Wary.Source, &wire.SourceRequest{Permit: permit, Contract: contract})
}

// Holds lists who holds or awaits a key, written contract/rest, for the trees of a root. Either may be empty for any.
// Only auditors and validators may ask.
func (v *Validator) Holds(ctx context.Context, signer Signer, key, root string) (*wire.HoldsResponse, error) {
	return v.holds(ctx, signer, &wire.HoldsRequest{Key: key, Root: root})
}

// HoldsOfCall lists what the unfinished calls with an id hold and wait for on this ledger, and then the other trees' holds on the
// keys that they wait for. Only auditors and validators may ask.
func (v *Validator) HoldsOfCall(ctx context.Context, signer Signer, id string) (*wire.HoldsResponse, error) {
	if id == "" {
		return nil, newError(ErrInvalid, contract.Invalid, v.ledger, errors.New("the id is empty"))
	}
	return v.holds(ctx, signer, &wire.HoldsRequest{Id: id})
}

func (v *Validator) holds(ctx context.Context, signer Signer, asked *wire.HoldsRequest) (_ *wire.HoldsResponse, err error) {
	if asked.Permit, err = v.permit(ctx, signer, "Holds"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := v.conn.Holds(ctx, connect.NewRequest(asked))
	if err != nil {
		return nil, v.failure(err)
	}
	all, size := new(wire.HoldsResponse), 0
	for stream.Receive() {
		all.Holds, size = append(all.Holds, stream.Msg().Holds...), size+proto.Size(stream.Msg())
		if len(all.Holds) > limits.ListedHolds || size > limits.ListedHoldBytes {
			return nil, v.failure(errors.New("there are too many holds to list: name a key or a root"))
		}
	}
	if err := errors.Join(stream.Err(), stream.Close()); err != nil {
		return nil, v.failure(err)
	}
	return all, nil
}

// Fate asks what became of a tree, named by the question's root and a serial. It needs no key, since only the ledgers in a tree
// know that serial. The question does not give it away.
func (v *Validator) Fate(ctx context.Context, question *wire.FateRequest, serial uint64) (*wire.FateResponse, error) {
	var proof []byte
	question = proto.CloneOf(question)
	question.Clue, proof = request.FateTokens(v.ledger, serial)
	fate, err := unary(ctx, v, v.conn.Fate, question)
	if err == nil && fate.Fate != wire.Fate_FATE_UNSPECIFIED && string(fate.Proof) != string(proof) {
		return nil, v.failure(errors.New("it claims a part in a tree whose serial it does not know"))
	}
	return fate, err
}

// Export yields every committed key, as contract/rest, in order and as of one height. It stops at yield's first error.
// Only auditors and validators may ask. The validator is first shown what the client has seen, as before a call.
func (v *Validator) Export(ctx context.Context, signer Signer, yield func(key string, json []byte) error) error {
	permit, err := v.permit(ctx, signer, "Export")
	if err != nil {
		return err
	}
	if err := v.showSeen(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := v.conn.Export(ctx, connect.NewRequest(&wire.ExportRequest{Permit: permit}))
	if err != nil {
		return v.failure(err)
	}
	for stream.Receive() {
		for _, entry := range stream.Msg().Entries {
			if err := yield(entry.GetKey(), entry.GetJson()); err != nil {
				return err
			}
		}
	}
	if err := errors.Join(stream.Err(), stream.Close()); err != nil {
		return v.failure(err)
	}
	return nil
}

// permit stops waiting for a key that hangs when the context ends.
func (v *Validator) permit(ctx context.Context, signer Signer, method string) (*wire.SignedPermit, error) {
	if err := signer.check(); err != nil {
		return nil, rejected(contract.Invalid, "", err)
	}
	terms := &wire.Permit{
		Version:    limits.Version,
		Consortium: v.client.Trust().Consortium(),
		Ledger:     v.ledger,
		Signer:     signer.Name,
		Method:     method,
		ExpiresMs:  time.Now().Add(limits.PermitLife / 2).UnixMilli(),
	}
	var permit *wire.SignedPermit
	signed := make(chan error, 1)
	go func() {
		var err error
		permit, err = request.SignPermit(terms, signer.Key)
		signed <- err
	}()
	select {
	case err := <-signed:
		if err != nil {
			return nil, refused(CodeSigner, "", err)
		}
		return permit, nil
	case <-ctx.Done():
		return nil, refused(contract.Unavailable, v.ledger, fmt.Errorf("%w while a key was signing", context.Cause(ctx)))
	}
}

type method[Request, Reply any] func(context.Context, *connect.Request[Request]) (*connect.Response[Reply], error)

func unary[Request, Reply any](ctx context.Context, v *Validator, call method[Request, Reply], request *Request) (*Reply, error) {
	reply, err := call(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, v.failure(err)
	}
	return reply.Msg, nil
}

func (v *Validator) failure(err error) *Error {
	cause := fmt.Errorf("validator %s at %s: %w", v.Name, v.ApiAddress, err)
	switch connect.CodeOf(err) {
	case connect.CodeUnauthenticated, connect.CodePermissionDenied:
		return rejected(contract.Unauthorized, v.ledger, cause)
	default:
		return refused(contract.Unavailable, v.ledger, cause)
	}
}
