package validator

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/store"
)

// A folder that a recovery fills may be its only source, and is of no use while it is half filled. So the recovery first notes
// what the folder holds. Until that note is gone nothing else opens the folder, and the next recovery puts it back as it was.
const fillingFile = "filling"

// filling is that note.
type filling struct {
	// Held has the names in each part that is being replaced. They go to Aside, before anything takes their place.
	Held  map[string][]string
	Aside string
}

func (f *folder) beginFilling(replaced []string, aside string) (err error) {
	note := filling{Held: map[string][]string{}, Aside: aside}
	for _, part := range replaced {
		note.Held[part], err = store.Contents(f.path(part), stagingDir)
		if err != nil {
			return err
		}
	}
	encoded, _ := json.Marshal(note) // Strings cannot fail.
	return durable.Replace(f.path(fillingFile), encoded, 0o600)
}

func (f *folder) endFilling() error { return errors.Join(os.Remove(f.path(fillingFile)), f.sync()) }

func (f *folder) refuseHalfFilled() error {
	if _, err := os.Stat(f.path(fillingFile)); err == nil {
		return fmt.Errorf("a recovery of %s was interrupted: run `calltree recover` for that validator again", f.dir)
	}
	return nil
}

// undoFilling does nothing unless the folder is half filled. It may itself be interrupted.
func (f *folder) undoFilling() error {
	var note filling
	encoded, err := os.ReadFile(f.path(fillingFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = errors.Join(json.Unmarshal(encoded, &note), f.makeParts())
	}
	for part, held := range note.Held {
		if err == nil {
			err = f.putBack(part, note.Aside, held)
		}
	}
	if err != nil {
		return fmt.Errorf("undoing the interrupted recovery of %s: %w", f.dir, err)
	}
	return f.endFilling()
}

// putBack leaves a part with just the names that it held. What has come since is set aside in its turn.
func (f *folder) putBack(part, aside string, held []string) error {
	discarded := f.path(part, asideName()+"-unfinished")
	if err := errors.Join(os.MkdirAll(f.path(part, aside), 0o700), os.MkdirAll(discarded, 0o700)); err != nil {
		return err
	}
	moved, err := store.Contents(f.path(part, aside))
	if err != nil {
		return err
	}
	unmoved := slices.DeleteFunc(held, func(name string) bool { return slices.Contains(moved, name) })
	err = errors.Join(moveContents(f.path(part), discarded, append(unmoved, stagingDir)...), store.SyncDir(f.path(part)))
	if err != nil {
		return err
	}
	return errors.Join(moveContents(f.path(part, aside), f.path(part)), store.SyncDir(f.path(part)))
}
