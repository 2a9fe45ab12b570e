package ledger

import (
	"strings"

	"harbourline.example/calltree/internal/protocol/limits"
)

// fewKeys are too few to be worth the search for a prefix's branches.
const fewKeys = 4

// pastAnyKey follows a prefix to make a string that sorts after every key with that prefix.
var pastAnyKey = strings.Repeat("\xff", limits.KeyBytes)

// sampler picks keys without reading the others. The first keys of a contract would all be of one kind, so it shares its quota
// evenly among the bytes that follow a prefix, and so on downwards. A rare kind of key is thus found beside millions of another.
type sampler struct {
	store Scanner
	take  func(key string, value []byte)
}

func sampleCost(key string, value []byte) int {
	return 1 + (len(key)+len(value))/limits.SurveyRecordBytes
}

// sample reports whether it has taken every key with the prefix.
func (s sampler) sample(prefix string, quota int) (whole bool) {
	_, whole = s.all(prefix, quota)
	if !whole {
		s.some(prefix, quota)
	}
	return whole
}

// all takes every key with the prefix if the quota allows that, and otherwise none.
func (s sampler) all(prefix string, quota int) (spent int, whole bool) {
	s.store.Scan(prefix, "", func(key string, value []byte) bool {
		spent += sampleCost(key, value)
		return spent <= quota
	})
	if spent > quota {
		return 0, false
	}
	return s.first(prefix, quota), true
}

func (s sampler) first(prefix string, quota int) (spent int) {
	s.store.Scan(prefix, "", func(key string, value []byte) bool {
		s.take(key, value)
		spent += sampleCost(key, value)
		return spent < quota
	})
	return spent
}

// some passes its quota by less than one key.
func (s sampler) some(prefix string, quota int) (spent int) {
	if quota <= fewKeys {
		return s.first(prefix, quota)
	}
	branches, isKey := s.branches(prefix)
	for len(branches) == 1 && !isKey {
		prefix = branches[0]
		branches, isKey = s.branches(prefix)
	}
	if isKey {
		spent = s.first(prefix, 1)
	}
	var large []string
	share := (quota - spent) / max(1, len(branches))
	for _, branch := range branches {
		cost, whole := s.all(branch, share)
		spent += cost
		if !whole {
			large = append(large, branch)
		}
	}
	before := spent
	for i, branch := range large {
		if due := before + (quota-before)*(i+1)/len(large) - spent; due > 0 && spent < quota {
			spent += s.some(branch, due)
		}
	}
	return spent
}

// branches returns the prefix with each byte that follows it in some key, and whether it is a key itself.
func (s sampler) branches(prefix string) (branches []string, isKey bool) {
	for after, found := "", true; found; {
		found = false
		s.store.Scan(prefix, after, func(key string, _ []byte) bool {
			if key == prefix {
				isKey = true
				return true
			}
			branch := key[:len(prefix)+1]
			branches, after, found = append(branches, branch), branch+pastAnyKey, true
			return false
		})
	}
	return branches, isKey
}
