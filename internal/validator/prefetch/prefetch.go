// Package prefetch reads the keys that a block will need while it is still being ordered.
//
// A contract mostly builds a key from fixed text and some of its arguments. So the package watches a sample of the reads, finds
// the patterns that explain them, and applies those to the calls of each new block. That costs far less than running the calls
// twice, needs nothing of contracts, and finds keys that are read only after a wait. A wrong guess only wastes a read.
//
// Guessing takes time that a machine with no idle core cannot spare, so it rests unless the disk is holding execution up.
package prefetch

import (
	"bytes"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/ledger"
)

const (
	// period is how often the patterns are found afresh, from leastSamples to mostSamples reads.
	period                    = 500 * time.Millisecond
	leastSamples, mostSamples = 48, 192
	// strangerSamples is how many reads of methods that have no patterns yet are enough to learn from at once.
	strangerSamples = 16
	// Guessing is on while reads from the disk take at least one part in timePerWait of the time.
	timePerWait = 16
	// mostKeys bounds the guesses for one block, and argsBytes how much of a call's arguments is looked at.
	mostKeys  = 20_000
	argsBytes = 4 << 10
)

// Store is a validator's state.
type Store interface {
	Prefetch(keys []string)
	// Waited is the time that all reads from the disk have taken.
	Waited() time.Duration
}

// Reader reads ahead in a store. It is safe for concurrent use.
type Reader struct {
	store Store
	now   func() time.Time
	on    atomic.Bool

	mu       sync.Mutex
	patterns map[string][]pattern
	// strangers are those of the samples whose methods have not been studied.
	strangers []sample
	// The rest is of the period that began at began, when the store had waited for waited.
	began   time.Time
	waited  time.Duration
	calls   map[string]int
	samples []sample
	sampled int
}

// New returns a Reader that knows no patterns.
func New(store Store, now func() time.Time) *Reader {
	return &Reader{store: store, now: now, began: now(), patterns: map[string][]pattern{}, calls: map[string]int{}}
}

// Sampled is for ledger.Config.
func (r *Reader) Sampled(key string, by ledger.Invocation) {
	// The executing goroutine does not wait for a block's guesses.
	if !r.on.Load() || !r.mu.TryLock() {
		return
	}
	defer r.mu.Unlock()
	r.sampled++
	if len(r.samples) < mostSamples {
		by.Args = bytes.Clone(by.Args[:min(len(by.Args), argsBytes)])
		by.Method, by.Submitter, by.ID = strings.Clone(by.Method), strings.Clone(by.Submitter), strings.Clone(by.ID)
		r.samples = append(r.samples, sample{key: strings.Clone(key), by: by})
		if _, studied := r.patterns[by.Method]; !studied {
			r.strangers = append(r.strangers, r.samples[len(r.samples)-1])
		}
	}
}

// Block returns once the keys that a block is likely to read are in memory.
func (r *Reader) Block(block *ledger.Block) {
	if keys := r.guess(block); len(keys) > 0 {
		r.store.Prefetch(keys)
	}
}

func (r *Reader) guess(block *ledger.Block) (keys []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := r.now(); now.Sub(r.began) >= period {
		r.review(now)
	} else if len(r.strangers) >= strangerSamples {
		r.learnStrangers()
	}
	if !r.on.Load() && (r.store.Waited()-r.waited)*timePerWait >= period {
		r.on.Store(true)
	}
	if !r.on.Load() {
		return nil
	}
	var found fields
	var text []byte
	block.EachInvocation(func(in ledger.Invocation) {
		r.calls[in.Method]++
		patterns := r.patterns[in.Method]
		if len(patterns) == 0 || len(keys) >= mostKeys {
			return
		}
		if in.Method == "" {
			memo, stub := in.IDKeys()
			keys = append(keys, memo, stub)
			return
		}
		found = found.of(in)
		for _, p := range patterns {
			text = p.fill(text[:0], found)
			if len(text) > 0 {
				keys = append(keys, string(text))
			}
		}
	})
	for _, query := range block.Queries {
		keys = append(keys, query.Keys[:min(len(query.Keys), max(mostKeys-len(keys), 0))]...)
	}
	return keys
}

// learnStrangers gives new methods their patterns without waiting for the period to end. Blocks that are read one key at a time
// soon grow so long that each takes a period. Far more calls have then been seen than run, so they do not count
// against a pattern.
func (r *Reader) learnStrangers() {
	maps.Copy(r.patterns, learn(r.strangers, nil, len(r.strangers)))
	r.strangers = nil
}

func (r *Reader) review(now time.Time) {
	waited := r.store.Waited()
	r.on.Store((waited-r.waited)*timePerWait >= now.Sub(r.began))
	r.began, r.waited = now, waited
	// A slow disk allows few reads, so their samples may take several periods to gather.
	if len(r.samples) >= leastSamples {
		r.patterns = learn(r.samples, r.calls, r.sampled*ledger.ReadsPerSample)
	} else if r.on.Load() && len(r.calls) <= mostSamples {
		return
	}
	r.samples, r.strangers, r.sampled, r.calls = nil, nil, 0, map[string]int{}
}
