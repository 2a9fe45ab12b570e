package genesis

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/blskey"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

func sound(t testing.TB) *wire.Genesis {
	t.Helper()
	founding := &wire.Genesis{Version: limits.Version, Name: "test"}
	for _, name := range []string{"alice", "bob"} {
		key, err := identity.PublicKey(identity.GenerateKey())
		if err != nil {
			t.Fatal(err)
		}
		founding.Members = append(founding.Members, &wire.Member{Name: name, PublicKey: key})
	}
	for _, name := range []string{"cash", "fx"} {
		set := &wire.ValidatorSet{Ledger: name, Scheme: DefaultScheme}
		for seat := range seven.Seats {
			validator, err := blskey.Generate().Validator(fmt.Sprint(name, seat), identity.GenerateKey())
			if err != nil {
				t.Fatal(err)
			}
			validator.PeerAddress, validator.ApiAddress = validator.Name+".test:1", validator.Name+".test:2"
			set.Validators = append(set.Validators, validator)
		}
		founding.Ledgers = append(founding.Ledgers, &wire.LedgerGenesis{Validators: set, Engine: DefaultEngine})
	}
	return founding
}

func encode(t testing.TB, founding *wire.Genesis) []byte {
	t.Helper()
	data, err := proto.Marshal(founding)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAssemblingIsRepeatable(t *testing.T) {
	founding := sound(t)
	file, err := Assemble(founding.Name, founding.Members, founding.Ledgers)
	if err != nil {
		t.Fatal(err)
	}
	again, err := Assemble(file.Name, file.Members, file.Ledgers)
	if err != nil || !bytes.Equal(file.ID, again.ID) {
		t.Fatalf("assembled again: %v, or another id", err)
	}
	if file.Ledger("fx").Validators.Ledger != "fx" || file.Ledger("title") != nil {
		t.Error("ledgers are not found by name")
	}
}

func TestFlawsAreNamed(t *testing.T) {
	seat := func(g *wire.Genesis, ledger, seat int) *wire.Validator {
		return g.Ledgers[ledger].Validators.Validators[seat]
	}
	original := sound(t)
	for want, spoil := range map[string]func(*wire.Genesis){
		"upgrade it":          func(g *wire.Genesis) { g.Version++ },
		"not a genesis":       func(g *wire.Genesis) { g.Version = 0 },
		"at least one member": func(g *wire.Genesis) { g.Members = nil },
		`"bob" has the same key as member "alice"`: func(g *wire.Genesis) { g.Members[1].PublicKey = g.Members[0].PublicKey },
		`"alice" has the same name`:                func(g *wire.Genesis) { g.Members[1].Name = "alice" },
		`member "bob": `:                           func(g *wire.Genesis) { g.Members[1].PublicKey = make([]byte, 32) },
		`ledger name ""`:                           func(g *wire.Genesis) { g.Ledgers[0].Validators = nil },
		`"cash" has the same name`:                 func(g *wire.Genesis) { g.Ledgers[1].Validators.Ledger = "cash" },
		`engine "raft"`:                            func(g *wire.Genesis) { g.Ledgers[0].Engine = "raft" },
		"has 0 validators":                         func(g *wire.Genesis) { g.Ledgers[0].Validators.Validators = nil },
		`same key as seat 2 of ledger "cash"`:      func(g *wire.Genesis) { seat(g, 1, 0).NodeKey = seat(g, 0, 2).NodeKey },
		"same address":                             func(g *wire.Genesis) { seat(g, 1, 0).ApiAddress = seat(g, 0, 2).PeerAddress },
		"is not host:port":                         func(g *wire.Genesis) { seat(g, 1, 0).ApiAddress = "nowhere" },
		"names no host":                            func(g *wire.Genesis) { seat(g, 1, 0).ApiAddress = "0.0.0.0:1" },
		"fx, seat 3":                               func(g *wire.Genesis) { seat(g, 1, 3).BlsPossession = seat(g, 1, 4).BlsPossession },
	} {
		founding := proto.CloneOf(original)
		spoil(founding)
		file, err := Parse(encode(t, founding))
		if err == nil {
			err = Verify(file.Ledgers...)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(encode(f, sound(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(data)
		if err != nil {
			return
		}
		for _, ledger := range file.Ledgers {
			if len(ledger.Validators.Validators) != seven.Seats || file.Ledger(ledger.Validators.Ledger) != ledger {
				t.Fatalf("accepted a malformed ledger: %v", ledger)
			}
		}
	})
}
