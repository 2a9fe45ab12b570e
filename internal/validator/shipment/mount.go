package shipment

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/storage"
)

// A disk that is not mounted leaves its mount point behind, which is a folder on the validator's own disk. To fill that would
// make no backup, and would hide the lack of one. So the owner of a shelf notes where it last found that, and writes to another
// folder of the same name only if the same shelf is in it. A folder or a bucket that has merely been emptied is filled again.
// Before it has a note, only the machine's table of file systems can show that a disk belongs there.

// NoteName ends the name of that note. It is beside the validator's mark, so that it outlasts the data folder.
const NoteName = "shipped-to"

var errUnmounted = errors.New("its folder is not the one that it has been shipping to. Mount that disk, or delete the file *." +
	NoteName + " beside its mark to begin a new backup there")

type note struct {
	Location string `json:"location"`
	Identity string `json:"identity"`
	Shelf    uint64 `json:"shelf"`
	// Key names the backup key under which this machine last shipped (look_back.go).
	Key string `json:"key"`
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
		return identity, refuseBareMountPoint(s.location())
	case last.Identity == identity:
		return identity, nil
	}
	objects, err := s.list(ctx, labelDir)
	if err == nil && contentsOf(objects).Label.shelf != last.Shelf {
		err = fmt.Errorf("%s: %w", s.Storage, errUnmounted)
	}
	return identity, err
}

func (s Shelf) noteFound(identity string, label Label) error {
	return s.writeNote(note{s.location(), identity, label.shelf, label.keyName()})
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

// The tests replace these tables, since they cannot mount a disk.
var declaredMounts, presentMounts = "/etc/fstab", "/proc/self/mounts"

// refuseBareMountPoint fails if a folder lies where the machine is meant to mount a disk, and has not.
func refuseBareMountPoint(location string) error {
	folder, present := durable.Target(location), mountPoints(presentMounts)
	if storage.IsAddress(location) || len(present) == 0 {
		return nil
	}
	for _, point := range mountPoints(declaredMounts) {
		isBetween := func(mounted string) bool { return isWithin(mounted, point) && isWithin(folder, mounted) }
		if isWithin(folder, point) && !slices.ContainsFunc(present, isBetween) {
			return fmt.Errorf("%s lists a disk for %s, which is not mounted: mount it, or take it out of that file", declaredMounts, point)
		}
	}
	return nil
}

func isWithin(folder, point string) bool { return strings.HasPrefix(folder+"/", point+"/") }

// mountPoints returns those of a table in the format of fstab(5).
func mountPoints(table string) (points []string) {
	text, _ := os.ReadFile(table) // Not every system has it.
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}
