package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"filippo.io/age"

	"harbourline.example/calltree/internal/durable"
)

// A writer must read what it has written, in order to find rot and to move to a new key, even if it is given only the public half
// of a key. So it also encrypts to a second key, which it draws itself. That never leaves its machine, and no recovery needs it.
// It draws another for each key that it is given, since a thief of the one may have taken the other too.

// secondKey is an entry of the file of those.
type secondKey struct {
	// For is the public half of the key that was given.
	For    string `json:"for"`
	Secret string `json:"secret"`
}

// WithSecondKey returns the same storage for a writer that keeps its second keys in a file. They count from its first ReadKey.
func (s *Storage) WithSecondKey(file string) *Storage {
	writer := &Storage{config: s.config, place: s.place, patience: s.patience, secondKeys: file}
	writer.key.Store(s.key.Load())
	return writer
}

// SecondKey returns the public half of the second key if nothing else at hand reads what is written, and otherwise nothing.
func (s *Storage) SecondKey() string {
	if k := s.key.Load(); !k.reads && k.second != nil {
		return fmt.Sprint(publicHalf(k.second))
	}
	return ""
}

// addSecond gives a key its second one, and all the earlier ones for reading.
func (k *key) addSecond(file string) error {
	var kept []secondKey
	if text, err := os.ReadFile(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if json.Unmarshal(text, &kept) != nil { // What it cannot read without them is shipped again.
		kept = nil
	}
	for _, entry := range kept {
		secrets, err := age.ParseIdentities(strings.NewReader(entry.Secret))
		if err != nil {
			continue
		}
		secret := secrets[0]
		k.secret = append(k.secret, secret)
		if entry.For == k.name() {
			k.second = secret
			continue
		}
		writers, err := keyForWriters(entry.For)
		if err != nil {
			return err
		}
		k.secret = slices.Concat(k.secret, writers.secret)
		k.retired = append(k.retired, retiredKey{idOf(entry.For), secret})
	}
	if k.second != nil {
		return nil
	}
	drawn, err := k.drawSecond()
	if err != nil {
		return err
	}
	text, _ := json.Marshal(append(kept, secondKey{k.name(), fmt.Sprint(drawn)})) // It has only strings.
	if err := durable.Replace(file, text, 0o600); err != nil {
		return fmt.Errorf("keeping its second key: %w", err)
	}
	k.second, k.secret = drawn, append(k.secret, drawn)
	return nil
}

// drawSecond draws a key of the same kind, since age does not mix those that resist a quantum computer with others.
func (k *key) drawSecond() (age.Identity, error) {
	if _, resists := k.public[0].(*age.HybridRecipient); resists {
		return age.GenerateHybridIdentity()
	}
	return age.GenerateX25519Identity()
}
