// Package mark lets a validator tell whether its folder holds its latest votes.
//
// A folder that has been emptied or put back looks sound from inside, so the evidence must be elsewhere. A count is kept twice:
// as a stamp among the votes, and as a mark beside the key. It rises at each start, checkpoint and clean stop, the stamp first.
// A power cut can therefore leave the stamp one ahead. A folder is sound only if the two agree that far, or if the mark shows
// that the key has never served this ledger. Any other folder is stale, also if the evidence is only missing. A validator that
// cannot write either count does not run.
//
// A clean stop also leaves a farewell beside the key, which is a copy of the last votes and blocks. It holds for as long as the
// count stays the same, and the count rises before the validator votes again.
package mark

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/validator/store"
)

// Stamp is the name of the file that is kept among the votes.
const Stamp = "stamp"

// Beside returns the path of a key's mark.
func Beside(keyFile string) string { return keyFile + ".mark" }

// Unused marks a key that has just been made. Only such a key helps to found a ledger. The mark holds only for the given pair, so
// that it says nothing of older keys that are put beside it. With a nil pair it holds for any, as those of earlier releases do.
func Unused(file string, pair []byte) error {
	return records{{owner: nobody}}.noting(pairNote, pair).write(file)
}

// Pair names a validator's two public keys. A node key in an HSM may be older than its mark, but the BLS key never is.
func Pair(nodeKey, blsKey []byte) []byte {
	digest := identity.Hash("calltree mark", nodeKey, blsKey)
	return digest[:]
}

// Finding is what a mark and a stamp show of a folder. All but Sound leave it stale.
type Finding int

// The findings.
const (
	Sound     Finding = iota // The folder holds the key's latest votes.
	Old                      // It has been emptied or put back.
	Unmarked                 // It was sound once, and the mark that would show whether it still is has been lost.
	Unstamped                // The validator that last ran on it kept no count.
)

// Owner says whose votes a count is of.
type Owner struct {
	// Ledger names the consortium and the ledger. Each has a count of its own, since a key may serve in a consortium that is
	// founded anew, and then in the old one again.
	Ledger string
	// Key is noted in the stamp and the mark. The counts of a ledger's seats rise together, so a peer's could otherwise pass.
	// It is nil for a reader that has no key, which takes the one that the mark names.
	Key []byte
	// Pair is the result of the function of that name, or nil for a reader that has no keys.
	Pair []byte
	// Founding is the digest of a later ledger's own genesis, or nil. It is noted in the mark once the ledger has begun.
	Founding []byte
}

// ErrOtherFounding means that a key has served a ledger of the same name, which began with another genesis.
var ErrOtherFounding = errors.New("these keys have run that ledger under another ledger_genesis")

// Mark is safe for concurrent use. A nil one is never stale, and keeps nothing.
type Mark struct {
	file, votes string
	owner       Owner
	// writtenAt is when an earlier run last wrote the mark, or zero if the owner has no record.
	writtenAt time.Time
	// ownStamp says that the stamp named this key. Those of the release before this one name none.
	ownStamp bool
	stale    atomic.Bool

	mu    sync.Mutex
	found Finding
	kept  records
	// count is the owner's in the mark, and stamped is the one among the votes.
	count, stamped uint64
}

// Read compares a mark with the folder that holds the votes, and changes neither.
func Read(file, votes string, owner Owner) (*Mark, error) {
	kept, markErr := read(file)
	stamp, stampErr := read(filepath.Join(votes, Stamp))
	if err := errors.Join(markErr, stampErr); err != nil {
		return nil, err
	}
	if kept.contradicts(owner.Ledger, owner.Founding) {
		return nil, ErrOtherFounding
	}
	kept = kept.heldFor(owner.Pair)
	count, marked := kept.count(owner.Ledger)
	stamped, hasStamp := stamp.count(owner.Ledger)
	if owner.Key == nil {
		owner.Key = kept.noted(keyNote)
	}
	foreign := stamp.contradicts(keyNote, owner.Key)
	if foreign {
		stamped = 0
	}
	m := &Mark{file: file, votes: votes, owner: owner, kept: kept, count: count, stamped: stamped}
	m.ownStamp = stamp.place(note(keyNote, owner.Key)) >= 0
	if info, err := os.Stat(file); err == nil && marked {
		m.writtenAt = info.ModTime()
	}
	unused := !marked && kept.place(anybody) < 0
	logged, _ := store.Contents(votes, Stamp)
	switch {
	case foreign:
		m.found = Old
	case marked && (stamped == count || stamped == count+1), unused && stamped == 0:
		m.found = Sound
	case len(logged) == 0, hasStamp && (marked || stamped == 0):
		m.found = Old
	case !hasStamp, unused && stamped == 1: // The release before this one stayed at 1 if it could not write the mark.
		m.found = Unstamped
	default:
		m.found = Unmarked
	}
	m.stale.Store(m.found != Sound)
	return m, nil
}

// CheckKey fails if another key has written the mark. It reads that again, since two validators may have begun on it at once.
func (m *Mark) CheckKey() error {
	kept, err := read(m.file)
	if err != nil {
		return fmt.Errorf("reading its mark: %w", err)
	}
	if kept.contradicts(keyNote, m.owner.Key) {
		return fmt.Errorf("%s is the mark of another key: give each validator its own folder of `notes`, with its own mark", m.file)
	}
	return nil
}

// Found returns what was found of the folder when it was opened.
func (m *Mark) Found() Finding {
	if m == nil {
		return Sound
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.found
}

// Stale reports whether the validator may have cast votes that its folder lacks.
func (m *Mark) Stale() bool { return m != nil && m.stale.Load() }

// ServedAfter reports whether Read found that the key had served its owner after a time.
func (m *Mark) ServedAfter(at time.Time) bool { return m.writtenAt.After(at) }

// Begin is called before the engine opens its folder.
func (m *Mark) Begin() error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stale.Load() {
		if m.found == Old { // The log that it is about to get must not pass for that of an earlier release.
			return m.stamp(m.stamped)
		}
		return nil
	}
	if err := m.raise(m.stamped); err != nil || m.count == 0 { // Until its first checkpoint, a founding can be tried again.
		return err
	}
	return m.advance()
}

// Opened is called once the engine has opened its folder. One that has thrown a damaged log away has taken the stamp with it.
func (m *Mark) Opened() error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	stamp, err := read(filepath.Join(m.votes, Stamp))
	if stamped, _ := stamp.count(m.owner.Ledger); err != nil || stamped == m.stamped {
		return err
	}
	m.found = Old
	m.stale.Store(true)
	return m.stamp(0)
}

// Listed is given the pair of keys under which the ledger lists the validator. A mark that was made for another pair is younger
// than the node key, and says nothing of that key's votes. The mark is then lost for good, and Listed reports true.
func (m *Mark) Listed(pair []byte) (lost bool, err error) {
	if m == nil {
		return false, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.kept.contradicts(pairNote, pair) {
		return false, nil
	}
	m.kept, m.count, m.found = m.kept.lost(), 0, Old
	m.stale.Store(true)
	return true, errors.Join(m.stamp(0), m.kept.write(m.file))
}

// Advance makes every earlier copy of the folder stale. It does nothing for a folder that is stale itself.
func (m *Mark) Advance() error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stale.Load() {
		return nil
	}
	return m.advance()
}

// Withdraw is called before a validator whose folder is stale may vote. The folder stays stale. The farewell ends, and a folder
// that was sound until now becomes stale too, since neither will have those votes.
func (m *Mark) Withdraw() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, marked := m.kept.count(m.owner.Ledger); !marked && m.found != Old { // Its operator may yet vouch for this one.
		return nil
	}
	return m.raise(m.unusedCount())
}

// Restamp says that the folder has been given the votes of the farewell, which goes on holding until the next start.
func (m *Mark) Restamp() error {
	if !m.Stale() {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stamp(m.count)
}

// Renew says that the folder now holds all that the validator must remember.
func (m *Mark) Renew() error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.set(m.unusedCount()); err != nil {
		return err
	}
	m.stale.Store(false)
	return nil
}

// unusedCount returns a count that no copy of the folder has. Beside a stale folder the mark may be lost or old too, and to count
// on from there would one day match a copy from before.
func (m *Mark) unusedCount() uint64 {
	if !m.stale.Load() {
		return m.count + 1
	}
	return 1<<62 + rand.Uint64N(1<<62)
}

func (m *Mark) advance() error { return m.set(m.count + 1) }

func (m *Mark) set(count uint64) error {
	if err := m.stamp(count); err != nil {
		return err
	}
	return m.raise(count)
}

func (m *Mark) stamp(count uint64) error {
	stamp := records{{m.owner.Ledger, count}}.noting(keyNote, m.owner.Key)
	if err := stamp.write(filepath.Join(m.votes, Stamp)); err != nil {
		return fmt.Errorf("stamping its data folder: %w", err)
	}
	m.stamped = count
	return nil
}

func (m *Mark) raise(count uint64) error {
	if err := m.CheckKey(); err != nil {
		return err
	}
	kept := m.kept.with(m.owner.Ledger, count).noting(keyNote, m.owner.Key)
	if count > 0 {
		kept = kept.noting(m.owner.Ledger, m.owner.Founding)
	}
	if err := kept.write(m.file); err != nil {
		return fmt.Errorf("writing its mark: %w", err)
	}
	m.kept = kept
	if m.count == count { // The farewell still holds, and a kill must not leave half of it.
		return nil
	}
	m.count = count
	return m.dropFarewells()
}
