package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// GoRead reads the committed value of ledger/contract/rest, and calls done once, as Callbacks are called. The value is
// nil if there is no such key. Reads are ordered and certified, so they are fresh; those made close together travel as
// one query. With no answer within DefaultPatience, the read is refused as unavailable.
func (c *Client) GoRead(signer Signer, key string, done func(value json.RawMessage, err error)) {
	c.read(signer, key, c.patientFor(DefaultPatience), func(_ receipt.Statement, value json.RawMessage, err error) {
		done(value, err)
	})
}

// Read is GoRead for several keys, which may be on different ledgers. It returns their values in order, or the first
// error. It waits until the context's deadline, if it has one.
func (c *Client) Read(ctx context.Context, signer Signer, keys ...string) (texts []json.RawMessage, err error) {
	values, err := c.ReadValues(ctx, signer, keys...)
	for _, value := range values {
		texts = append(texts, value.JSON)
	}
	return texts, err
}

// ReadValues is Read with the place in its ledger's history at which each value was read.
func (c *Client) ReadValues(ctx context.Context, signer Signer, keys ...string) ([]Value, error) {
	futures, wait := make([]*future[Value], len(keys)), c.patience(ctx)
	for i, key := range keys {
		ledger, _, _ := strings.Cut(key, "/")
		futures[i] = newFuture[Value](c, ledger)
		c.read(signer, key, wait, func(answer receipt.Statement, text json.RawMessage, err error) {
			value := Value{Key: key, JSON: text}
			if err == nil {
				value.At = momentAfter(answer)
			}
			futures[i].resolve(value, err)
		})
	}
	values := make([]Value, len(keys))
	for i, result := range futures {
		var err error
		if values[i], err = result.wait(ctx); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func splitKey(key string) (ledger, rest string, _ error) {
	ledger, rest, _ = strings.Cut(key, "/")
	if err := request.CheckKey(rest); err != nil {
		return "", "", rejected(contract.Invalid, "", fmt.Errorf("%.200q is not ledger/contract/rest: %w", key, err))
	}
	return ledger, rest, nil
}

func (c *Client) read(signer Signer, key string, wait patience, done func(receipt.Statement, json.RawMessage, error)) {
	ledger, rest, err := splitKey(key)
	if err != nil {
		done(receipt.Statement{}, nil, err)
		return
	}
	c.ask(ledger, signer, &question{key: rest, wait: wait, done: func(answer receipt.Statement, n int, err error) {
		if err != nil {
			done(answer, nil, err)
			return
		}
		switch value := answer.GetAnswer().Values[n]; {
		case value.GetFault() != nil:
			done(answer, nil, faultError(value.Fault))
		case len(value.GetJson()) == 0:
			done(answer, nil, nil)
		default:
			done(answer, value.Json, nil)
		}
	}})
}

// Status returns what a root ledger has certified about a submitter's call, for one of its signers or an auditor.
// The error is about asking, and says nothing of the call. The outcome's Err is about the call, which may be running or unknown.
// For a commit, it waits up to three seconds to hear that it is applied. If Applied is still false, that has not been confirmed.
// It also asks the commit's ports, as Fate does.
func (c *Client) Status(ctx context.Context, signer Signer, ledger, submitter, id string) (*Outcome, error) {
	outcomes, err := c.Statuses(ctx, signer, ledger, submitter, id)
	if err != nil {
		return nil, err
	}
	return c.Fate(ctx, signer, outcomes[0]), nil
}

// Statuses asks only the root, about up to 1,000 ids in one query, or in several if their outcomes are too large for one answer.
// Those of one answer share a statement, so a receipt of any of them shows them all. Fate adds the word of a commit's ports.
func (c *Client) Statuses(ctx context.Context, signer Signer, ledger, submitter string, ids ...string) ([]*Outcome, error) {
	if len(ids) > limits.QueryItems {
		return nil, rejected(contract.Invalid, "", fmt.Errorf("there are %d ids, and the limit is %d", len(ids), limits.QueryItems))
	}
	query := new(wire.Query)
	for _, id := range ids {
		call := &wire.CallRef{Submitter: submitter, Id: id}
		if err := request.CheckCallRef(call); err != nil {
			return nil, rejected(contract.Invalid, "", err)
		}
		query.Calls = append(query.Calls, call)
	}
	ask := func(ctx context.Context) (receipt.Statement, error) { return c.query(ctx, ledger, signer, query) }
	outcomes, err := c.confirmed(ctx, ask)
	if failure, _ := errors.AsType[*Error](err); failure == nil || failure.certified != reason.AnswerTooLarge || len(ids) < 2 {
		return outcomes, err
	}
	for half := range slices.Chunk(ids, (len(ids)+1)/2) {
		some, err := c.Statuses(ctx, signer, ledger, submitter, half...)
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, some...)
	}
	return outcomes, nil
}

// query asks a question that travels alone, and waits for its answer.
func (c *Client) query(ctx context.Context, ledger string, signer Signer, alone *wire.Query) (receipt.Statement, error) {
	result := newFuture[receipt.Statement](c, ledger)
	done := func(answer receipt.Statement, _ int, err error) { result.resolve(answer, err) }
	c.ask(ledger, signer, &question{alone: alone, wait: c.patience(ctx), done: done})
	return result.wait(ctx)
}

func (c *Client) ask(ledger string, signer Signer, q *question) {
	if err := signer.check(); err != nil {
		q.fail(rejected(contract.Invalid, "", err))
		return
	}
	public, err := identity.PublicKey(signer.Key) // Not on the ledger's loop, since even this may ask an HSM.
	if err != nil {
		q.fail(refused(CodeSigner, "", err))
		return
	}
	q.signer, q.public = signer, string(public)
	if err := c.post(ledger, func(r *route, now time.Time) { r.queries.add(now, q) }); err != nil {
		q.fail(err)
	}
}

// Enact submits an encoded Decree, and waits for its ledger's certified answer.
func (c *Client) Enact(ctx context.Context, decree []byte) error {
	parsed, err := request.ParseDecree(c.Trust().Consortium(), decree)
	if err != nil {
		return rejected(contract.Invalid, "", err)
	}
	result := newFuture[struct{}](c, parsed.Ledger)
	q := &question{wait: c.patience(ctx), done: func(_ receipt.Statement, _ int, err error) { result.resolve(struct{}{}, err) }}
	item := &wire.Item{Signed: &wire.Item_Decree{Decree: decree}}
	send := func(r *route, now time.Time) { r.queries.send(now, parsed.Digest, item, []*question{q}) }
	if err := c.post(parsed.Ledger, send); err != nil {
		return err
	}
	_, err = result.wait(ctx)
	return err
}
