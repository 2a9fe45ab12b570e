// Package genesis assembles, reads and checks the files that found a consortium and its ledgers.
package genesis

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// What a ledger gets if it does not choose.
const (
	DefaultEngine = "simplex"
	DefaultScheme = wire.Scheme_SCHEME_BLS
)

// Founding returns what a ledger's genesis says if the ledger is to begin in a format, which is the newest unless one is given.
// Format 4 is not stated, so that programs of 397c831 can read the file.
func Founding(format uint32) uint32 {
	if format == limits.SharedFormat {
		return 0
	}
	return cmp.Or(format, limits.Format)
}

// Engines names the ordering engines.
var Engines = []string{"simplex", "comet"}

// File is a well-formed genesis.
type File struct {
	*wire.Genesis
	// Bytes is the file as distributed, and ID, the consortium's id, is its SHA-256.
	Bytes, ID []byte
}

// Assemble makes a genesis file. The same input gives the same bytes.
func Assemble(name string, members []*wire.Member, ledgers []*wire.LedgerGenesis) (*File, error) {
	founding := &wire.Genesis{Version: limits.Version, Name: name, Members: members, Ledgers: ledgers}
	data, err := founding.MarshalVT()
	if err != nil {
		return nil, err
	}
	return Parse(data)
}

// Parse checks everything in a genesis but the costly proofs of possession, which are left to Verify.
func Parse(data []byte) (*File, error) {
	id := sha256.Sum256(data)
	file := &File{Genesis: new(wire.Genesis), Bytes: data, ID: id[:]}
	if err := proto.Unmarshal(data, file.Genesis); err != nil || file.Version == 0 {
		return nil, errors.New("not a genesis file")
	}
	if file.Version > limits.Version {
		return nil, fmt.Errorf("the genesis has format %d, and this program knows only %d: upgrade it", file.Version, limits.Version)
	}
	if err := untrusted.Exact(data, file.Genesis); err != nil {
		return nil, fmt.Errorf("not a genesis file: %w", err)
	}
	if err := check(file.Genesis); err != nil {
		return nil, err
	}
	return file, nil
}

// Load reads and parses a genesis file.
func Load(path string) (*File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// Ledger returns how one of the founding ledgers begins, or nil.
func (f *File) Ledger(name string) *wire.LedgerGenesis {
	for _, ledger := range f.Ledgers {
		if ledger.Validators.Ledger == name {
			return ledger
		}
	}
	return nil
}

// LoadLedger reads and checks the genesis of a ledger that joined later.
func LoadLedger(path string) (*wire.LedgerGenesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	ledger := new(wire.LedgerGenesis)
	if err := cmp.Or(untrusted.Exact(data, ledger), proto.Unmarshal(data, ledger)); err != nil {
		return nil, fmt.Errorf("%s is not a ledger's genesis: %w", path, err)
	}
	if err := CheckJoining(ledger); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return ledger, nil
}
