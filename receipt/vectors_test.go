package receipt_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/anchor"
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
		Version: 2, Consortium: id, Method: "cash/bank.transfer", Args: []byte(`{"amount":9223372036854775807}`),
		Signers: []string{"alice", "bob"}, Id: "d1", ExpiresMs: 1.8e12, DeadlineMs: 5000,
	}
	query := &wire.Query{
		Version: 2, Consortium: id, Ledger: "cash", Signer: "alice", Nonce: []byte("0123456789abcdef"), ExpiresMs: 1.8e12,
		Keys: []string{"bank/balance/a"}, Calls: []*wire.CallRef{{Submitter: "alice", Id: "d1"}},
	}
	removal := &wire.Proposal_Member{Member: &wire.Member{Name: "bob"}}
	proposal := &wire.Proposal{Version: 2, Consortium: id, Ledger: "cash", Change: removal}
	permit := &wire.Permit{Version: 2, Consortium: id, Ledger: "cash", Signer: "alice", Method: "History", ExpiresMs: 1.8e12}
	agreed := request.CallDigest(must(proto.Marshal(call)))
	batch := []identity.Digest{request.SignerDigest(agreed, 0, 1), request.SignerDigest(agreed, 0, 2), agreed}
	batchSignature, paths, err := identity.SignBatch(alice, batch)
	example := w.saved("cash", 5)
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
		"batch": object{
			"digests": [][]byte{batch[0][:], batch[1][:], batch[2][:]}, "paths": paths,
			"signature": must(batchSignature, err).Signature,
		},
		"query": object{
			"encoded": must(proto.Marshal(query)),
			"digest":  bytesOf(request.QueryDigest(must(proto.Marshal(query)))),
			"signed":  must(request.SignQuery(query, alice)),
		},
		"decree":        must(request.SignDecree(proposal, alice)),
		"signedPermit":  must(proto.Marshal(must(request.SignPermit(permit, alice)))),
		"readingDigest": bytesOf(request.ReadingDigestIn(2, id, "cash", 7, 1.8e12)),
		"header": object{
			"encoded": example.Certificate.Header, "digest": bytesOf(certify.HeaderDigest(example.Certificate.Header)),
		},
		"leaf": object{
			"encoded": example.Proof.Leaf, "salt": example.Proof.Salt,
			"hash": bytesOf(merkle.LeafHash(example.Proof.Salt, example.Proof.Leaf)),
		},
		"receipts": object{
			"bls": asJSON(example), "blsAfterTwoHandovers": asJSON(w.saved("cash", 30)),
			"ed25519": asJSON(w.saved("fx", 5)), "ed25519AfterTwoHandovers": asJSON(w.saved("fx", 30)),
		},
		"renewedReceipts": object{"bls": asJSON(w.renewed("cash", 5)), "ed25519": asJSON(w.renewed("fx", 5))},
		"afterHandovers":  afterHandovers(),
	}
}

// afterHandovers gives the verdicts of a verifier that has seen two handovers. The ledger began format 2 at height 4.
func afterHandovers() object {
	w := switchedWorld(4)
	verdict := func(want string, given *wire.Receipt) object {
		given.Handovers = nil
		return object{"verdict": want, "receipt": json.RawMessage(must(receipt.Marshal(given)))}
	}
	borrowed := w.receipt("fx", 0, 5)
	borrowed.Anchor = w.renewed("fx", 5).Anchor
	return object{"checkpoint": json.RawMessage(must(w.informed().Checkpoint())), "cases": object{
		"format 1, before the switch":                   verdict("genuine", w.saved("fx", 3)),
		"renewed, under the larger peak":                verdict("genuine", w.renewed("fx", 6)),
		"renewed, under the smaller peak":               verdict("genuine", w.renewed("fx", 9)),
		"a header that is a peak":                       verdict("genuine", w.saved("fx", 19)),
		"the handover itself":                           verdict("genuine", w.saved("fx", 20)),
		"not renewed":                                   verdict("unanchored", w.saved("fx", 5)),
		"with another header's anchor":                  verdict("false", borrowed),
		"in the place of a peak":                        verdict("false", w.receipt("fx", 1, 19)),
		"in the place of the handover":                  verdict("false", w.receipt("fx", 1, 20)),
		"format 2, before the switch":                   verdict("false", w.receipt("fx", 0, 3)),
		"format 1, after the switch":                    verdict("false", w.forged("fx", 0, 1, 4)),
		"format 1, by the keys of an epoch of format 2": verdict("false", w.forged("fx", 1, 1, 3)),
	}}
}

func readVectors[T any](path string) (vectors T) {
	must(0, json.Unmarshal(must(os.ReadFile(path)), &vectors))
	return vectors
}

func TestTheVerdictsInTheVectors(t *testing.T) {
	given := readVectors[struct {
		AfterHandovers struct {
			Checkpoint json.RawMessage
			Cases      map[string]struct {
				Verdict string
				Receipt json.RawMessage
			}
		}
	}](vectorsPath).AfterHandovers
	trust := must(receipt.FromCheckpoint(given.Checkpoint))
	causes := map[string]error{"genuine": nil, "unanchored": receipt.ErrUnanchored, "false": anchor.ErrFalse}
	for name, c := range given.Cases {
		if _, err := trust.Verify(must(receipt.Unmarshal(c.Receipt))); !errors.Is(err, causes[c.Verdict]) {
			t.Errorf("%s: got %v, want it %s", name, err, c.Verdict)
		}
	}
}

// The vectors of format 1 are never made again.
func TestWhatFormat1SignedIsStillRead(t *testing.T) {
	old := readVectors[struct {
		Genesis  []byte
		Call     struct{ Encoded, Digest []byte }
		Query    struct{ Encoded, Digest []byte }
		Receipts map[string]json.RawMessage
	}]("testdata/vectors-1.json")
	if !bytes.Equal(bytesOf(request.CallDigest(old.Call.Encoded)), old.Call.Digest) ||
		!bytes.Equal(bytesOf(request.QueryDigest(old.Query.Encoded)), old.Query.Digest) {
		t.Error("a request of format 1 has another digest")
	}
	trust := must(receipt.FromGenesis(old.Genesis))
	for _, name := range []string{"bls", "blsAfterTwoHandovers", "bls", "ed25519", "ed25519AfterTwoHandovers", "ed25519"} {
		statement, err := trust.Verify(must(receipt.Unmarshal(old.Receipts[name])))
		if err != nil || statement.GetOutcome().GetId() != "d2" {
			t.Errorf("%s: %v, %v", name, statement.Leaf, err)
		}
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
