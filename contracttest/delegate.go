package contracttest

import (
	"cmp"
	"strings"
	"time"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Scope is what a member lets a delegate do.
type Scope struct {
	// Methods are each ledger/contract.method or ledger/contract.*, and Reads are prefixes of ledger/contract/rest.
	Methods, Reads []string
	// ValidFor is a year unless it is set.
	ValidFor time.Duration
	// Paired has each of its calls need a second key.
	Paired bool
}

// AddDelegate adds the delegate member/name on every ledger. Call, MayRead and MaySeeStatement then take that in place of a
// member, and Call takes member/name+name for two that sign together. A call that the keys do not cover ends as unauthorized.
func (n *Network) AddDelegate(delegate string, scope Scope) {
	n.t.Helper()
	expiresMs := n.nowMs + cmp.Or(scope.ValidFor, 365*24*time.Hour).Milliseconds()
	grant := &wire.Delegate{Methods: scope.Methods, Reads: scope.Reads, ExpiresMs: expiresMs, Paired: scope.Paired}
	n.changeDelegate(delegate, testbed.Adding(delegate, grant))
}

// RevokeDelegate revokes the delegate member/name on every ledger.
func (n *Network) RevokeDelegate(delegate string) {
	n.t.Helper()
	n.changeDelegate(delegate, testbed.Revoking(delegate))
}

func (n *Network) changeDelegate(delegate string, change *wire.DelegateQuery) {
	n.t.Helper()
	if err := request.CheckDelegates(&wire.Query{Delegates: change}); err != nil {
		n.t.Fatalf("contracttest: %s: %v", delegate, err)
	}
	for _, l := range n.ledgers {
		if fault := n.answer(&wire.Query{Ledger: l.Name, Signer: memberOf(delegate), Delegates: change}).Fault; fault != nil {
			n.t.Fatalf("contracttest: %s: %s", delegate, reason.Text(fault))
		}
	}
}

func memberOf(signer string) string {
	member, _, _ := strings.Cut(signer, "/")
	return member
}

// denial returns why a validator would not take a signed call, which its ledger would pass over in silence.
func (n *Network) denial(root *testbed.Ledger, signed []byte) error {
	call, err := request.ParseCall(testbed.Consortium, signed)
	keys := root.View().KeysAt(n.nowMs)
	for i := 0; err == nil && i < len(call.Signers); i++ {
		err = keys.Consent(call.Signers[i], call.Call, call.Claims[i].Signature)
	}
	return err
}
