// Package mark lets a validator tell whether its folder holds its latest votes.
//
// A folder that has been emptied or put back looks sound from inside, so the evidence must be elsewhere. A count is kept twice:
// as a stamp among the votes, and as a mark beside the key. It rises at each start, checkpoint and clean stop, the stamp first.
// A power cut can therefore leave the stamp one ahead, and any other difference means that the folder is stale.
//
// A clean stop also leaves a farewell beside the key, which is a copy of the last votes and blocks. It holds for as long as the
// count stays the same, and the count rises before the validator votes again.
package mark

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/store"
)

// Stamp is the name of the file that is kept among the votes.
const Stamp = "stamp"

// recordBytes is less than a sector, so that a count is written in place, all at once, and even on a full disk.
const recordBytes = 256

// Beside returns the path of a key's mark.
func Beside(keyFile string) string { return keyFile + ".mark" }

// Unused marks a key that has just been made. Only such a key helps to found a ledger.
func Unused(file string) error { return write(file, "nobody", 0) }

// Mark is safe for concurrent use. A nil one is never stale, and keeps nothing.
type Mark struct {
	file, votes, owner string
	stale              atomic.Bool

	mu    sync.Mutex
	count uint64
	// missing says that there is no mark beside the key, and stamped is the count among the votes.
	missing bool
	stamped uint64
}

// Read compares a mark with the folder that holds the votes, and changes neither. The owner names the consortium and the
// ledger, since a key may serve again in a consortium that is founded anew.
func Read(file, votes, owner string) (*Mark, error) {
	m := &Mark{file: file, votes: votes, owner: owner}
	count, marked, markErr := read(file, owner)
	stamped, hasStamp, stampErr := read(filepath.Join(votes, Stamp), owner)
	if err := errors.Join(markErr, stampErr); err != nil {
		return nil, err
	}
	m.count, m.stamped, m.missing = count, stamped, !marked
	if marked {
		m.stale.Store(stamped != count && stamped != count+1)
		return m, nil
	}
	// Earlier releases kept neither. Otherwise the key has come from a copy, which says nothing of its past.
	logged, _ := store.Contents(votes)
	m.stale.Store(hasStamp || len(logged) == 0)
	return m, nil
}

// Stale reports whether the validator may have cast votes that its folder lacks.
func (m *Mark) Stale() bool { return m != nil && m.stale.Load() }

// Begin is called before the engine opens its folder. It fails only if the folder could later pass for what it is not.
func (m *Mark) Begin() error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.stale.Load() && m.missing:
		return write(filepath.Join(m.votes, Stamp), m.owner, m.stamped)
	case m.stale.Load() || m.count == 0: // Until its first checkpoint, a ledger's founding can be tried again.
		return nil
	}
	left := m.hasFarewell()
	if err := m.advance(); err != nil && left {
		return fmt.Errorf("withdrawing the farewell of its last stop: %w", err)
	}
	return nil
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

// Withdraw is called before a validator whose folder is stale may vote. It ends the farewell, and the folder stays stale.
func (m *Mark) Withdraw() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.hasFarewell() {
		return nil
	}
	return m.raise(max(m.count, m.stamped) + 1)
}

// Restamp says that the folder has been given the votes of the farewell, which goes on holding until the next start.
func (m *Mark) Restamp() error {
	if !m.Stale() {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return write(filepath.Join(m.votes, Stamp), m.owner, m.count)
}

// Renew says that the folder now holds all that the validator must remember.
func (m *Mark) Renew() error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stale.Store(false)
	return m.advance()
}

func (m *Mark) advance() error {
	if m.missing { // A stamp with no mark would be stale at the next start.
		if err := m.raise(m.stamped); err != nil {
			return err
		}
	}
	if err := write(filepath.Join(m.votes, Stamp), m.owner, m.count+1); err != nil {
		return err
	}
	m.stamped = m.count + 1
	return m.raise(m.count + 1)
}

func (m *Mark) raise(count uint64) error {
	if err := write(m.file, m.owner, count); err != nil {
		return err
	}
	m.count, m.missing = count, false
	return os.RemoveAll(m.farewells())
}

// read gives zero for a record of another owner, and takes a damaged one for none.
func read(path, owner string) (count uint64, found bool, err error) {
	record, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	var whose string
	if fields, _ := fmt.Sscan(string(record), &whose, &count); fields < 2 {
		return 0, false, nil
	}
	if whose != owner {
		return 0, true, nil
	}
	return count, true, nil
}

func write(path, owner string, count uint64) error {
	record := fmt.Sprint(owner, " ", count)
	record += strings.Repeat(" ", max(recordBytes-1-len(record), 0)) + "\n"
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return durable.Replace(path, []byte(record), 0o600)
	} else if err != nil {
		return err
	}
	_, err = file.WriteString(record)
	return errors.Join(err, file.Sync(), file.Close())
}
