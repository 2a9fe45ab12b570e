package prefetch

import (
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	// A pattern is kept if it explains a read for at least one call in callsPerHit, beyond those that better ones explain.
	callsPerHit  = 3
	mostPatterns = 16
	// mostTried bounds the work of learning for one method.
	mostTried = 48
)

// pattern is a way to build a key.
type pattern []part

// part is fixed text, and then a field if it has a name.
type part struct {
	text, name string
	skip       int
}

// sample is one read.
type sample struct {
	key    string
	by     ledger.Invocation
	fields fields
}

// fill returns an empty key if the call lacks a field.
func (p pattern) fill(key []byte, f fields) []byte {
	for _, part := range p {
		key = append(key, part.text...)
		if part.name == "" {
			continue
		}
		value := f.find(part.name, part.skip)
		if value == nil || len(key)+len(value) > limits.KeyBytes {
			return key[:0]
		}
		key = append(key, value...)
	}
	return key
}

// explain takes the longest field at each place in a key. A match within a word or a number is taken for chance.
func explain(s sample) (p pattern) {
	var from int
	for at := 0; at < len(s.key); at++ {
		best := -1
		for i, f := range s.fields {
			end := at + len(f.value)
			if end > at && end <= len(s.key) && s.key[at:end] == string(f.value) && len(f.name) > 0 &&
				!joined(s.key, at) && !joined(s.key, end) && (best < 0 || len(f.value) > len(s.fields[best].value)) {
				best = i
			}
		}
		if best < 0 {
			continue
		}
		next := part{text: s.key[from:at], name: string(s.fields[best].name)}
		for _, earlier := range s.fields[:best] {
			if string(earlier.name) == next.name {
				next.skip++
			}
		}
		p, from = append(p, next), at+len(s.fields[best].value)
		at = from - 1
	}
	return append(p, part{text: s.key[from:]})
}

// joined reports whether a place in a key lies between two digits or two letters.
func joined(key string, at int) bool {
	both := func(kind string) bool {
		return strings.IndexByte(kind, key[at-1]) >= 0 && strings.IndexByte(kind, key[at]) >= 0
	}
	return at > 0 && at < len(key) && (both("0123456789") || both("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"))
}

// learn returns the patterns of each method, from samples that stand for a number of reads.
func learn(samples []sample, calls map[string]int, reads int) map[string][]pattern {
	byMethod := map[string][]sample{}
	for _, s := range samples {
		s.fields = s.fields.of(s.by)
		byMethod[s.by.Method] = append(byMethod[s.by.Method], s)
	}
	patterns := map[string][]pattern{}
	for method, own := range byMethod {
		least := max(calls[method]*len(samples)/(reads*callsPerHit), 2)
		switch {
		case method != "":
			patterns[method] = cover(own, least)
		case len(own) >= least:
			patterns[method] = []pattern{nil} // The ledger itself says which keys an id has.
		default:
			patterns[method] = nil
		}
	}
	return patterns
}

// cover chooses the pattern that explains the most samples, again and again, while one explains at least some. So where a
// fixed part of a key is sometimes equal to an argument, the fixed text wins.
func cover(samples []sample, least int) (chosen []pattern) {
	var tried []pattern
	for _, s := range samples {
		p := explain(s)
		if len(p) > 1 && len(tried) < mostTried && !slices.ContainsFunc(tried, func(q pattern) bool { return slices.Equal(p, q) }) {
			tried = append(tried, p)
		}
	}
	var key []byte
	explains := func(p pattern, s sample) bool {
		key = p.fill(key[:0], s.fields)
		return string(key) == s.key
	}
	for len(chosen) < mostPatterns {
		var best pattern
		most := least - 1
		for _, p := range tried {
			var count int
			for _, s := range samples {
				if explains(p, s) {
					count++
				}
			}
			if count > most {
				best, most = p, count
			}
		}
		if best == nil {
			break
		}
		chosen = append(chosen, best)
		samples = slices.DeleteFunc(samples, func(s sample) bool { return explains(best, s) })
	}
	return chosen
}
