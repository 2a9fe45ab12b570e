package client

import (
	"context"
	"slices"
	"strings"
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
// expiry, but no other scope. It ends when the member's key that added it does.
func (c *Client) AddDelegate(ctx context.Context, member Signer, ledger string, d Delegate) (receipt.Statement, error) {
	grant := &wire.Delegate{
		Name: d.Name, PublicKey: d.PublicKey, ExpiresMs: d.Expires.UnixMilli(), Paired: d.Paired,
		Methods: slices.Compact(slices.Sorted(slices.Values(d.Methods))), Reads: slices.Compact(slices.Sorted(slices.Values(d.Reads))),
		Branch: wire.BranchOf(c.Trust().CutDigest(ledger)),
	}
	answer, err := c.askOfDelegates(ctx, member, ledger, &wire.DelegateQuery{Action: &wire.DelegateQuery_Add{Add: grant}})
	return answer, asChange(err)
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
	sought := &wire.DelegateQuery_Find{Find: &wire.SoughtDelegate{Name: name, PublicKey: publicKey}}
	answer, err := c.askOfDelegates(ctx, member, ledger, &wire.DelegateQuery{Action: sought})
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
