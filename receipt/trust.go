// Package receipt checks what ledgers have certified, with no network: from the genesis or a newer checkpoint, through
// any number of validator rotations, to one statement in one block.
package receipt

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Trust is what is known about each ledger's validators. It grows with every handover that it is shown, and is safe
// for concurrent use.
type Trust struct {
	consortium []byte
	verifier   *certify.Verifier

	mu      sync.RWMutex
	ledgers map[string]lineage
	barred  barredIDs
}

func newTrust(consortium []byte) *Trust {
	return &Trust{consortium: consortium, verifier: certify.NewVerifier(), ledgers: map[string]lineage{}}
}

// FromGenesis trusts the validators that founded a consortium, given the bytes of its genesis file.
func FromGenesis(file []byte) (*Trust, error) {
	founding, err := genesis.Parse(file)
	if err != nil {
		return nil, err
	}
	trust := newTrust(founding.ID)
	for _, ledger := range founding.Ledgers {
		trust.ledgers[ledger.Validators.Ledger] = lineage{sets: []*wire.ValidatorSet{ledger.Validators}}
	}
	return trust, nil
}

// FromCheckpoint trusts a file that Checkpoint wrote, and accepts the cuts in it.
func FromCheckpoint(file []byte) (*Trust, error) {
	checkpoint := new(wire.Checkpoint)
	if err := decode("checkpoint", file, checkpoint); err != nil {
		return nil, err
	}
	if len(checkpoint.Consortium) != sha256.Size {
		return nil, errors.New("the checkpoint names no consortium")
	}
	trust := newTrust(checkpoint.Consortium)
	var err error
	if trust.barred, err = parseBarred(checkpoint.BarredIds); err != nil {
		return nil, err
	}
	for _, ledger := range checkpoint.Ledgers {
		if err := trust.AddLedger(ledger.GetFirst()); err != nil {
			return nil, err
		}
		line, err := trust.branch(trust.ledgers[ledger.First.Ledger], ledger.Handovers)
		if err != nil {
			return nil, err
		}
		line.superseded = ledger.Superseded
		trust.ledgers[ledger.First.Ledger] = line
	}
	return trust, nil
}

// Load trusts a file that holds either a genesis or a checkpoint.
func Load(path string) (*Trust, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parse := FromGenesis
	if bytes.HasPrefix(trimText(file), []byte("{")) {
		parse = FromCheckpoint
	}
	trust, err := parse(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trust, nil
}

// Checkpoint returns everything that is trusted so far, as JSON. Whoever starts from it cannot be shown another line of
// handovers, or another block of their epoch, by validators that have since retired.
func (t *Trust) Checkpoint() ([]byte, error) {
	checkpoint := &wire.Checkpoint{Version: limits.Version, Consortium: t.consortium}
	for _, name := range t.Ledgers() {
		known, _ := t.lineage(name)
		checkpoint.Ledgers = append(checkpoint.Ledgers,
			&wire.Lineage{First: known.sets[0], Handovers: known.handovers, Superseded: known.superseded})
	}
	checkpoint.BarredIds = t.barredIDs().encode() // They are read last, so that no cut is saved without its own.
	return encode(checkpoint)
}

// Clone returns a Trust that knows what this one does now. Neither learns what the other is shown afterwards.
func (t *Trust) Clone() *Trust {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return &Trust{consortium: t.consortium, verifier: t.verifier, ledgers: maps.Clone(t.ledgers), barred: t.barred}
}

// Merge learns the ledgers and the handovers that another Trust of the same consortium knows, and accepts the cuts that it has,
// with the ids that it bars. It forgets only what those cuts have lost, and fails if the other's further handovers do not follow
// from its own.
func (t *Trust) Merge(other *Trust) error {
	other = other.Clone() // It must accept no further cut once its ids have been read.
	t.bar(other.barred)
	for _, name := range other.Ledgers() {
		theirs, _ := other.lineage(name)
		if t.Validators(name) == nil {
			if err := t.AddLedger(theirs.sets[0]); err != nil {
				return err
			}
		}
		ours, _ := t.lineage(name)
		if theirs.cuts() < ours.cuts() {
			continue // Any that it has beyond ours are lost.
		}
		if n := theirs.lastCut(); n >= 0 {
			if err := t.Accept(&wire.Succession{Handovers: theirs.handovers[:n+1]}); err != nil {
				return err
			}
			ours, _ = t.lineage(name)
		}
		if err := t.Follow(name, theirs.handovers[min(len(ours.handovers), len(theirs.handovers)):]); err != nil {
			return err
		}
	}
	return nil
}

// AddLedger trusts the first validators of a ledger that joined after the genesis.
func (t *Trust) AddLedger(first *wire.ValidatorSet) error {
	if err := certify.CheckSet(t.verifier, first); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, known := t.ledgers[first.Ledger]; known {
		return fmt.Errorf("there is already a ledger named %s", first.Ledger)
	}
	t.ledgers[first.Ledger] = lineage{sets: []*wire.ValidatorSet{first}}
	return nil
}

// Consortium returns the consortium's id.
func (t *Trust) Consortium() []byte { return t.consortium }

// Ledgers returns the names of the known ledgers, in order.
func (t *Trust) Ledgers() []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Sorted(maps.Keys(t.ledgers))
}

// Validators returns a ledger's newest known validators, which must not be changed, or nil for an unknown ledger.
func (t *Trust) Validators(ledger string) *wire.ValidatorSet {
	known, err := t.lineage(ledger)
	if err != nil {
		return nil
	}
	return known.newest()
}

// Epochs returns a ledger's known validators, oldest first, and the last height of each epoch that has ended. They must
// not be changed.
func (t *Trust) Epochs(ledger string) (sets []*wire.ValidatorSet, ends []uint64) {
	known, _ := t.lineage(ledger)
	for n := range known.ends {
		ends = append(ends, anchor.End(known.ends, n).Height)
	}
	return slices.Clip(known.sets), ends
}

// Handovers returns the certificates that ended a ledger's known epochs, oldest first. They must not be changed.
func (t *Trust) Handovers(ledger string) []*wire.Certificate {
	known, _ := t.lineage(ledger)
	return slices.Clip(known.handovers)
}

func (t *Trust) lineage(ledger string) (lineage, error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	known, ok := t.ledgers[ledger]
	if !ok {
		return lineage{}, fmt.Errorf("the genesis or checkpoint has no ledger named %.80q", ledger)
	}
	return known, nil
}

// Follow checks a ledger's handovers in order, passing over those of epochs that are known to have ended. It stops at a cut that
// has not been accepted, with an *UnacceptedError if that is well signed.
func (t *Trust) Follow(ledger string, handovers []*wire.Certificate) error {
	for i, handover := range handovers {
		known, err := t.lineage(ledger)
		if err != nil {
			return err
		}
		header, err := certify.ParseHeader(t.consortium, ledger, handover.GetHeader())
		switch {
		case err != nil:
			return err
		case header.Cut != nil && !known.has(header, handover) && header.Cut.Number >= known.cuts():
			return t.offer(known, handovers)
		case header.Epoch < known.newest().Epoch:
			continue
		}
		if err := known.checkCuts(anchor.Header{Header: header, Encoded: handover.Header}); err != nil {
			return err
		}
		next, err := certify.Follow(t.verifier, t.consortium, known.newest(), handovers[i:i+1])
		if err != nil {
			return err
		}
		t.extend(known.newest(), next, handover, header)
	}
	return nil
}

// extend does nothing if another has been there first.
func (t *Trust) extend(from, next *wire.ValidatorSet, handover *wire.Certificate, header *wire.Header) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if known := t.ledgers[next.Ledger]; known.newest() == from {
		t.ledgers[next.Ledger] = known.with(next, handover, header)
	}
}
