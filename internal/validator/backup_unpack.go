package validator

import (
	"archive/tar"
	"bufio"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/recovery"
	"harbourline.example/calltree/internal/validator/store"
)

const quietCacheBytes = 16 << 20

var errNoBackup = errors.New("not a validator's backup")

// unpacked is a backup's label, with the node key that has signed it, or nil.
type unpacked struct {
	label
	signer []byte
}

// unpackBackup fills an empty folder, which is no validator's, with the parts that a backup holds.
func unpackBackup(config Config, in io.Reader) (about unpacked, err error) {
	buffered := bufio.NewReader(in)
	zipped, err := gzip.NewReader(buffered)
	if err != nil {
		return about, errNoBackup
	}
	read := sha256.New()
	files := tar.NewReader(io.TeeReader(gzipStreams{zipped, buffered}, read))
	if about.label, err = checkBackup(config, files); err != nil {
		return about, err
	}
	f := &folder{dir: config.Dir}
	if err := f.makeParts(); err != nil {
		return about, err
	}
	if about.signer, err = f.unpack(files, read); err == nil {
		_, err = io.Copy(io.Discard, zipped) // The checksum comes last.
	}
	switch {
	case recovery.IsOutage(err):
		return about, fmt.Errorf("unpacking the backup: %w", err)
	case err != nil:
		return about, fmt.Errorf("the backup is damaged or cut short: %w", err)
	}
	return about, nil
}

// gzipStreams looks for another stream only when more is wanted, since a tape or a disk has padding after the last.
type gzipStreams struct {
	zipped *gzip.Reader
	from   *bufio.Reader
}

func (s gzipStreams) Read(into []byte) (int, error) {
	s.zipped.Multistream(false)
	n, err := s.zipped.Read(into)
	switch {
	case !errors.Is(err, io.EOF):
		return n, err
	case n > 0:
		return n, nil
	}
	return 0, s.zipped.Reset(s.from)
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
	about.timeMs, _ = strconv.ParseInt(records[backupTime], 10, 64) // Earlier releases wrote none.
	if about.historyFrom, err = strconv.ParseUint(cmp.Or(records[backupHistory], "0"), 10, 64); err != nil {
		return about, errNoBackup
	}
	return about, nil
}

// unpack writes folders and plain files, none of which can land outside the parts.
func (f *folder) unpack(files *tar.Reader, read hash.Hash) (signer []byte, err error) {
	for {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return signer, nil
		} else if err != nil {
			return nil, err
		}
		part, name, _ := strings.Cut(filepath.Clean(header.Name), "/")
		switch path := f.path(part, name); {
		case header.Name == signedDir:
			return readSigner(files, read)
		case part == checkpointDir:
			err = f.unpackCheckpoint(files, header)
		case !slices.Contains(parts, part):
			err = fmt.Errorf("it names %.200q, which is outside the folder", header.Name)
		case header.Typeflag == tar.TypeDir:
			err = os.MkdirAll(path, 0o700)
		default:
			err = writeNew(path, files)
		}
		if err != nil {
			return nil, err
		}
	}
}

// unpackCheckpoint builds a state from the runs of keys that begin with an entry, and from the record that ends them.
func (f *folder) unpackCheckpoint(files *tar.Reader, header *tar.Header) (err error) {
	state, err := store.OpenQuietly(f.path(stateDir), quietCacheBytes)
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

func writeNew(path string, contents io.Reader) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, contents)
	return errors.Join(err, file.Close())
}
