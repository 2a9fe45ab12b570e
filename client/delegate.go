package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// Delegate is a key that a member has given to one of its staff or its programs. It signs as Signer{Name: member, Key: its key}.
// Each ledger keeps its own list, and a tree runs only on ledgers that have the key.
type Delegate struct {
	// Name is what receipts show.
	Name string
	// PublicKey is as identity.PublicKey gives it.
	PublicKey []byte
	// Methods are those with which it may begin a tree: ledger/contract.method, or ledger/contract.* for all of a contract's.
	Methods []string
	// Reads are prefixes of ledger/contract/rest. It may read what its member may under those.
	Reads   []string
	Expires time.Time
	// Paired has each of its calls need a second key of the member's. See [Draft.Countersign].
	Paired bool
	// Suspended is set in a listing if the ledger has had a cut since the key was added. That may have lost its revocation, so it
	// works only once it has been added again.
	Suspended bool
}

// AddDelegate gives a key its scope on one ledger, under the member's own key. Adding it again is safe, and may give it a later
// expiry, but no other scope. It ends when the member's key that added it does. It first does what [Client.ClearKey] does.
func (c *Client) AddDelegate(
	ctx context.Context, member Signer, ledger string, d Delegate, without ...string,
) (receipt.Statement, error) {
	if err := request.CheckDelegates(&wire.Query{Delegates: c.adding(ledger, d)}); err != nil {
		return receipt.Statement{}, newError(ErrInvalid, contract.Invalid, "", err)
	}
	cleared, err := c.ClearKey(ctx, member, d.PublicKey, without...)
	if err != nil {
		return receipt.Statement{}, err
	}
	return cleared.Add(ctx, ledger, d)
}

func (c *Client) adding(ledger string, d Delegate) *wire.DelegateQuery {
	return &wire.DelegateQuery{Action: &wire.DelegateQuery_Add{Add: &wire.Delegate{
		Name: d.Name, PublicKey: d.PublicKey, ExpiresMs: d.Expires.UnixMilli(), Paired: d.Paired,
		Methods: slices.Compact(slices.Sorted(slices.Values(d.Methods))), Reads: slices.Compact(slices.Sorted(slices.Values(d.Reads))),
		Branch: wire.BranchOf(c.Trust().CutDigest(ledger)),
	}}}
}

// ClearedKey is one that no ledger had revoked when they were all asked. Use it at once.
type ClearedKey struct {
	client *Client
	member Signer
	key    []byte
	heard  []string
}

// ClearKey asks every ledger whether the member has revoked a key there, since one may have missed that, or lost it in a cut. It
// fails if any has, or if one does not answer that has not been expelled and is not among those to go without.
func (c *Client) ClearKey(ctx context.Context, member Signer, publicKey []byte, without ...string) (*ClearedKey, error) {
	asking, stop := context.WithCancel(ctx)
	defer stop()
	var revokedOn atomic.Pointer[string]
	roll := c.AskEveryLedger(asking, member, without, func(ctx context.Context, ledger string) (uint64, error) {
		answer, err := c.askOfDelegates(ctx, member, ledger, seeking("", publicKey))
		if err != nil {
			return 0, err
		}
		if answer.GetAnswer().Delegates.GetRevoked() {
			revokedOn.CompareAndSwap(nil, &ledger)
			stop()
		}
		return answer.Header().Height, nil
	})
	if ledger := revokedOn.Load(); ledger != nil {
		return nil, newError(ErrInvalid, contract.Invalid, *ledger, fmt.Errorf(
			"%s has revoked that key on %s, so it is added nowhere: revoke it again, and make a new one", member.Name, *ledger))
	}
	if err := roll.Err("the key is added nowhere, since it may have been revoked on"); err != nil {
		return nil, err
	}
	return &ClearedKey{c, member, slices.Clone(publicKey), roll.Answered}, nil
}

// Heard reports whether a ledger has answered. The key can be added only on those that have.
func (k *ClearedKey) Heard(ledger string) bool { return slices.Contains(k.heard, ledger) }

// Add is AddDelegate for the key that has been cleared, and does not ask the other ledgers again.
func (k *ClearedKey) Add(ctx context.Context, ledger string, d Delegate) (receipt.Statement, error) {
	if !bytes.Equal(d.PublicKey, k.key) {
		return receipt.Statement{}, newError(ErrInvalid, contract.Invalid, "", errors.New("that is not the key that was cleared"))
	}
	if !k.Heard(ledger) && slices.Contains(k.client.Trust().Ledgers(), ledger) {
		return receipt.Statement{}, refused(contract.Unavailable, ledger, errors.New("it has been expelled or passed over"))
	}
	answer, err := k.client.askOfDelegates(ctx, k.member, ledger, k.client.adding(ledger, d))
	return answer, asChange(err)
}

// RevokeDelegateEverywhere ends a key on every ledger that it can. It then fails, and names the rest, unless each of those has
// been expelled or is among those to go without. That includes any ledger that another has registered, and that the client does
// not know.
func (c *Client) RevokeDelegateEverywhere(ctx context.Context, member Signer, publicKey []byte, without ...string) error {
	var revoked atomic.Bool
	roll := c.AskEveryLedger(ctx, member, without, func(ctx context.Context, ledger string) (uint64, error) {
		answer, err := c.RevokeDelegate(ctx, member, ledger, publicKey)
		if err != nil {
			return 0, err
		}
		revoked.Store(true)
		return answer.Header().Height, nil
	})
	if len(roll.Missing) == 0 && !revoked.Load() {
		return newError(ErrInvalid, contract.Invalid, "", errors.New("the key was revoked on no ledger"))
	}
	return roll.Err("the key is not known to be revoked on")
}

func seeking(name string, publicKey []byte) *wire.DelegateQuery {
	return &wire.DelegateQuery{Action: &wire.DelegateQuery_Find{Find: &wire.SoughtDelegate{Name: name, PublicKey: publicKey}}}
}

// RevokeDelegate ends a key on one ledger for good, whether or not it is there. Once it returns, no call that the key has signed
// commits at that root. After an error the key may still work, so ask again.
func (c *Client) RevokeDelegate(ctx context.Context, member Signer, ledger string, publicKey []byte) (receipt.Statement, error) {
	answer, err := c.askOfDelegates(ctx, member, ledger, &wire.DelegateQuery{Action: &wire.DelegateQuery_Revoke{Revoke: publicKey}})
	return answer, asChange(err)
}

// Delegates lists a member's delegates on one ledger, by name, with some that have expired. A delegate is shown only itself.
func (c *Client) Delegates(ctx context.Context, signer Signer, ledger string) ([]Delegate, error) {
	answer, err := c.askOfDelegates(ctx, signer, ledger, &wire.DelegateQuery{Action: &wire.DelegateQuery_List{List: true}})
	if err != nil {
		return nil, err
	}
	return delegatesIn(answer), nil
}

// FindDelegate returns the delegates that have a name or a key, either of which may be empty, and whether that key has been
// revoked. It needs the member's own key, and does not wait behind the delegates' own queries.
func (c *Client) FindDelegate(
	ctx context.Context, member Signer, ledger, name string, publicKey []byte,
) (found []Delegate, revoked bool, _ error) {
	answer, err := c.askOfDelegates(ctx, member, ledger, seeking(name, publicKey))
	if err != nil {
		return nil, false, err
	}
	return delegatesIn(answer), answer.GetAnswer().Delegates.GetRevoked(), nil
}

func (c *Client) askOfDelegates(
	ctx context.Context, signer Signer, ledger string, action *wire.DelegateQuery,
) (receipt.Statement, error) {
	query := &wire.Query{Delegates: action}
	if err := request.CheckDelegates(query); err != nil {
		return receipt.Statement{}, newError(ErrInvalid, contract.Invalid, "", err)
	}
	return c.query(ctx, ledger, signer, query)
}

func delegatesIn(answer receipt.Statement) (delegates []Delegate) {
	for _, d := range answer.GetAnswer().Delegates.GetDelegates() {
		delegates = append(delegates, Delegate{
			Name: d.Name, PublicKey: d.PublicKey, Methods: d.Methods, Reads: d.Reads, Expires: time.UnixMilli(d.ExpiresMs).UTC(),
			Paired: d.Paired, Suspended: d.Branch != wire.BranchOf(answer.Header().AfterCut()),
		})
	}
	slices.SortFunc(delegates, func(a, b Delegate) int { return strings.Compare(a.Name, b.Name) })
	return delegates
}
