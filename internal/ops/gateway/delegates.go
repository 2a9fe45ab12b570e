package gateway

import (
	"encoding/hex"
	"errors"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/staff"
	"harbourline.example/calltree/internal/ops/view"
)

func (g *gateway) staffOf(r *request) staff.Staff {
	of := staff.Staff{Client: g.Client, Member: r.signer, Without: r.query["without"]}
	if r.query.Has("ledger") {
		of.Ledgers = []string{r.required("ledger")}
	}
	return of
}

func (g *gateway) delegates(r *request) (any, error) {
	of := g.staffOf(r)
	if r.err != nil {
		return nil, r.err
	}
	rows, err := of.List(r.ctx)
	if err != nil {
		return nil, err
	}
	return struct {
		Delegates []*staff.Listed `json:"delegates"`
	}{rows}, nil
}

// namedKey is how a request names a delegate.
type namedKey struct {
	Name      string `json:"name"`
	PublicKey string `json:"public_key"`
}

func (n namedKey) key(r *request) []byte {
	key, err := hex.DecodeString(n.PublicKey)
	if err != nil {
		r.fail("public_key must be in hex: %v", err)
	}
	if n.Name == "" {
		r.fail("the delegate has no name")
	}
	return key
}

func (g *gateway) addDelegate(r *request) (any, error) {
	var asked struct {
		namedKey  `json:",inline"`
		Methods   []string `json:"methods"`
		Reads     []string `json:"reads"`
		ExpiresMs int64    `json:"expires_ms"`
		Paired    bool     `json:"paired"`
	}
	r.decode(&asked)
	of, key := g.staffOf(r), asked.key(r)
	if r.err != nil {
		return nil, r.err
	}
	return changed(of.Add(r.ctx, client.Delegate{
		Name: asked.Name, PublicKey: key, Methods: asked.Methods, Reads: asked.Reads, Expires: time.UnixMilli(asked.ExpiresMs),
		Paired: asked.Paired,
	}))
}

func (g *gateway) revokeDelegate(r *request) (any, error) {
	var asked namedKey
	r.decode(&asked)
	of, key := g.staffOf(r), asked.key(r)
	if r.err != nil {
		return nil, r.err
	}
	return changed(of.Revoke(r.ctx, asked.Name, key))
}

// changed says what each ledger has done, even if some have failed.
func changed(changes []staff.Change, err error) (any, error) {
	if len(changes) == 0 {
		return nil, err
	}
	body := struct {
		Ledgers []staff.Change `json:"ledgers"`
		*problem
	}{Ledgers: changes}
	if failure, ok := errors.AsType[*client.Error](err); ok {
		body.problem = &problem{Error: view.KindOf(failure), Code: failure.Code, Reason: failure.Reason}
	}
	return body, err
}
