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
	"harbourline.example/calltree/internal/protocol/limits"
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

// world is two ledgers of 30 blocks, one of each scheme. Each has replaced all its validators at height 10, and one more at 20.
type world struct {
	genesis   *genesis.File
	chains    map[string]*certifytest.Chain
	handovers map[string][]*wire.Certificate
	// Every block has three outcomes under this root, and the proof is of the last, whose id is d2.
	root  [32]byte
	proof *wire.Proof
}

func newWorld() *world { return switchedWorld(1) }

// switchedWorld makes the blocks below a height in format 1.
func switchedWorld(switchHeight int) *world {
	w := &world{chains: map[string]*certifytest.Chain{}, handovers: map[string][]*wire.Certificate{}}
	hashes := make([][32]byte, 3)
	for i := range hashes {
		outcome := &wire.Outcome{Signers: []string{"alice"}, Id: fmt.Sprint("d", i), Attempt: 1, Status: wire.Status_STATUS_COMMITTED}
		leaf := must(proto.Marshal(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}}))
		w.proof = &wire.Proof{Leaf: leaf, Salt: slices.Repeat([]byte{byte(i)}, 16), Index: uint32(i)}
		hashes[i] = merkle.LeafHash(w.proof.Salt, w.proof.Leaf)
	}
	tree := merkle.New(hashes)
	w.root, w.proof.Path = tree.Root(), tree.Path(2)

	founders := []*certifytest.Committee{
		certifytest.New("cash", wire.Scheme_SCHEME_BLS), certifytest.New("fx", wire.Scheme_SCHEME_ED25519),
	}
	members := []*wire.Member{{Name: "alice", PublicKey: must(identity.PublicKey(certifytest.Key("alice")))}}
	w.genesis = must(genesis.Assemble("example", members, []*wire.LedgerGenesis{
		{Validators: founders[0].Set, Engine: "simplex"}, {Validators: founders[1].Set, Engine: "simplex"},
	}))
	for _, first := range founders {
		chain := certifytest.NewChain(w.genesis.ID, first)
		w.chains[first.Set.Ledger], chain.Version = chain, limits.FirstVersion
		for height := 1; height <= 30; height++ {
			if height == switchHeight {
				chain.Version = limits.Version
			}
			switch header := (&wire.Header{TimeMs: 1.8e12, LeafRoot: w.root[:]}); height {
			case 10:
				chain.HandOver(header, first.Rotate(0, 1, 2, 3, 4, 5, 6))
			case 20:
				chain.HandOver(header, chain.Committees[1].Rotate(3))
			default:
				chain.Append(header)
			}
		}
		w.handovers[first.Set.Ledger] = chain.Handovers
	}
	return w
}

func (w *world) trust() *receipt.Trust { return must(receipt.FromGenesis(w.genesis.Bytes)) }

// informed has seen every handover.
func (w *world) informed() *receipt.Trust {
	trust := w.trust()
	for ledger, handovers := range w.handovers {
		must(0, trust.Follow(ledger, handovers))
	}
	return trust
}

// saved is a receipt as it was when its block was made.
func (w *world) saved(ledger string, height uint64) *wire.Receipt {
	chain := w.chains[ledger]
	return proto.CloneOf(&wire.Receipt{
		Version: limits.Version, Ledger: ledger, Handovers: chain.Handovers[:(height-1)/10],
		Certificate: chain.Certificates[height-1], Proof: w.proof,
	})
}

func (w *world) renewed(ledger string, height uint64) *wire.Receipt {
	renewed, chain := w.saved(ledger, height), w.chains[ledger]
	if renewed.Anchor = chain.Anchor(height); len(renewed.Anchor) > 0 {
		renewed.Handovers = append(renewed.Handovers, chain.Handovers[len(renewed.Handovers)])
	}
	return renewed
}

// receipt is signed only now, so it is not of the block that the chain has at that height.
func (w *world) receipt(ledger string, epoch int, height uint64) *wire.Receipt {
	return w.forged(ledger, epoch, limits.Version, height)
}

// forged is what an epoch's validators can sign with the keys that they have kept.
func (w *world) forged(ledger string, epoch int, version uint32, height uint64) *wire.Receipt {
	forged := w.saved(ledger, uint64(10*epoch+1))
	forged.Certificate = w.chains[ledger].Committees[epoch].Certify(must(proto.Marshal(&wire.Header{
		Version: version, Consortium: w.genesis.ID, Ledger: ledger, Epoch: uint64(epoch), Height: height,
		TimeMs: 1, LeafRoot: w.root[:],
	})))
	return forged
}

func TestReceiptsOfEveryEpochVerifyFromGenesisAndFromACheckpoint(t *testing.T) {
	w := newWorld()
	informed := w.informed()
	path := filepath.Join(t.TempDir(), "checkpoint.json")
	if err := os.WriteFile(path, fmt.Appendf(nil, "\ufeff\r\n%s\r\n", must(informed.Checkpoint())), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, ledger := range informed.Ledgers() {
		for epoch := range 3 {
			given := w.renewed(ledger, uint64(10*epoch+5))
			for _, trust := range []*receipt.Trust{w.trust(), must(receipt.Load(path))} {
				statement, err := trust.Verify(must(receipt.Unmarshal(must(receipt.Marshal(given)))))
				if err != nil {
					t.Fatalf("%s, epoch %d: %v", ledger, epoch, err)
				}
				if statement.GetOutcome().Id != "d2" || !proto.Equal(statement.Receipt(), given) ||
					statement.SignedBy()[3] != w.chains[ledger].Committees[epoch].Set.Validators[3].Name {
					t.Errorf("%s, epoch %d: got %v, signed by %v", ledger, epoch, statement.Leaf, statement.SignedBy())
				}
			}
		}
	}
}

func TestFalseReceipts(t *testing.T) {
	w := newWorld()
	last := w.chains["cash"].Committees[2]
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
		bad := w.saved("cash", 30)
		spoil(bad)
		if _, err := w.trust().Verify(bad); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestRetiredKeysCannotForkAnInformedTrust(t *testing.T) {
	w := newWorld()
	trust := w.trust()
	must(trust.Verify(w.saved("fx", 15)))
	chain := w.chains["fx"]
	retired := chain.Committees[0]
	chain.Committees[1] = retired.Rotate(0)
	chain.Handovers[0] = retired.Seal(w.genesis.ID, &wire.Header{Height: 10, Next: chain.Committees[1].Set})
	if _, err := trust.Verify(w.receipt("fx", 1, 16)); err == nil {
		t.Error("a second line of handovers was followed")
	}
}

func TestALedgerThatJoinedLater(t *testing.T) {
	w := newWorld()
	founders := certifytest.New("title", wire.Scheme_SCHEME_BLS)
	w.chains["title"] = certifytest.NewChain(w.genesis.ID, founders)
	w.chains["title"].Append(&wire.Header{LeafRoot: w.root[:]})
	trust := w.trust()
	if trust.AddLedger(founders.Set) != nil || trust.AddLedger(w.chains["cash"].Committees[1].Set) == nil {
		t.Fatal("a new ledger was refused, or a known one replaced")
	}
	if _, err := must(receipt.FromCheckpoint(must(trust.Checkpoint()))).Verify(w.saved("title", 1)); err != nil {
		t.Error(err)
	}
}

func FuzzReceiptsAndCheckpoints(f *testing.F) {
	w := newWorld()
	trust := w.trust()
	f.Add(must(receipt.Marshal(w.renewed("fx", 5))))
	f.Add(must(receipt.Marshal(w.saved("cash", 15))))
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
