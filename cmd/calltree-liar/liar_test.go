package main

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

// A liar whose lies fell at the first hurdle would make every fault run pass. These tests show that they do not.

var (
	consortium = []byte("a consortium")
	cash       = certifytest.New("cash", wire.Scheme_SCHEME_BLS)
)

func seated(t *testing.T) *liar {
	l, err := newLiar(validator.Config{
		Genesis: &genesis.File{ID: consortium}, Ledger: &wire.LedgerGenesis{Validators: cash.Set}, Keys: cash.Keys[0],
	})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestEveryLieOfTheScenarioIsTold(t *testing.T) {
	if told := slices.Sorted(maps.Keys(lies)); !slices.Equal(told, slices.Sorted(slices.Values(fault.Lies))) {
		t.Fatalf("it tells %v", told)
	}
}

func TestAShareThatTravelsAloneIsForged(t *testing.T) {
	message := &relaypb.Message{Share: &relaypb.Share{Digest: []byte("a digest")}}
	if (&forger{liar: seated(t)}).relay(mesh.Key{}, message); len(message.Share.Signature) == 0 {
		t.Fatal("the share has no false signature")
	}
}

func TestOnlyItsCertificateGivesAForgedDecisionAway(t *testing.T) {
	f, from := &forger{liar: seated(t)}, stream.New(&wire.ValidatorSet{Ledger: "fx"})
	for range 50 {
		before := from.SentChain
		from.Open(0).Aborts = []uint64{7}
		batch := from.Seal(nil, limits.Format, 0, 0, 0)[0]
		head := &wire.Proof{Leaf: encode(&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: from.Head()}})}
		root := merkle.New([][32]byte{merkle.LeafHash(nil, head.Leaf)}).Root()
		d := &wire.Delivery{
			Certificate: cash.Seal(consortium, &wire.Header{LeafRoot: root[:]}),
			Head:        head, First: batch.Sequence, Batches: [][]byte{batch.Bytes},
		}
		f.delivery(d)
		parcel, err := stream.Prove(d, consortium, "fx")
		if err != nil || parcel.Links(batch.Sequence-1, before) == nil {
			continue
		}
		var forged ledgerpb.Batch
		if err := proto.Unmarshal(d.Batches[0], &forged); err != nil || !slices.Equal(forged.Commits, []uint64{7}) {
			t.Fatalf("the abort was not reversed: %v", &forged)
		}
		if _, err := certify.Open(certify.NewVerifier(), consortium, cash.Set, d.Certificate); err == nil {
			t.Fatal("one validator made a certificate")
		}
		return
	}
	t.Fatal("no forgery got as far as its certificate")
}

func TestSecondVotesAreWellSigned(t *testing.T) {
	hash := sha256.Sum256([]byte("a block"))
	statement := &simplexpb.Statement{Kind: simplexpb.Kind_KIND_FINALIZE, Slot: 5, Height: 3, Hash: hash[:]}
	message := &simplexpb.Message{Version: limits.OrderVersion, Finalize: &simplexpb.Vote{Statement: statement}}
	seated(t).voteOtherwise(message)
	if _, err := replica.Decode(encode(message)); err != nil || bytes.Equal(statement.Hash, hash[:]) {
		t.Fatalf("%v: %v", message, err)
	}
	for _, vote := range []*simplexpb.Vote{message.Finalize, message.Skip} {
		signature := &wire.Signature{PublicKey: cash.Set.Validators[0].NodeKey, Signature: vote.Signature}
		if !(identity.Claim{Digest: replica.Digest(consortium, "cash", vote.Statement), Signature: signature}).Valid() {
			t.Errorf("%v is badly signed", vote.Statement)
		}
	}
}

func TestMuchGarbageStillDecodes(t *testing.T) {
	truth := &wire.Payload{Version: 1, Deliveries: []*wire.Delivery{{First: 9, Head: &wire.Proof{Index: 2}}}}
	const tries = 1000
	plausible := 0
	for range tries {
		var lie wire.Payload
		if proto.Unmarshal(spoil(encode(truth)), &lie) == nil && !proto.Equal(&lie, truth) {
			plausible++
		}
	}
	if plausible < tries/3 {
		t.Fatalf("only %d of %d would get past a decoder", plausible, tries)
	}
}
