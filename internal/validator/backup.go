package validator

import (
	"archive/tar"
	"bufio"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// A backup is a gzipped tar file, after a global header that says whose it is. That of a stopped validator has the parts
// of its folder as they are. That of a running one has its last checkpoint under checkpointDir, and the archive up to there.
const (
	backupFormat     = "CALLTREE.format"
	backupConsortium = "CALLTREE.consortium"
	backupLedger     = "CALLTREE.ledger"
	backupValidator  = "CALLTREE.validator"
	backupHistory    = "CALLTREE.history"
	backupTime       = "CALLTREE.time"

	// farewellDir has the last votes of a validator whose folder is stale. It is where earlier releases pass over it.
	farewellDir   = orderDir + "/" + store.Replaced + "/farewell"
	checkpointDir = "checkpoint"
	recordEntry   = checkpointDir + "/record"
)

// label is what a backup's header says of it.
type label struct {
	source string
	format int
	// historyFrom is the height from which it should have all history: 1, unless its operator has chosen to do without
	// older blocks. It is zero in the backups of earlier releases.
	historyFrom uint64
	// timeMs is that of its last certified block, or zero if it does not say.
	timeMs int64
}

func timeOf(encoded []byte) int64 {
	var header wire.Header
	_ = proto.Unmarshal(encoded, &header) // No header has no time.
	return header.GetTimeMs()
}

// Taken describes a backup.
type Taken struct {
	// Height is that of its checkpoint, or zero if the state could not be read.
	Height uint64
	// Running says that the validator was running, so that the backup has no blocks past its checkpoint.
	Running bool
	// Lacks names the parts of a stopped validator's folder that are gone or damaged, and the files that could not be read in full.
	Lacks []string

	timeMs int64
}

// MayReplace fails unless a file is a backup of the same ledger, and this one is no worse.
func (t Taken) MayReplace(config Config, file io.Reader) error {
	const remedy = "name another file"
	switch earlier, files, other := readLabel(config, file); {
	case other != nil:
		return fmt.Errorf("%w: %s", other, remedy)
	case t.Running:
	case len(t.Lacks) > 0:
		return fmt.Errorf("the new backup lacks %s: %s", strings.Join(t.Lacks, ", "), remedy)
	case t.timeMs < earlier.timeMs, earlier.timeMs == 0 && t.timeMs < lastArchivedTime(files):
		return errors.New("the new backup ends at an earlier block: " + remedy)
	}
	return nil
}

func readLabel(config Config, file io.Reader) (label, *tar.Reader, error) {
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return label{}, nil, errNoBackup
	}
	files := tar.NewReader(zipped)
	about, err := checkBackup(config, files)
	return about, files, err
}

// lastArchivedTime returns the time of the last block that can be read from a backup, or zero.
func lastArchivedTime(files *tar.Reader) (timeMs int64) {
	var latest uint64
	for header, err := files.Next(); err == nil; header, err = files.Next() {
		first, err := strconv.ParseUint(strings.TrimPrefix(header.Name, archiveDir+"/"), 10, 64)
		if err != nil || first < latest {
			continue
		}
		contents, _ := io.ReadAll(files) // What has been read is checked.
		if blocks := archive.Unpack(contents, first); len(blocks) > 0 {
			latest, timeMs = first, timeOf(blocks[len(blocks)-1].GetCertificate().GetHeader())
		}
	}
	return timeMs
}

// Backup writes a validator's data, and changes nothing in its folder. The backup holds all of the ledger's business, and
// none of the validator's keys.
//
// A running validator gives all the history that it is meant to keep, but for what it lacks below historyFrom, or it fails.
// A stopped one's folder is copied as it is, since even a damaged one may be all that is left.
func Backup(ctx context.Context, config Config, out io.Writer, historyFrom uint64) (Taken, error) {
	f, err := lockToRead(config.Dir)
	if errors.Is(err, fs.ErrNotExist) { // Its farewell may be left.
		return config.backUpStopped(&folder{dir: config.Dir}, out, historyFrom)
	}
	if errors.Is(err, errInUse) {
		return askForBackup(ctx, config.Dir, out, historyFrom)
	}
	if err != nil {
		return Taken{}, err
	}
	defer f.close()
	return config.backUpStopped(f, out, historyFrom)
}

// wantedHistory returns the height from which a backup should have every block, if the operator accepts a loss below another.
func wantedHistory(holding archive.Holding, accepted uint64) uint64 {
	if holding.Whole {
		return holding.From
	}
	return max(min(holding.From, accepted), 1)
}

func (cfg Config) writeBackup(out io.Writer, about label, fill func(*tar.Writer) error) error {
	buffered := bufio.NewWriter(out)
	zipped, _ := gzip.NewWriterLevel(buffered, gzip.BestSpeed) // The level is valid.
	written := sha256.New()
	files := tar.NewWriter(io.MultiWriter(zipped, written))
	err := files.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{
		backupFormat: strconv.Itoa(about.format), backupConsortium: hex.EncodeToString(cfg.Genesis.ID),
		backupLedger: cfg.Ledger.GetValidators().GetLedger(), backupValidator: about.source,
		backupHistory: strconv.FormatUint(about.historyFrom, 10), backupTime: strconv.FormatInt(about.timeMs, 10),
	}})
	if err == nil {
		err = fill(files)
	}
	if err == nil {
		err = cfg.signBackup(files, written)
	}
	if err != nil {
		return err
	}
	return errors.Join(files.Close(), zipped.Close(), buffered.Flush())
}

func addFile(files *tar.Writer, name string, size int64, contents io.Reader) error {
	if err := files.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o600}); err != nil {
		return err
	}
	_, err := io.CopyN(files, contents, size)
	return err
}
