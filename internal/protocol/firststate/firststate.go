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

// Line is one key of a first state. It has either a value, which is a balance if it is an integer, or a record.
type Line struct {
	Key    string         `json:"key"`
	Value  jsontext.Value `json:"value,omitzero"`
	Record jsontext.Value `json:"record,omitzero"`
}

// Exported returns the line for a key that a validator has exported.
func Exported(key string, value []byte) Line {
	if record, isRecord := ledger.RecordOf(value); isRecord && resemblesBalance(record) {
		return Line{Key: key, Record: record}
	}
	return Line{Key: key, Value: value}
}

// Store takes the keys. Spill is called after each.
type Store interface {
	Set(key string, value []byte)
	Spill() error
}

// Import reads a file into a store, and returns the hash by which a genesis names the file. It takes whatever any
// release has sealed into a genesis, so it refuses less than Review does.
func Import(ctx context.Context, path, ledgerName string, store Store) ([]byte, error) {
	return read(ctx, path, ledgerName, store, func(string, *Line) error { return nil })
}

func read(ctx context.Context, path, ledgerName string, store Store, vet func(key string, line *Line) error) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("the first state of ledger %s: %w", ledgerName, err)
	}
	defer file.Close()
	hash := sha256.New()
	lines := jsonl.NewReader(path, io.TeeReader(file, hash), json.RejectUnknownMembers(true))
	for ctx.Err() == nil {
		var line Line
		if err := lines.Read(&line); errors.Is(err, io.EOF) {
			return hash.Sum(nil), nil
		} else if err != nil {
			return nil, err
		}
		name, key, _ := strings.Cut(line.Key, "/")
		value := line.Value
		if line.Record != nil {
			value = ledger.AsRecord(line.Record)
		}
		switch {
		case name != ledgerName:
			err = fmt.Errorf("the key %.200q does not begin with %s/", line.Key, ledgerName)
		case (line.Value == nil) == (line.Record == nil):
			err = fmt.Errorf(`the key %.200q must have either a "value" or a "record"`, line.Key)
		default:
			if err = ledger.Import(store, key, value); err == nil {
				err = vet(key, &line)
			}
		}
		if err := lines.Blame(errors.Join(err, store.Spill())); err != nil {
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}

// Check returns the hash of a file that a genesis names already, if validators can import it and it has no key twice.
func Check(path, ledgerName string) ([]byte, error) {
	return Import(context.Background(), path, ledgerName, newKeySet())
}

// keySet is a Store that fails at a repeated key. It keeps only hashes, since there may be a hundred million.
type keySet struct {
	seed   maphash.Seed
	seen   map[uint64]struct{}
	repeat error
}

func newKeySet() *keySet { return &keySet{seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}} }

func (s *keySet) Set(key string, _ []byte) {
	hash := maphash.String(s.seed, key)
	if _, seen := s.seen[hash]; seen {
		s.repeat = fmt.Errorf("the first state has %s twice", key)
	}
	s.seen[hash] = struct{}{}
}

func (s *keySet) Spill() error { return s.repeat }
