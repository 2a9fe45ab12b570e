package validator

import (
	"archive/tar"
	"bufio"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"harbourline.example/calltree/internal/validator/store"
)

// A backup is a gzipped tar file of a stopped validator's folder, after a global header that says whose it is.
const (
	backupFormat     = "CALLTREE.format"
	backupConsortium = "CALLTREE.consortium"
	backupLedger     = "CALLTREE.ledger"
	backupValidator  = "CALLTREE.validator"

	restoringDir = "restoring"
)

// backedUp is in the order of restoring. The state comes last, since it is what makes a folder count as not empty.
var backedUp = []string{archiveDir, orderDir, stateDir}

// Backup writes a stopped validator's data. It holds all of the ledger's business, and none of the validator's keys.
func Backup(config Config, out io.Writer) error {
	f, err := openFolder(config.Dir)
	if err != nil {
		return err
	}
	defer f.close()
	if present, err := f.hasState(); err != nil || !present {
		return errors.Join(err, fmt.Errorf("%s holds no state to back up", config.Dir))
	}
	buffered := bufio.NewWriter(out)
	zipped, _ := gzip.NewWriterLevel(buffered, gzip.BestSpeed) // The level is valid.
	archive := tar.NewWriter(zipped)
	err = archive.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{
		backupFormat: strconv.Itoa(format), backupConsortium: hex.EncodeToString(config.Genesis.ID),
		backupLedger: config.Ledger.GetValidators().GetLedger(), backupValidator: config.Name,
	}})
	if err != nil {
		return err
	}
	return errors.Join(archive.AddFS(keptParts{os.DirFS(config.Dir)}), archive.Close(), zipped.Close(), buffered.Flush())
}

// keptParts hides the rest of a folder. Above all it hides the lock, which closing any handle on it would release.
type keptParts struct{ fs.FS }

func (k keptParts) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(k.FS, name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		return name == "." && !slices.Contains(backedUp, entry.Name())
	}), err
}

// Restore fills the folder of a validator that has no state, and returns the name of the one that made the backup.
func Restore(config Config, in io.Reader) (source string, err error) {
	f, err := openFolder(config.Dir)
	if err != nil {
		return "", err
	}
	defer f.close()
	if present, err := f.hasState(); err != nil || present {
		return "", errors.Join(err, fmt.Errorf("%s holds a state, which may be newer than the backup: move it away first", config.Dir))
	}
	zipped, err := gzip.NewReader(in)
	if err != nil {
		return "", errors.New("not a validator's backup")
	}
	archive := tar.NewReader(zipped)
	if source, err = checkBackup(config, archive); err != nil {
		return "", err
	}
	staging := f.path(restoringDir)
	defer os.RemoveAll(staging)
	if err := errors.Join(os.RemoveAll(staging), unpack(archive, staging)); err != nil {
		return "", fmt.Errorf("unpacking the backup: %w", err)
	}
	if _, err := io.Copy(io.Discard, zipped); err != nil { // The checksum comes last.
		return "", fmt.Errorf("the backup is damaged: %w", err)
	}
	if err := f.noteRestored(config.Clock); err != nil {
		return "", err
	}
	for _, part := range backedUp {
		if err := errors.Join(os.RemoveAll(f.path(part)), os.Rename(filepath.Join(staging, part), f.path(part)), f.sync()); err != nil {
			return "", err
		}
	}
	return source, nil
}

func checkBackup(config Config, archive *tar.Reader) (source string, err error) {
	header, err := archive.Next()
	if err != nil || header.PAXRecords[backupFormat] == "" {
		return "", errors.New("not a validator's backup")
	}
	about, ledger := header.PAXRecords, config.Ledger.GetValidators().GetLedger()
	switch found, err := strconv.Atoi(about[backupFormat]); {
	case err != nil || found > format:
		return "", fmt.Errorf("the backup is of format %.20s, and this binary reads up to %d", about[backupFormat], format)
	case about[backupConsortium] != hex.EncodeToString(config.Genesis.ID):
		return "", errors.New("the backup is of another consortium")
	case about[backupLedger] != ledger:
		return "", fmt.Errorf("the backup is of ledger %.80q, not %s", about[backupLedger], ledger)
	}
	return about[backupValidator], nil
}

// unpack writes and syncs folders and plain files, none of which can land outside dir.
func unpack(archive *tar.Reader, dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	for {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case !filepath.IsLocal(header.Name):
			return fmt.Errorf("it names %.200q, which is outside the folder", header.Name)
		}
		path := filepath.Join(dir, header.Name)
		if header.Typeflag == tar.TypeDir {
			err = os.Mkdir(path, 0o700)
		} else {
			err = writeSynced(path, archive)
		}
		if err != nil {
			return err
		}
		if err := store.SyncDir(filepath.Dir(path)); err != nil {
			return err
		}
	}
}

func writeSynced(path string, contents io.Reader) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, contents)
	return errors.Join(err, file.Sync(), file.Close())
}
