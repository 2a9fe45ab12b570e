package validator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/store"
)

// A recovery replaces several parts of a folder, which may be the only source that it has. So once all are staged it writes a
// note, and from then on it only goes forward: the next recovery finishes what a kill has left, and nothing else uses the folder
// before.
//
// The note names the folder for the old contents, and then the parts. Its own name says which step is under way.
const (
	clearingNote = "recover-clearing"
	fillingNote  = "recover-filling"
	filledNote   = "recover-filled" // Only the notes beside the keys remain to be written.
)

var errInterrupted = errors.New("`calltree recover` was interrupted")

// swap sets some parts' contents aside, and puts the staged ones in their place.
func (f *folder) swap(aside string, parts []string) error {
	if err := durable.Replace(f.path(clearingNote), fmt.Appendln(nil, aside, strings.Join(parts, " ")), 0o600); err != nil {
		return err
	}
	return f.finishSwap()
}

// finishSwap does nothing if none is under way.
func (f *folder) finishSwap() error {
	if err := f.swapStep(clearingNote, fillingNote, f.setAside); err != nil {
		return err
	}
	return f.swapStep(fillingNote, filledNote, func(part, _ string) error {
		staged := f.path(part, stagingDir)
		if err := moveContents(staged, f.path(part)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return errors.Join(store.SyncDir(f.path(part)), os.RemoveAll(staged), os.RemoveAll(f.path(part, voidFile)))
	})
}

// swapStep does some work on each part that a note names, if the note is there, and then renames it.
func (f *folder) swapStep(note, next string, work func(part, aside string) error) error {
	text, err := os.ReadFile(f.path(note))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	aside, parts, _ := strings.Cut(string(text), " ")
	for part := range strings.FieldsSeq(parts) {
		if err == nil {
			err = errors.Join(work(part, aside), store.SyncDir(f.path(part)))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(f.path(note), f.path(next)), f.sync())
}

// endSwap lets the folder be used again.
func (f *folder) endSwap() error { return errors.Join(os.RemoveAll(f.path(filledNote)), f.sync()) }

// refuseSwap fails if the folder has any of some notes.
func (f *folder) refuseSwap(notes ...string) error {
	for _, note := range notes {
		if _, err := os.Stat(f.path(note)); err == nil {
			return fmt.Errorf("%w while it filled %s: run it again for that validator", errInterrupted, f.dir)
		}
	}
	return nil
}
