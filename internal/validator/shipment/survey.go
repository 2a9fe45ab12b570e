package shipment

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/storage"
)

var errOtherShelf = errors.New("its storage has been emptied, or its key replaced, meanwhile")

// listWritten leaves out the objects that have lost their contents, but for those whose names say enough.
func (s *Shipper) listWritten(ctx context.Context, dirs ...string) (*Contents, error) {
	objects, err := s.Shelf.list(ctx, dirs...)
	isEmptied := func(object storage.Object) bool {
		return object.Bytes == 0 && !slices.Contains([]string{labelDir, tipDir}, path.Dir(object.Name))
	}
	return contentsOf(slices.DeleteFunc(objects, isEmptied)), err
}

func (s *Shipper) surveyIfDue(ctx context.Context) error {
	s.mu.Lock()
	due := s.surveyAt
	s.mu.Unlock()
	if time.Now().Before(due) {
		return nil
	}
	return s.survey(ctx)
}

// survey replaces all that the shipper believes of its checkpoints and its log with what a reader would find. It labels a shelf
// that is new, or whose keys have changed.
func (s *Shipper) survey(ctx context.Context) error {
	s.labelling.Lock()
	defer s.labelling.Unlock()
	began := time.Now()
	s.mu.Lock()
	s.lately = nil
	s.mu.Unlock()
	found, err := s.listAndLabel(ctx)

	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.judge()
	if errors.Is(err, errUnmounted) || errors.Is(err, errRival) || errors.Is(err, errLaterEpoch) || errors.Is(err, errOtherHistory) {
		s.contents, s.reach = nil, Point{}
	}
	if err != nil {
		return err
	}
	for _, span := range s.lately {
		found.Log = withSpan(found.Log, span)
	}
	if at := found.Label.checkpoint; s.contents == nil {
		s.logged = int64(len(Following(found.Log, at))) * objectBytes
	}
	s.contents, s.reach, s.surveyAt = found, found.reach(), time.Now().Add(s.surveys.pauseAfter(time.Since(began)))
	return nil
}

func (s *Shipper) listAndLabel(ctx context.Context) (*Contents, error) {
	place, err := s.Shelf.locate(ctx)
	if err != nil {
		return nil, err
	}
	present, err := s.readKeys()
	if err != nil {
		return nil, err
	}
	found, err := s.listWritten(ctx, labelDir, stateDir, logDir, tipDir)
	if err != nil {
		return nil, err
	}
	label, isNew := found.Label, found.Label.shelf == 0
	if label.line, err = s.lineOfShelf(ctx, found); err != nil {
		return nil, err
	}
	own := found
	if label.line, err = s.presentLine(label.line); errors.Is(err, errRival) {
		own = new(Contents)
	}
	if err = errors.Join(err, s.lookBack(ctx, own)); err == nil {
		err = s.recognise(ctx, found)
	}
	if err != nil {
		return nil, fmt.Errorf("%s in %s: %w", s.Shelf.Dir, s.Shelf.Storage, err)
	}
	if isNew {
		label.shelf = 1 + rand.Uint64N(math.MaxUint64)
	}
	if isNew || label.backup != present.backup {
		label.renewBelow = math.MaxUint64
	}
	if label.keys != present {
		label.keys, label.since, label.checkpoint = present, later(found.End(), s.rekeyedAt), Point{}
	}
	if err := s.putLabel(ctx, found, label); err != nil {
		return nil, err
	}
	return found, s.Shelf.noteFound(place, label)
}

// readKeys takes up a backup key that has been replaced in its file.
func (s *Shipper) readKeys() (keys, error) {
	before := s.Shelf.Storage.KeyID()
	if err := s.Shelf.Storage.ReadKey(s.Cold); err != nil {
		s.Log.Warn("cannot read backup_key, and goes on with the key that it has", "error", err)
	}
	backup := s.Shelf.Storage.KeyID()
	if backup != before { // Whatever it has been given may be on its way under the old key.
		s.mu.Lock()
		s.rekeyedAt = later(s.saved, s.queue.last().point())
		s.mu.Unlock()
	}
	node, err := identity.PublicKey(s.Key)
	hash := identity.Hash("calltree/shipper", fmt.Append(nil, node, slices.Sorted(slices.Values(s.Contracts))))
	return keys{backup, binary.BigEndian.Uint64(hash[:])}, err
}

// label returns that of the last survey, or the zero one.
func (s *Shipper) label() Label {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.contents == nil {
		return Label{}
	}
	return s.contents.Label
}

// relabel records some work in the label, unless the shelf or its keys have changed since that work began.
func (s *Shipper) relabel(ctx context.Context, began Label, change func(*Label)) error {
	s.labelling.Lock()
	defer s.labelling.Unlock()
	label := s.label()
	if !label.isOf(began) {
		return errOtherShelf
	}
	change(&label)
	return s.putLabel(ctx, s.contents, label)
}

func (s *Shipper) putLabel(ctx context.Context, on *Contents, label Label) error {
	if label == on.Label {
		return nil
	}
	s.serial = max(s.serial, label.serial) + 1 // A write that has failed may have landed.
	label.serial = s.serial
	if err := s.Shelf.put(ctx, label.name(), nil); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	on.Label, on.labels = label, append(on.labels, label.name())
	return nil
}
