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
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/storage"
)

var errOtherShelf = errors.New("its storage has been emptied, or its key replaced, meanwhile")

// listWritten leaves out the objects that have lost their contents, but for those whose names say enough.
func (s Shelf) listWritten(ctx context.Context, dirs ...string) (*Contents, error) {
	objects, err := s.list(ctx, dirs...)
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
	if refusalIn(err) != nil || errors.Is(err, errLaterEpoch) {
		s.contents, s.reach = nil, Point{}
	}
	if err != nil {
		return err
	}
	for n, failed := range s.failures { // A thread that has met a refusal may not try again for some seconds.
		if refusalIn(failed.err) != nil && s.own.Load() {
			s.failures[n] = trouble{}
		}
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

// listAndLabel turns to a new shelf if the last cannot be proved the ledger's own.
func (s *Shipper) listAndLabel(ctx context.Context) (*Contents, error) {
	if !s.begun.Load() {
		latest, err := s.Shelf.Latest(ctx)
		if err != nil {
			return nil, err
		}
		s.Shelf.Dir = latest.Dir
	}
	place, err := s.Shelf.locate(ctx)
	if err != nil {
		return nil, err
	}
	present, err := s.readKeys()
	if err != nil {
		return nil, err
	}
	found, line, err := s.examine(ctx)
	if errors.Is(err, errDoubt) && !s.begun.Load() {
		s.Log.Warn("it begins a new backup beside its last, and leaves that as it is", "reason", err)
		if err := s.Shelf.noteFound(place, found.Label); err != nil {
			return nil, err
		}
		s.Shelf.Dir = s.Shelf.next().Dir
		found, line, err = s.examine(ctx)
	}
	if err != nil || !s.own.Load() {
		return found, err
	}
	label, isNew := found.Label, found.Label.shelf == 0
	label.line = line
	if isNew {
		label.shelf = 1 + rand.Uint64N(math.MaxUint64)
	}
	// With only a public key, what was shipped under another second key cannot be read.
	if isNew || label.backup != present.backup || label.keys != present && s.Shelf.Storage.WriteOnly() {
		label.renewBelow = math.MaxUint64
	}
	if label.keys != present {
		label.keys, label.since, label.checkpoint = present, later(found.End(), s.rekeyedAt), Point{}
	}
	if err := s.putLabel(ctx, found, label); err != nil {
		return nil, err
	}
	s.proved = label.shelf
	return found, s.Shelf.noteFound(place, label)
}

// examine lists the shelf, and finds whose it is.
func (s *Shipper) examine(ctx context.Context) (*Contents, line, error) {
	found, err := s.Shelf.listWritten(ctx, labelDir, stateDir, logDir, tipDir)
	if err != nil {
		return nil, line{}, err
	}
	if found.Label.shelf != 0 && found.Label.shelf != s.proved {
		s.own.Store(false)
	}
	present, err := s.lineFor(ctx, s.Shelf, found)
	if err = errors.Join(err, s.lookBack(ctx, found)); err == nil {
		err = s.recognise(ctx, found)
	}
	if err == nil && s.own.Load() {
		s.begun.Store(true)
		err = s.lookBack(ctx, found) // It need not read what it has proved.
	}
	if err != nil {
		err = fmt.Errorf("%s in %s: %w", s.Shelf.Dir, s.Shelf.Storage, err)
	}
	return found, present, err
}

// readKeys takes up a backup key that has been replaced in its file.
func (s *Shipper) readKeys() (keys, error) {
	backups := s.Shelf.Storage
	before, warning := backups.KeyID(), ""
	if err := backups.ReadKey(s.Cold); err != nil && backups.WriteOnly() && backups.SecondKey() == "" {
		return keys{}, err
	} else if err != nil {
		s.Log.Warn("cannot read backup_key, and goes on with the key that it has", "error", err)
		warning = reason.BackupKeyUnread
	}
	s.mu.Lock()
	s.keyUnread = warning
	if backups.KeyID() != before { // Whatever it has been given may be on its way under the old key.
		s.rekeyedAt = later(s.saved, s.queue.last().point())
	}
	s.mu.Unlock()
	node, err := identity.PublicKey(s.Key)
	shipper := append(fmt.Append(nil, node, slices.Sorted(slices.Values(s.Contracts))), backups.SecondKey()...)
	hash := identity.Hash("calltree/shipper", shipper)
	return keys{backups.KeyID(), binary.BigEndian.Uint64(hash[:])}, err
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
