package drive

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/scenario/canvass"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

const auditor = record.Auditor

// clients sends through the SDK, and writes down what happens.
type clients struct {
	genesis []byte
	signers map[string]client.Signer
	// main and spare share nothing, as if they ran on two machines.
	main, spare *client.Client
	// observers names each ledger's observer, if they have any. The spare client reads history and statements from them.
	observers map[string]string
	// afterCuts says that the run loses blocks. In any other, no call may wait for a port.
	afterCuts bool

	mu     sync.Mutex
	calls  []*record.Call
	reads  []*record.Read
	trials []record.Trial
}

func newClients(network string, genesis []byte, observed bool) (c *clients, err error) {
	c = &clients{genesis: genesis, signers: map[string]client.Signer{}}
	names := []string{auditor}
	for n := range institutions {
		names = append(names, member(n))
	}
	for _, name := range names {
		key, err := identity.ReadKey(filepath.Join(network, "members", name+".key"))
		if err != nil {
			return nil, err
		}
		c.signers[name] = client.Signer{Name: name, Key: key}
	}
	if c.main, err = c.connect(nil); err != nil {
		return nil, err
	}
	if observed {
		c.observers = map[string]string{}
		for _, ledger := range c.main.Trust().Ledgers() {
			c.observers[ledger] = ledger + "-o0"
		}
	}
	c.spare, err = c.connect(c.observers)
	return c, err
}

// connect returns a client that knows only the genesis, and one address of each ledger that has at most one founder left.
func (c *clients) connect(observers map[string]string) (*client.Client, error) {
	trust, err := receipt.FromGenesis(c.genesis)
	if err != nil {
		return nil, err
	}
	seeds := map[string][]string{}
	for _, ledger := range trust.Ledgers() {
		if c.main != nil && inBoth(trust.Validators(ledger), c.main.Trust().Validators(ledger)) <= 1 {
			seeds[ledger] = []string{c.main.Trust().Validators(ledger).Validators[0].ApiAddress}
		}
	}
	return client.New(client.Config{Trust: trust, Seeds: seeds, Observers: observers}), nil
}

func inBoth(a, b *wire.ValidatorSet) (n int) {
	for _, validator := range a.Validators {
		if seated(b, validator.Name) {
			n++
		}
	}
	return n
}

func seated(set *wire.ValidatorSet, name string) bool {
	return slices.ContainsFunc(set.Validators, func(v *wire.Validator) bool { return v.Name == name })
}

func (c *clients) close() {
	c.main.Close()
	c.spare.Close()
}

func (c *clients) request(call *record.Call, patience time.Duration) client.Call {
	request := client.Call{
		ID: call.ID, Method: call.Method, Args: []byte(call.Args), Deadline: call.Deadline, Patience: patience, DryRun: call.DryRun,
		Expires: call.Expires,
	}
	for _, name := range call.Signers {
		request.Signers = append(request.Signers, c.signers[name])
	}
	return request
}

// send submits a call, and waits until it is applied or has failed.
func (c *clients) send(ctx context.Context, via *client.Client, call *record.Call, patience time.Duration) *record.Send {
	request := c.request(call, patience)
	if call.Drafted {
		request = drafted(via, request)
	}
	return c.await(ctx, via, call, request)
}

// begin notes that a call is being sent.
func (c *clients) begin(call *record.Call) *record.Send {
	c.mu.Lock()
	defer c.mu.Unlock()
	send := &record.Send{Sent: time.Now()}
	call.Sends = append(call.Sends, send)
	if len(call.Sends) == 1 {
		c.calls = append(c.calls, call)
	}
	return send
}

func (c *clients) await(ctx context.Context, via *client.Client, call *record.Call, request client.Call) *record.Send {
	send := c.begin(call)
	pending := via.Submit(request)
	outcome, err := pending.Saved(ctx)
	for c.afterCuts && awaitsPorts(outcome) && ctx.Err() == nil { // The manual says to keep the id, and to send it again later.
		time.Sleep(time.Second)
		pending = via.Submit(request)
		outcome, err = pending.Saved(ctx)
	}
	send.Saved = time.Now()
	send.Verdict, send.Code, send.Reason = classify(err)
	if failure, ok := errors.AsType[*client.Error](err); ok {
		send.RetryAfter = failure.RetryAfter
	}
	if outcome != nil {
		send.Outcome, send.Receipt = outcome.Outcome, outcome.Statement.Receipt()
	}
	if _, err := pending.Applied(ctx); err == nil {
		send.Applied = time.Now()
	}
	return send
}

func awaitsPorts(outcome *client.Outcome) bool {
	return outcome != nil && outcome.Status == wire.Status_STATUS_TOO_OLD && outcome.Standing.GetFault() != nil
}

// drafted has each co-signer sign a file, and leaves only the submitter to sign.
func drafted(via *client.Client, call client.Call) client.Call {
	parties := client.New(client.Config{Trust: via.Trust().Clone()}) // A cut that is accepted meanwhile would stop their signing.
	defer parties.Close()
	draft := must(parties.Prepare(call))
	for _, signer := range call.Signers[1:] {
		must(draft, parties.Sign(signer, draft))
		draft = must(client.ParseDraft(via.Trust().Consortium(), must(draft.Marshal())))
	}
	return client.Call{Draft: draft, Signers: call.Signers[:1], Patience: call.Patience}
}

// must is for steps that need no network, and whose input is the driver's own.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// abandon submits a call from a client that then vanishes.
func (c *clients) abandon(ctx context.Context, call *record.Call, after time.Duration) error {
	via, err := c.connect(nil)
	if err != nil {
		return err
	}
	time.AfterFunc(after, via.Close)
	c.send(ctx, via, call, client.OneAttempt).Abandoned = true
	return nil
}

func (c *clients) read(via *client.Client, asker, key string, forbidden bool) {
	read, done := &record.Read{Key: key, Forbidden: forbidden, Sent: time.Now()}, make(chan struct{})
	via.GoRead(c.signers[asker], key, func(value json.RawMessage, err error) {
		read.Value, read.Done = string(value), time.Now()
		_, read.Code, _ = classify(err)
		close(done)
	})
	<-done
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reads = append(c.reads, read)
}

// readBack has the spare client read one of a call's keys on each of its ledgers, all at once.
func (c *clients) readBack(keys []string) {
	var readers sync.WaitGroup
	for _, key := range keys {
		readers.Go(func() { c.read(c.spare, auditor, key, false) })
	}
	readers.Wait()
}

// expect records a trial.
func (c *clients) expect(promise record.Promise, what, got string, want ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trials = append(c.trials, record.Trial{Promise: promise, What: what, Got: got, Want: want})
}

const succeeded = "success"

// answer is an error's code, or its text if it has none.
func answer(err error) string {
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return failure.Code
	}
	if failure, ok := errors.AsType[*connect.Error](err); ok {
		return failure.Code().String()
	}
	if err != nil {
		return err.Error()
	}
	return succeeded
}

func classify(err error) (verdict record.Verdict, code, reason string) {
	if err == nil {
		return record.Accepted, "", ""
	}
	code = "untyped"
	if failure, ok := errors.AsType[*client.Error](err); ok {
		code = failure.Code
	}
	return record.Verdict(canvass.Failure(err)), code, err.Error()
}
