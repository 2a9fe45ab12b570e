package validator

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// Keys may serve several consortiums in turn, as in a trial of founding again. A note of an epoch or a signed cut has its plain
// name while its consortium is the last to have written one. Another's is displaced to a name of its own, and still counts.

// ownerOf returns the epochPrefix with which a note begins, or nothing if there is no note.
func ownerOf(note string) (string, error) {
	text, err := os.ReadFile(note)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text[:strings.LastIndexByte(strings.TrimSpace(string(text)), ' ')+1]), err
}

func displaced(path, owner string) string {
	return fmt.Sprintf("%s.%.8x", path, sha256.Sum256([]byte(owner)))
}

// ownCopy returns where this ledger's copy is of a note, or of a file that goes with that note.
func (cfg Config) ownCopy(note, path string) string {
	aside := displaced(path, cfg.epochPrefix())
	if owner, err := ownerOf(note); err == nil && owner != cfg.epochPrefix() {
		if _, err := os.Stat(aside); err == nil || owner != "" {
			return aside
		}
	}
	return path
}

// displace makes room for a note and the files that go with it. Writing them then syncs the folder.
func (cfg Config) displace(note string, with ...string) error {
	owner, _ := ownerOf(note) // One that cannot be read tells its owner nothing either.
	if owner == "" || owner == cfg.epochPrefix() {
		return nil
	}
	for _, path := range append(with, note) {
		if err := os.Rename(path, displaced(path, owner)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
