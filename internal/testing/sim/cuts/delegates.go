package cuts

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// In a world with delegates, a clerk signs every deal, and its member renews it on a ledger that has been cut. The member also
// grants temporary keys, and soon revokes them. A thief has those keys and every grant, and keeps trying both. Once a ledger has
// confirmed a revocation, even in a block that is then lost, that key must start nothing there.

const (
	clerk = submitter + "/clerk"
	// temporary begins the names of those keys, and the ids of the calls that they sign.
	temporary = "temporary-"
)

// staff is what the member and the thief have of one ledger's delegates.
type staff struct {
	// grants has the signed grant of each temporary key.
	grants [][]byte
	// revoked counts the keys whose revocations have been confirmed, which are the oldest. revocation is the digest of the next.
	revoked    int
	revocation string
}

func temporaryKey(number int) string { return fmt.Sprintf("%s/%s%d", submitter, temporary, number) }

func (w *world) sign(r *replica, call *wire.Call, attempt uint32) []byte {
	if !w.Delegates {
		return r.SignCall(call, attempt)
	}
	call.Cut = r.View().SignedCut
	return testbed.SignCallAs(call, attempt, clerk)
}

func (w *world) manageStaff(n *node, payload *wire.Payload) {
	view := n.View()
	ask := func(change *wire.DelegateQuery) []byte {
		signed := testbed.SignQuery(&wire.Query{Ledger: n.name, Signer: submitter, ExpiresMs: w.nowMs() + 600_000, Delegates: change})
		payload.Queries = append(payload.Queries, signed)
		return signed
	}
	grant := func(delegate string) []byte {
		scope := &wire.Delegate{ExpiresMs: testbed.StartMs + 3_600_000, Branch: wire.BranchOf(view.CutDigest)}
		scope.Methods = []string{n.name + "/" + contractName + "." + request.AnyMethod}
		return ask(testbed.Adding(delegate, scope))
	}
	switch _, err := view.KeysAt(w.nowMs()).Scope(submitter, testbed.KeyOf(clerk)); {
	case err != nil && w.chance(30):
		w.tally["renewals after a cut"] += min(int(view.Cuts), 1)
		grant(clerk)
	case !w.stormy() || !w.chance(10):
	case n.revoked == len(n.grants):
		n.grants = append(n.grants, grant(temporaryKey(n.revoked)))
	default:
		signed := ask(testbed.Revoking(temporaryKey(n.revoked)))
		n.revocation = string(must(request.ParseQuery(testbed.Consortium, signed)).AnswerName(false))
	}
	if len(n.grants) > 0 && w.stormy() && w.chance(30) {
		number := max(len(n.grants)-1-w.IntN(4), 0)
		call := &wire.Call{
			Method: n.name + "/" + contractName + ".probe", Signers: []string{submitter}, ExpiresMs: w.nowMs() + 1000, Cut: view.SignedCut,
			Id: fmt.Sprintf("%s%d-%d", temporary, number, w.tick),
		}
		payload.Queries = append(payload.Queries, n.grants[number])
		payload.Calls = append(payload.Calls, testbed.SignCallAs(call, 1, temporaryKey(number)))
		if number < n.revoked {
			w.tally["calls with revoked keys"]++
		}
	}
}

// judgeStaff follows each block of a ledger's present validators. A block takes its calls before its queries.
func (w *world) judgeStaff(n *node) {
	leaves := n.history[len(n.history)-1].leaves
	for _, leaf := range leaves {
		var number, tick int
		id, probes := strings.CutPrefix(leaf.GetOutcome().GetId(), temporary)
		if !probes {
			continue
		}
		must(fmt.Sscanf(id, "%d-%d", &number, &tick))
		w.tally["calls with temporary keys"]++
		if number < n.revoked && tick == w.tick && w.breach == nil {
			w.breach = fmt.Errorf("%s has taken a call of %s, after confirming its revocation", n.name, temporaryKey(number))
		}
	}
	if slices.ContainsFunc(leaves, func(leaf ledger.Leaf) bool {
		return leaf.GetAnswer().GetDelegates().GetRevoked() && string(leaf.GetAnswer().Digest) == n.revocation
	}) {
		n.revoked, n.revocation = n.revoked+1, ""
	}
}
