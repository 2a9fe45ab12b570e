package testbed

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/wire"
)

// Crew has a ledger try every input ahead of its turn, however few they are.
type Crew struct {
	Size int
	// Shuffle, if it is set, stands in for threads: it chooses the order of the jobs, and who does each.
	Shuffle rand.Source
}

// Threads implements ledger.Crew.
func (c Crew) Threads() int { return c.Size }

// Least implements ledger.Crew.
func (Crew) Least() int { return 0 }

// Spread implements ledger.Crew.
func (c Crew) Spread(threads, jobs int, do func(thread, job int)) {
	if c.Shuffle != nil {
		thread.Shuffle(c.Shuffle, threads, jobs, do)
	} else {
		thread.Runtime{}.Spread(threads, jobs, do)
	}
}

// GetOn implements ledger.SharedStore.
func (s Store) GetOn(_ int, key string) []byte { return s[key] }

// Replica returns a copy of the ledger with another configuration, which can follow it.
func (l *Ledger) Replica(config ledger.Config) (*Ledger, error) {
	replica := &Ledger{Name: l.Name, Config: config}
	return replica, replica.Restart(l.Checkpoint())
}

// Repeat executes a block that another replica has executed, and fails unless it has the same result.
func (l *Ledger) Repeat(payload *wire.Payload, want *ledger.Result) (*ledger.Result, error) {
	got, err := l.Replay(payload)
	if err != nil {
		return nil, err
	}
	for i := range min(len(got.Leaves), len(want.Leaves)) {
		if own, other := got.Leaves[i], want.Leaves[i]; !bytes.Equal(own.Bytes, other.Bytes) {
			return nil, fmt.Errorf("block %d of %s states %v instead of %v", want.Header.Height, l.Name, own.Leaf, other.Leaf)
		}
	}
	summary := func(r *ledger.Result) string {
		return fmt.Sprintf("%d steps, %d calls, %d repeated bytes, a next block at %d and the header %x",
			r.Steps, r.Started, r.RepeatedBytes, r.View.WakeAtMs, sha256.Sum256(r.HeaderBytes))
	}
	if own, other := summary(got), summary(want); own != other {
		return nil, fmt.Errorf("block %d of %s has %s instead of %s", want.Header.Height, l.Name, own, other)
	}
	return got, nil
}

// ExecuteTwice is Execute, and fails unless a replica that tries every input ahead of its turn comes to the same.
func (l *Ledger) ExecuteTwice(payload *wire.Payload) (*ledger.Result, error) {
	if len(payload.Calls)+len(payload.Deliveries) == 0 || !rule.IndependentInputs.In(l.View().Format) || l.View().Height == 0 {
		return l.Execute(payload)
	}
	config := l.Config
	config.Crew = Crew{Size: 2, Shuffle: rand.NewPCG(l.View().Height, 0)}
	replica, err := l.Replica(config)
	if err != nil {
		return nil, err
	}
	result, err := l.Execute(payload)
	if err != nil {
		return nil, err
	}
	_, err = replica.Repeat(payload, result)
	if err := cmp.Or(err, replica.Equals(l)); err != nil {
		return nil, fmt.Errorf("threads have changed a result: %w", err)
	}
	return result, nil
}

// Equals fails unless two replicas have the same state.
func (l *Ledger) Equals(other *Ledger) error {
	if !bytes.Equal(l.Save(), other.Save()) || !maps.EqualFunc(l.Store, other.Store, bytes.Equal) {
		return errors.New(l.Name + " has another state")
	}
	return nil
}
