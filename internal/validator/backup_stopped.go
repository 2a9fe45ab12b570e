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
	last, _ := f.peek() // Verify finds the faults of the state and of the history.
	holding, _ := archive.Survey(f.path(archiveDir), cfg.ArchiveBytes)
	taken.Height = last.GetHeight()
	about := label{cfg.Name, cmp.Or(f.format, limits.SharedFormat), wantedHistory(holding, historyFrom)}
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

// addPart goes on past what a failing disk does not give. It stops at what the user may not read, since that can be put right.
func (t *Taken) addPart(files *tar.Writer, part, dir string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, unread error) (err error) {
		switch {
		case name == stagingDir || name == store.LostAndFound || name == store.Replaced:
			return fs.SkipDir
		case unread != nil:
		case entry.IsDir():
			return files.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: path.Join(part, name) + "/", Mode: 0o700})
		default:
			unread, err = salvageFile(files, path.Join(part, name), path.Join(dir, name))
		}
		if errors.Is(unread, fs.ErrPermission) {
			return fmt.Errorf("reading %s: %w", dir, unread)
		} else if unread != nil {
			t.Lacks = append(t.Lacks, fmt.Sprintf("%s (%v)", path.Join(part, name), unread))
		}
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
