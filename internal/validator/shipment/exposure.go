package shipment

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/storage"
)

// A new backup key protects nothing while the old one opens a copy. A shipper replaces the objects of its own shelf, but not
// those of any other, nor the versions that a bucket keeps, which may be there to outlast a thief who deletes. So it looks for
// such copies, and its ledger is unhealthy until an operator has deleted them.
//
// It goes by each shelf's labels, and by the first object of each kind. Names sort by height, and history is renewed from its
// end, so the first is the last to get a new key.

// exposure is a warning of package reason, with the shelf that it is about. It is zero if there is nothing to warn of.
type exposure struct{ warning, shelf string }

// exposures belongs to the fourth thread.
type exposures struct {
	of     Label
	lookAt time.Time
	looks  pace
}

func (s *Shipper) findExposureIfDue(ctx context.Context) error {
	e, label, began := &s.exposures, s.label(), time.Now()
	if !s.own.Load() || s.Shelf.Storage.KeyID() == 0 || e.of == label && began.Before(e.lookAt) {
		return nil
	}
	found, err := s.findExposure(ctx)
	if err != nil {
		return err
	}
	e.of, e.lookAt = label, time.Now().Add(e.looks.pauseAfter(time.Since(began)))
	if found.warning == reason.BackupExposed {
		e.lookAt = time.Now().Add(listShare * e.looks.usual()) // It will usually have mended that in a moment.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if found != s.exposed && found != (exposure{}) {
		s.Log.Warn(found.warning, "folder", found.shelf, "storage", s.Shelf.Storage.String())
	}
	s.exposed = found
	return nil
}

func (s *Shipper) findExposure(ctx context.Context) (found exposure, err error) {
	if _, err := s.Shelf.locate(ctx); err != nil {
		return found, err
	}
	retired := s.Shelf.Storage.RetiredKeyIDs()
	folders, err := s.Shelf.Storage.FoldersOfCopies(ctx, path.Dir(s.Shelf.Dir))
	if err != nil && !errors.Is(err, storage.ErrVersionsHidden) {
		return found, err
	}
	for _, folder := range folders {
		shelf := s.Shelf.at(folder.Name)
		isOwn := shelf.Validator() == s.Shelf.Validator()
		if !isOwn && len(retired) == 0 {
			continue
		}
		for _, dir := range []string{labelDir, historyDir, logDir, stateDir} {
			exposed, err := shelf.exposedIn(ctx, dir, isOwn, retired)
			switch hidden := errors.Is(err, storage.ErrVersionsHidden); {
			case err != nil && !hidden:
				return exposure{}, err
			case exposed != nil && exposed.Version == "":
				return exposure{reason.BackupExposed, shelf.Dir}, nil
			case exposed != nil:
				found = exposure{reason.BackupVersionsExposed, shelf.Dir}
			case hidden && found == exposure{} && (len(retired) > 0 || s.Shelf.readNote().Rekeyed):
				found = exposure{reason.BackupVersionsUnknown, shelf.Dir}
			}
		}
	}
	return found, nil
}

// exposedIn returns an exposed copy in one of a shelf's folders, which is a present object if it can be, or nil. Another
// validator may have a key of its own, or none, so there only a key that this one has retired counts.
func (s Shelf) exposedIn(ctx context.Context, dir string, isOwn bool, retired []uint64) (*storage.Copy, error) {
	copies, hidden := s.Storage.FirstCopies(ctx, path.Join(s.Dir, dir))
	if hidden != nil && !errors.Is(hidden, storage.ErrVersionsHidden) {
		return nil, hidden
	}
	isExposed := func(c storage.Copy) (bool, error) {
		if dir == labelDir {
			label, ok := parseLabel(strings.TrimPrefix(c.Name, s.Dir+"/"))
			return ok && (slices.Contains(retired, label.backup) || isOwn && label.backup != s.Storage.KeyID()), nil
		}
		switch seal, err := s.Storage.SealOf(ctx, c); {
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, storage.ErrDamaged):
			return false, nil
		case err != nil:
			return false, err
		default:
			return seal == storage.Retired || isOwn && (seal == storage.Plain || seal == storage.Unknown && len(retired) > 0), nil
		}
	}
	for _, old := range []bool{false, true} {
		var first string
		for _, c := range copies {
			if (c.Version != "") != old || dir != labelDir && (c.Bytes == 0 || first != "" && c.Name != first) {
				continue
			}
			first = c.Name
			if exposed, err := isExposed(c); err != nil {
				return nil, err
			} else if exposed {
				return &c, nil
			}
		}
	}
	return nil, hidden
}
