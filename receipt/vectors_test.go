package receipt_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const vectorsPath = "testdata/vectors.json"

var update = flag.Bool("update", false, "rewrite "+vectorsPath+", which breaks every stored signature")

type object = map[string]any

func bytesOf(digest identity.Digest) []byte { return digest[:] }

// vectors is one example of everything that is signed or hashed, for clients in other languages. Bytes are base64.
func vectors() object {
	w := newWorld()
	id, alice, bob := w.genesis.ID, certifytest.Key("alice"), certifytest.Key("bob")
	call := &wire.Call{
		Version: 1, Consortium: id, Method: "cash/bank.transfer", Args: []byte(`{"amount":9223372036854775807}`),
		Signers: []string{"alice", "bob"}, Id: "d1", ExpiresMs: 1.8e12, DeadlineMs: 5000,
	}
	query := &wire.Query{
		Version: 1, Consortium: id, Ledger: "cash", Signer: "alice", Nonce: []byte("0123456789abcdef"), ExpiresMs: 1.8e12,
		Keys: []string{"bank/balance/a"}, Calls: []*wire.CallRef{{Submitter: "alice", Id: "d1"}},
	}
	removal := &wire.Proposal_Member{Member: &wire.Member{Name: "bob"}}
	proposal := &wire.Proposal{Version: 1, Consortium: id, Ledger: "cash", Change: removal}
	permit := &wire.Permit{Version: 1, Consortium: id, Ledger: "cash", Signer: "alice", Method: "History", ExpiresMs: 1.8e12}
	agreed := request.CallDigest(must(proto.Marshal(call)))
	example := w.receipt("cash", 0, 5)
	asJSON := func(r *wire.Receipt) json.RawMessage { return must(receipt.Marshal(r)) }
	return object{
		"genesis":    w.genesis.Bytes,
		"consortium": id,
		"seeds":      object{"alice": alice.Seed(), "bob": bob.Seed()},
		"call": object{
			"encoded":        must(proto.Marshal(call)),
			"digest":         agreed[:],
			"attempt2Digest": bytesOf(request.SignerDigest(agreed, 0, 2)),
			"intent":         bytesOf(request.Intent(call)),
			"signedAttempt2": must(request.SignCall(call, 2, alice, bob)),
		},
		"query": object{
			"encoded": must(proto.Marshal(query)),
			"digest":  bytesOf(request.QueryDigest(must(proto.Marshal(query)))),
			"signed":  must(request.SignQuery(query, alice)),
		},
		"decree":        must(request.SignDecree(proposal, alice)),
		"signedPermit":  must(proto.Marshal(must(request.SignPermit(permit, alice)))),
		"readingDigest": bytesOf(request.ReadingDigest(id, "cash", 7, 1.8e12)),
		"header": object{
			"encoded": example.Certificate.Header, "digest": bytesOf(certify.HeaderDigest(example.Certificate.Header)),
		},
		"leaf": object{
			"encoded": example.Proof.Leaf, "salt": example.Proof.Salt,
			"hash": bytesOf(merkle.LeafHash(example.Proof.Salt, example.Proof.Leaf)),
		},
		"receipts": object{
			"bls": asJSON(example), "blsAfterTwoHandovers": asJSON(w.receipt("cash", 2, 30)),
			"ed25519": asJSON(w.receipt("fx", 0, 5)), "ed25519AfterTwoHandovers": asJSON(w.receipt("fx", 2, 30)),
		},
	}
}

func TestSignedBytesHaveNotChanged(t *testing.T) {
	got := append(must(json.MarshalIndent(vectors(), "", "  ")), '\n')
	if *update {
		if err := os.WriteFile(vectorsPath, got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(got, must(os.ReadFile(vectorsPath))) {
		t.Errorf("something that is signed differs from %s, so it needs a new format version", vectorsPath)
	}
}
