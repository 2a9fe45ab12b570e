package shipment

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/storage"
)

// A disk that is not mounted leaves its mount point behind, which is a folder on the validator's own disk. To fill that would
// make no backup, and would hide the lack of one. So a shipper begins only in a folder that an operator has marked, or that has a
// shelf of its ledger. The mount point may have been marked by mistake, so it also notes where it last found its shelf, and
// writes to another folder of the same name only if the same shelf is in it. Storage that is merely emptied is filled again.

// NoteName ends the name of that note. It is beside the validator's mark, so that it outlasts the data folder.
const NoteName = "shipped-to"

// secondKeyFile is beside the note, since backup_key may be in a folder that the validator cannot write to.
func (s Shelf) secondKeyFile() string {
	return strings.TrimSuffix(s.NoteFile, NoteName) + "second-backup-key"
}

var errUnmounted = errors.New("its folder is not marked for backups, or is not the one that it has been shipping to. " +
	"Mount its disk. To begin a new backup there, then run `calltree validator backup-init` on the validator's folder")

type note struct {
	Location string `json:"location"`
	Identity string `json:"identity"`
	Shelf    uint64 `json:"shelf"`
	// Key names the backup key under which this machine last shipped. Rekeyed says that it has also shipped without that one.
	Key     string `json:"key"`
	Rekeyed bool   `json:"rekeyed,omitempty"`
}

func (l Label) keyName() string { return fmt.Sprintf("%016x", l.backup) }

func (s Shelf) readNote() (last note) {
	text, _ := os.ReadFile(s.NoteFile) // Without one, any storage is a new one.
	_ = json.Unmarshal(text, &last)
	return last
}

// location does not depend on the folder in which the validator was started.
func (s Shelf) location() string {
	location := s.Storage.String()
	if whole, err := filepath.Abs(location); err == nil && !storage.IsAddress(location) {
		return whole
	}
	return location
}

// locate returns the storage's identity, unless its location has come to lead somewhere else.
func (s Shelf) locate(ctx context.Context) (identity string, err error) {
	last := s.readNote()
	switch identity, err = s.Storage.Identity(ctx); {
	case err != nil:
		return identity, err
	case last.Location != s.location():
		return identity, s.refuseUnmarked(ctx)
	case last.Identity == identity:
		return identity, nil
	}
	objects, err := s.list(ctx, labelDir)
	if err == nil && contentsOf(objects).Label.shelf != last.Shelf {
		err = fmt.Errorf("%s: %w", s.Storage, errUnmounted)
	}
	return identity, err
}

func (s Shelf) refuseUnmarked(ctx context.Context) error {
	if marked, err := s.Storage.IsMarked(ctx); marked || err != nil {
		return err
	}
	shelves, err := s.Storage.Folders(ctx, path.Dir(path.Dir(s.Dir)))
	if err == nil && len(shelves) == 0 {
		err = fmt.Errorf("%s: %w", s.Storage, errUnmounted)
	}
	return err
}

// Init marks the storage, and has the shelf's owner forget which folder it has been shipping to.
func (s Shelf) Init(ctx context.Context) error {
	last := s.readNote()
	if err := s.Storage.Mark(ctx); err != nil || last.Location == "" {
		return err
	}
	return s.writeNote(note{Key: last.Key, Rekeyed: last.Rekeyed})
}

func (s Shelf) noteFound(identity string, label Label) error {
	last := s.readNote()
	rekeyed := last.Rekeyed || last.Key != "" && last.Key != label.keyName()
	return s.writeNote(note{s.location(), identity, label.shelf, label.keyName(), rekeyed})
}

func (s Shelf) writeNote(found note) error {
	if s.readNote() == found {
		return nil
	}
	text, _ := json.Marshal(found) // It has only strings and a number.
	return durable.Replace(s.NoteFile, text, 0o600)
}

// whileMounted makes a request, and fails unless the storage was the right one both before and after.
func (s Shelf) whileMounted(ctx context.Context, request func() error) (err error) {
	if _, err = s.locate(ctx); err == nil {
		err = request()
	}
	if err == nil {
		_, err = s.locate(ctx)
	}
	return err
}
