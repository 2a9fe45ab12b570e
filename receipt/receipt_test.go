package receipt_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// world is two ledgers, one of each scheme. Each has replaced all its validators at height 10, and one more at 20.
type world struct {
	genesis   *genesis.File
	epochs    map[string][]*certifytest.Committee
	handovers map[string][]*wire.Certificate
}

func newWorld() *world {
	w := &world{epochs: map[string][]*certifytest.Committee{}, handovers: map[string][]*wire.Certificate{}}
	addressed := func(c *certifytest.Committee) *certifytest.Committee {
		for _, v := range c.Set.Validators {
			v.PeerAddress, v.ApiAddress = v.Name+".example:1", v.Name+".example:2"
		}
		return c
	}
	founders := []*certifytest.Committee{
		addressed(certifytest.New("cash", wire.Scheme_SCHEME_BLS)), addressed(certifytest.New("fx", wire.Scheme_SCHEME_ED25519)),
	}
	members := []*wire.Member{{Name: "alice", PublicKey: must(identity.PublicKey(certifytest.Key("alice")))}}
	w.genesis = must(genesis.Assemble("example", members, []*wire.LedgerGenesis{
		{Validators: founders[0].Set, Engine: "simplex"}, {Validators: founders[1].Set, Engine: "simplex"},
	}))
	for _, first := range founders {
		second := addressed(first.Rotate(0, 1, 2, 3, 4, 5, 6))
		third := addressed(second.Rotate(3))
		w.epochs[first.Set.Ledger] = []*certifytest.Committee{first, second, third}
		w.handovers[first.Set.Ledger] = []*wire.Certificate{
			first.Seal(w.genesis.ID, &wire.Header{Height: 10, Next: second.Set}),
			second.Seal(w.genesis.ID, &wire.Header{Height: 20, Next: third.Set}),
		}
	}
	return w
}

func (w *world) trust() *receipt.Trust { return must(receipt.FromGenesis(w.genesis.Bytes)) }

// receipt proves the last of a block's three outcomes, whose id is d2.
func (w *world) receipt(ledger string, epoch int, height uint64) *wire.Receipt {
	var proof *wire.Proof
	hashes := make([][32]byte, 3)
	for i := range hashes {
		outcome := &wire.Outcome{Signers: []string{"alice"}, Id: fmt.Sprint("d", i), Attempt: 1, Status: wire.Status_STATUS_COMMITTED}
		leaf := must(proto.Marshal(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}}))
		proof = &wire.Proof{Leaf: leaf, Salt: slices.Repeat([]byte{byte(i)}, 16), Index: uint32(i)}
		hashes[i] = merkle.LeafHash(proof.Salt, proof.Leaf)
	}
	tree := merkle.New(hashes)
	root := tree.Root()
	proof.Path = tree.Path(2)
	certificate := w.epochs[ledger][epoch].Seal(w.genesis.ID, &wire.Header{Height: height, TimeMs: 1.8e12, LeafRoot: root[:]})
	handovers := w.handovers[ledger][:epoch]
	return proto.CloneOf(&wire.Receipt{Version: 2, Ledger: ledger, Handovers: handovers, Certificate: certificate, Proof: proof})
}

func TestReceiptsOfEveryEpochVerifyFromGenesisAndFromACheckpoint(t *testing.T) {
	w := newWorld()
	informed := w.trust()
	for ledger, handovers := range w.handovers {
		if err := informed.Follow(ledger, handovers); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "checkpoint.json")
	if err := os.WriteFile(path, fmt.Appendf(nil, "\ufeff\r\n%s\r\n", must(informed.Checkpoint())), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, ledger := range informed.Ledgers() {
		for epoch := range 3 {
			given := w.receipt(ledger, epoch, uint64(10*epoch+10))
			for _, trust := range []*receipt.Trust{w.trust(), must(receipt.Load(path))} {
				statement, err := trust.Verify(must(receipt.Unmarshal(must(receipt.Marshal(given)))))
				if err != nil {
					t.Fatalf("%s, epoch %d: %v", ledger, epoch, err)
				}
				if statement.GetOutcome().Id != "d2" || !proto.Equal(statement.Receipt(), given) ||
					statement.SignedBy()[3] != w.epochs[ledger][epoch].Set.Validators[3].Name {
					t.Errorf("%s, epoch %d: got %v, signed by %v", ledger, epoch, statement.Leaf, statement.SignedBy())
				}
			}
		}
	}
}

func TestFalseReceipts(t *testing.T) {
	w := newWorld()
	last := w.epochs["cash"][2]
	for cause, spoil := range map[string]func(*wire.Receipt){
		"upgrade it":                 func(r *wire.Receipt) { r.Version = 3 },
		`no ledger named "title"`:    func(r *wire.Receipt) { r.Ledger = "title" },
		`from ledger "cash", not fx`: func(r *wire.Receipt) { r.Ledger = "fx" },
		"not in the certified block": func(r *wire.Receipt) { r.Proof.Leaf[len(r.Proof.Leaf)-1]++ },
		"only 0 to 1 are known":      func(r *wire.Receipt) { r.Handovers = r.Handovers[:1] },
		"handover:":                  func(r *wire.Receipt) { r.Handovers = r.Handovers[1:] },
		"not signed by 5":            func(r *wire.Receipt) { r.Certificate = last.Certify(r.Certificate.Header, 0, 1, 2, 3) },
		"another consortium":         func(r *wire.Receipt) { r.Certificate = last.Seal([]byte("other"), &wire.Header{}) },
		"retired at block 10":        func(r *wire.Receipt) { r.Certificate = w.receipt("cash", 0, 11).Certificate },
	} {
		bad := w.receipt("cash", 2, 30)
		spoil(bad)
		if _, err := w.trust().Verify(bad); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestRetiredKeysCannotForkAnInformedTrust(t *testing.T) {
	w := newWorld()
	trust := w.trust()
	must(trust.Verify(w.receipt("fx", 1, 15)))
	retired := w.epochs["fx"][0]
	w.epochs["fx"][1] = retired.Rotate(0)
	w.handovers["fx"][0] = retired.Seal(w.genesis.ID, &wire.Header{Height: 10, Next: w.epochs["fx"][1].Set})
	if _, err := trust.Verify(w.receipt("fx", 1, 16)); err == nil {
		t.Error("a second line of handovers was followed")
	}
}

func TestALedgerThatJoinedLater(t *testing.T) {
	w := newWorld()
	w.epochs["title"] = []*certifytest.Committee{certifytest.New("title", wire.Scheme_SCHEME_BLS)}
	trust := w.trust()
	if trust.AddLedger(w.epochs["title"][0].Set) != nil || trust.AddLedger(w.epochs["cash"][1].Set) == nil {
		t.Fatal("a new ledger was refused, or a known one replaced")
	}
	if _, err := must(receipt.FromCheckpoint(must(trust.Checkpoint()))).Verify(w.receipt("title", 0, 1)); err != nil {
		t.Error(err)
	}
}

func FuzzReceiptsAndCheckpoints(f *testing.F) {
	w := newWorld()
	trust := w.trust()
	f.Add(must(receipt.Marshal(w.receipt("fx", 0, 5))))
	f.Add(must(receipt.Marshal(w.receipt("cash", 1, 15))))
	f.Add(must(trust.Checkpoint()))
	f.Fuzz(func(t *testing.T, file []byte) {
		if other, err := receipt.FromCheckpoint(file); err == nil {
			must(receipt.FromCheckpoint(must(other.Checkpoint())))
		}
		given, err := receipt.Unmarshal(file)
		if err != nil {
			return
		}
		if statement, err := trust.Verify(given); err == nil && statement.GetOutcome().GetId() != "d2" {
			t.Errorf("verified %v", statement.Leaf)
		}
	})
}
