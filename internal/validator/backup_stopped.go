package validator

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/internal/validator/store"
)

// backUpStopped writes whatever is left of a folder, since a recovery may need any part of it.
func (cfg Config) backUpStopped(f *folder, out io.Writer, historyFrom uint64) (taken Taken, err error) {
	left := map[string]string{}
	for _, part := range parts {
		names, err := store.Contents(f.path(part), stagingDir, mark.Stamp)
		switch {
		case errors.Is(err, fs.ErrPermission):
			return taken, err
		case len(names) == 0 || slices.Contains(names, voidFile):
			taken.Lacks = append(taken.Lacks, part+"/")
		default:
			left[part] = f.path(part)
		}
	}
	if m, err := cfg.readMark(f); err == nil && m.Stale() {
		if farewell, _ := m.Farewell(); farewell != nil { // One that is damaged stops only its own validator's recovery.
			left[farewellDir] = filepath.Dir(farewell.Votes)
		}
	}
	if len(left) == 0 {
		return taken, fmt.Errorf("%s holds no state to back up, and no blocks", cfg.Dir)
	}
	about := label{source: cfg.Name, format: cmp.Or(f.format, limits.SharedFormat), historyFrom: 1}
	if left[stateDir] != "" {
		taken.noteLack("a sound state", taken.readState(f))
	}
	if left[archiveDir] != "" {
		taken.noteLack("some history", about.readHistory(left[archiveDir], cfg.ArchiveBytes, historyFrom, taken.Height))
	}
	taken.timeMs = about.timeMs
	err = cfg.writeBackup(out, about, func(files *tar.Writer) error {
		for _, part := range slices.Sorted(maps.Keys(left)) {
			if err := taken.addPart(files, part, left[part]); err != nil {
				return err
			}
		}
		return nil
	})
	return taken, err
}

func (t *Taken) noteLack(what string, why error) {
	if why != nil {
		t.Lacks = append(t.Lacks, fmt.Sprintf("%s (%v)", what, why))
	}
}

func (t *Taken) readState(f *folder) error {
	last, err := f.peek()
	if last == nil {
		return cmp.Or(err, errors.New("it has no checkpoint"))
	}
	t.Height = last.GetHeight()
	return store.ReadThrough(f.path(stateDir))
}

// readHistory describes a closed archive, and fails if that lacks more than its operator accepts.
func (l *label) readHistory(dir string, limit int64, accepted, through uint64) error {
	holding, err := archive.Survey(dir, limit)
	if err != nil {
		return err
	}
	last, _ := archive.LastHeader(dir) // What cannot be read is reported below.
	l.historyFrom, l.timeMs = wantedHistory(holding, accepted), timeOf(last)
	from, err := archive.SoundFrom(dir, through)
	if err == nil && from > max(l.historyFrom, accepted) {
		err = fmt.Errorf("it is missing or damaged below block %d", from)
	}
	return err
}

// addPart goes on past what a failing disk does not give. It stops at what the user may not read, since that can be put right.
func (t *Taken) addPart(files *tar.Writer, part, dir string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, unread error) (err error) {
		switch {
		case name == stagingDir || name == store.LostAndFound || name == store.Replaced || name == store.ChangesDir:
			return fs.SkipDir
		case unread != nil:
		case entry.IsDir():
			return files.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: path.Join(part, name) + "/", Mode: 0o700})
		default:
			unread, err = salvageFile(files, path.Join(part, name), path.Join(dir, name))
		}
		if errors.Is(unread, fs.ErrPermission) {
			return fmt.Errorf("reading %s: %w", dir, unread)
		}
		t.noteLack(path.Join(part, name), unread)
		return err
	})
}

func salvageFile(files *tar.Writer, name, path string) (unread, err error) {
	file, unread := os.Open(path)
	if unread != nil {
		return unread, nil
	}
	defer file.Close()
	info, unread := file.Stat()
	if unread != nil {
		return unread, nil
	}
	contents := &salvaged{file: file}
	err = addFile(files, name, info.Size(), io.NewSectionReader(contents, 0, info.Size()))
	return contents.unread, err
}

// salvaged gives zeros for the stretches of a file that cannot be read. The checksums in every part show those as damage.
type salvaged struct {
	file   io.ReaderAt
	unread error
}

func (s *salvaged) ReadAt(into []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(into, offset)
	clear(into[n:])
	s.unread = cmp.Or(s.unread, err)
	return len(into), nil
}
