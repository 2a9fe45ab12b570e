package validator

import (
	"archive/tar"
	"cmp"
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
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/store"
)

var errNoBackup = errors.New("not a validator's backup")

// Restore fills the folder of a validator that has no data, and returns the name of the one that made the backup. The
// folder gets the backup's format, so the binary that wrote that can open it.
func Restore(config Config, in io.Reader) (source string, err error) {
	about, err := restoreBackup(config, in, nil)
	return about.source, err
}

// restoreBackup lets a function, if it is given one, rewrite the staged parts in this binary's format.
func restoreBackup(config Config, in io.Reader, rewrite func(*folder) error) (about label, err error) {
	f, err := lockFolder(config.Dir)
	if err != nil {
		return about, err
	}
	defer f.close()
	if err := f.refuseData(); err != nil {
		return about, err
	}
	zipped, err := gzip.NewReader(in)
	if err != nil {
		return about, errNoBackup
	}
	files := tar.NewReader(zipped)
	if about, err = checkBackup(config, files); err != nil {
		return about, err
	}
	if rewrite != nil {
		about.format = max(about.format, limits.SharedFormat)
	}
	defer func() {
		for _, part := range parts {
			err = errors.Join(err, os.RemoveAll(f.path(part, stagingDir)))
		}
	}()
	if err := errors.Join(f.prepare(about.format), f.unpack(files)); err != nil {
		return about, fmt.Errorf("unpacking the backup: %w", err)
	}
	if _, err := io.Copy(io.Discard, zipped); err != nil { // The checksum comes last.
		return about, fmt.Errorf("the backup is damaged: %w", err)
	}
	if rewrite != nil {
		if err := rewrite(f); err != nil {
			return about, err
		}
	}
	if err := f.noteRestored(config.Clock); err != nil {
		return about, err
	}
	for _, part := range parts {
		if err := f.adopt(part); err != nil {
			return about, err
		}
	}
	return about, nil
}

// refuseData fails if a restore would replace anything. Each part may have outlived the others, on a disk of its own.
func (f *folder) refuseData() error {
	contents := map[string]string{
		stateDir:   "a state, which may be newer than the backup",
		orderDir:   "a block log, which may have blocks that the backup lacks",
		archiveDir: "an archive, which may have history that the backup lacks",
	}
	for _, part := range slices.Backward(parts) {
		held, err := f.holds(part)
		if held && part == archiveDir { // Its hidden files are of no use without its segments.
			var holding archive.Holding
			holding, err = archive.Survey(f.path(part), 0)
			held = holding.From != 0
		}
		if err != nil {
			return err
		} else if held {
			return fmt.Errorf("%s holds %s: move the contents of %s away first, and keep them", f.dir, contents[part], f.path(part))
		}
	}
	return nil
}

func checkBackup(config Config, files *tar.Reader) (about label, err error) {
	header, err := files.Next()
	if err != nil || header.PAXRecords[backupFormat] == "" {
		return about, errNoBackup
	}
	records, ledger := header.PAXRecords, config.Ledger.GetValidators().GetLedger()
	switch about.format, err = strconv.Atoi(records[backupFormat]); {
	case err != nil || about.format > limits.Format:
		return about, fmt.Errorf("the backup is of format %.20s, and this binary reads up to %d", records[backupFormat], limits.Format)
	case records[backupConsortium] != hex.EncodeToString(config.Genesis.ID):
		return about, errors.New("the backup is of another consortium")
	case records[backupLedger] != ledger:
		return about, fmt.Errorf("the backup is of ledger %.80q, not %s", records[backupLedger], ledger)
	}
	about.source = records[backupValidator]
	if about.historyFrom, err = strconv.ParseUint(cmp.Or(records[backupHistory], "0"), 10, 64); err != nil {
		return about, errNoBackup
	}
	return about, nil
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
