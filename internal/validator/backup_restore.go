package validator

import (
	"archive/tar"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

var errNoBackup = errors.New("not a validator's backup")

// Restore fills the folder of a validator that has no state, and returns the name of the one that made the backup. The
// folder gets the backup's format, so the binary that wrote that can open it.
func Restore(config Config, in io.Reader) (source string, err error) {
	f, err := lockFolder(config.Dir)
	if err != nil {
		return "", err
	}
	defer f.close()
	if present, err := f.hasState(); err != nil || present {
		return "", errors.Join(err, fmt.Errorf("%s holds a state, which may be newer than the backup: move it away first", config.Dir))
	}
	zipped, err := gzip.NewReader(in)
	if err != nil {
		return "", errNoBackup
	}
	files := tar.NewReader(zipped)
	source, found, err := checkBackup(config, files)
	if err != nil {
		return "", err
	}
	defer func() {
		for _, part := range parts {
			err = errors.Join(err, os.RemoveAll(f.path(part, stagingDir)))
		}
	}()
	if err := errors.Join(f.prepare(found), f.unpack(files)); err != nil {
		return "", fmt.Errorf("unpacking the backup: %w", err)
	}
	if _, err := io.Copy(io.Discard, zipped); err != nil { // The checksum comes last.
		return "", fmt.Errorf("the backup is damaged: %w", err)
	}
	if err := f.noteRestored(config.Clock); err != nil {
		return "", err
	}
	for _, part := range parts {
		if err := f.adopt(part); err != nil {
			return "", err
		}
	}
	return source, nil
}

func checkBackup(config Config, files *tar.Reader) (source string, found int, err error) {
	header, err := files.Next()
	if err != nil || header.PAXRecords[backupFormat] == "" {
		return "", 0, errNoBackup
	}
	about, ledger := header.PAXRecords, config.Ledger.GetValidators().GetLedger()
	switch found, err = strconv.Atoi(about[backupFormat]); {
	case err != nil || found > format:
		return "", 0, fmt.Errorf("the backup is of format %.20s, and this binary reads up to %d", about[backupFormat], format)
	case about[backupConsortium] != hex.EncodeToString(config.Genesis.ID):
		return "", 0, errors.New("the backup is of another consortium")
	case about[backupLedger] != ledger:
		return "", 0, fmt.Errorf("the backup is of ledger %.80q, not %s", about[backupLedger], ledger)
	}
	return about[backupValidator], found, nil
}

// unpack stages and syncs folders and plain files, none of which can land outside the parts.
func (f *folder) unpack(files *tar.Reader) error {
	for _, part := range parts {
		if _, err := f.stage(part); err != nil {
			return err
		}
	}
	for {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		part, name, _ := strings.Cut(filepath.Clean(header.Name), "/")
		switch path := f.path(part, stagingDir, name); {
		case part == checkpointDir:
			err = f.unpackCheckpoint(files, header)
		case !slices.Contains(parts, part):
			err = fmt.Errorf("it names %.200q, which is outside the folder", header.Name)
		case header.Typeflag == tar.TypeDir:
			err = durable.MkdirAll(path)
		default:
			err = writeSynced(path, files)
		}
		if err != nil {
			return err
		}
	}
}

// unpackCheckpoint builds a state from the runs of keys that begin with an entry, and from the record that ends them.
func (f *folder) unpackCheckpoint(files *tar.Reader, header *tar.Header) (err error) {
	state, err := openQuietly(f.path(stateDir, stagingDir))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	loader := state.Load()
	for {
		contents, err := io.ReadAll(files)
		if err == nil && header.Name == recordEntry {
			if err := loader.Flush(); err != nil {
				return err
			}
			return state.Commit(state.Freeze(), contents)
		}
		if err == nil {
			err = loader.AddRun(contents)
		}
		if err == nil {
			header, err = files.Next()
		}
		if err != nil {
			return errors.Join(err, loader.Flush())
		}
	}
}

func openQuietly(dir string) (*store.Store, error) {
	return store.Open(store.Options{Dir: dir, CacheBytes: 16 << 20, Log: slog.New(slog.DiscardHandler), Failed: func(error) {}})
}

func writeSynced(path string, contents io.Reader) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, contents)
	return errors.Join(err, file.Sync(), file.Close(), store.SyncDir(filepath.Dir(path)))
}

// Verified is what a backup was found to hold.
type Verified struct {
	Source string
	// Height is that of its checkpoint, and Keys counts what is stored there.
	Height, Keys uint64
	// Its history is whole from HistoryFrom up to the checkpoint at least.
	HistoryFrom uint64
}

// Verify restores a backup into an empty scratch folder, and reads all of it back: every key and every archived block
// against its checksum, and the checkpoint into a ledger with this binary's contracts.
func Verify(config Config, in io.Reader, scratch string) (found Verified, err error) {
	config.Dir = scratch
	if found.Source, err = Restore(config, in); err != nil {
		return found, err
	}
	n, err := newNode(config)
	if err != nil {
		return found, err
	}
	r := &replica{node: n}
	if r.store, err = openQuietly(filepath.Join(scratch, stateDir)); err != nil {
		return found, err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	last, err := r.restore()
	if err != nil {
		return found, err
	}
	found.Height = last.GetHeight()
	state := r.store.Snapshot()
	defer state.Close()
	if err := state.Walk(nil, func(_, _ []byte) bool { found.Keys++; return true }); err != nil {
		return found, err
	}
	past, err := archive.Open(filepath.Join(scratch, archiveDir), found.Height, 0)
	if err != nil {
		return found, err
	}
	defer past.Close()
	found.HistoryFrom = past.WholeFrom()
	return found, past.Read(found.HistoryFrom, func(*nodepb.Archived) bool { return true })
}
