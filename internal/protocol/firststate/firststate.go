// Package firststate reads the file with which a ledger begins: lines of {"key": "ledger/contract/rest", "value": ...},
// as they are exported.
package firststate

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ops/jsonl"
)

// Store takes the keys. Spill is called after each.
type Store interface {
	Set(key string, value []byte)
	Spill() error
}

// Import reads a file into a store, and returns the hash by which a genesis names the file.
func Import(ctx context.Context, path, ledgerName string, store Store) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("the first state of ledger %s: %w", ledgerName, err)
	}
	defer file.Close()
	hash := sha256.New()
	lines := jsonl.NewReader(path, io.TeeReader(file, hash), json.RejectUnknownMembers(true))
	for ctx.Err() == nil {
		var line struct {
			Key   string         `json:"key"`
			Value jsontext.Value `json:"value"`
		}
		if err := lines.Read(&line); errors.Is(err, io.EOF) {
			return hash.Sum(nil), nil
		} else if err != nil {
			return nil, err
		}
		name, key, _ := strings.Cut(line.Key, "/")
		if name != ledgerName {
			return nil, lines.Blame(fmt.Errorf("the key %q does not begin with %s/", line.Key, ledgerName))
		}
		if err := errors.Join(lines.Blame(ledger.Import(store, key, line.Value)), store.Spill()); err != nil {
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}

// Check returns a file's hash, if validators could import it and it has no key twice. A genesis that names a bad file
// can never start.
func Check(path, ledgerName string) ([]byte, error) {
	return Import(context.Background(), path, ledgerName, &keySet{seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}})
}

// keySet is a Store that fails at a repeated key. It keeps only hashes, since there may be a hundred million.
type keySet struct {
	seed   maphash.Seed
	seen   map[uint64]struct{}
	repeat error
}

func (s *keySet) Set(key string, _ []byte) {
	hash := maphash.String(s.seed, key)
	if _, seen := s.seen[hash]; seen {
		s.repeat = fmt.Errorf("the first state has %s twice", key)
	}
	s.seen[hash] = struct{}{}
}

func (s *keySet) Spill() error { return s.repeat }
