package testbed

import (
	"slices"
	"strings"
)

// Store is a ledger's committed state in memory.
type Store map[string][]byte

// Get implements ledger.Store.
func (s Store) Get(key string) []byte { return s[key] }

// Set implements ledger.Store.
func (s Store) Set(key string, value []byte) { s[key] = value }

// Delete implements ledger.Store.
func (s Store) Delete(key string) { delete(s, key) }

// Scan implements ledger.Store.
func (s Store) Scan(prefix, after string, yield func(key string, value []byte) bool) {
	var keys []string
	for key := range s {
		if key > after && strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if !yield(key, s[key]) {
			return
		}
	}
}
