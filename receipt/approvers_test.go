package receipt_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const approverVectorsFile = "testdata/approvers.json"

// The TypeScript SDK must take and refuse the same cuts.
func TestOnlyApproversCutALedgerThatIsKnownToHaveThem(t *testing.T) {
	w := newWorld()
	chain := w.chains["cash"]
	nodes, kept := chain.Committees[len(chain.Handovers)], uint64(len(chain.Certificates))
	_, ofEpochBefore := chain.Cut(kept, &wire.Cut{}, nodes.Rotate())

	enrolled := nodes.Rotate()
	approvers := nodes.Rotate()
	for seat, v := range enrolled.Set.Validators {
		key := certifytest.Key(v.Name + "/approver")
		enrolled.Set.Validators[seat] = v.WithApprover(must(identity.PublicKey(key)))
		approvers.Keys[seat].Node = key
	}
	chain.HandOver(&wire.Header{TimeMs: 1.9e12, LeafRoot: w.root[:]}, enrolled)
	_, byNodeKeys := chain.Cut(kept, &wire.Cut{}, enrolled.Rotate())
	byApprovers := proto.CloneOf(byNodeKeys)
	byApprovers.Handovers[len(chain.Handovers)] = approvers.SignCut(cut.Certificate(byNodeKeys).Header, certify.Majority(nodes.Set))

	type vector struct {
		Cut   json.RawMessage `json:"cut"`
		Taken bool            `json:"taken"`
	}
	var vectors struct {
		Checkpoint json.RawMessage `json:"checkpoint"`
		Cuts       []vector        `json:"cuts"`
	}
	vectors.Checkpoint = must(w.trusting(chain.Handovers).Checkpoint())
	for _, file := range []*wire.Succession{ofEpochBefore, byNodeKeys, byApprovers} {
		_, offered := errors.AsType[*receipt.UnacceptedError](w.trusting(chain.Handovers).Follow("cash", file.Handovers))
		err := w.trusting(chain.Handovers).Accept(file)
		require.Equal(t, file == byApprovers, offered)
		require.Equal(t, file == byApprovers, err == nil, err)
		vectors.Cuts = append(vectors.Cuts, vector{must(protojson.Marshal(file)), err == nil})
	}
	text := must(json.Marshal(vectors))
	if *update {
		require.NoError(t, os.WriteFile(approverVectorsFile, append(text, '\n'), 0o600))
	}
	require.JSONEq(t, string(must(os.ReadFile(approverVectorsFile))), string(text))
}
