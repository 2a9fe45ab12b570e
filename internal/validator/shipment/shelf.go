// Package shipment keeps a validator's backup in storage: a checkpoint, the certified blocks after it, and the history before it.
//
// Each validator has a shelf of its own, at LEDGER/CONSORTIUM/VALIDATOR, and needs nobody else in order to fill it.
//
//	log/EPOCH-FIRST-END          a nodepb.Shipment of the blocks from height FIRST to just below END
//	history/EPOCH-FIRST-END      a segment of the archive as it is on disk, which was shipped during EPOCH
//	state/EPOCH-HEIGHT/NUMBER    a part of a checkpoint
//	state/EPOCH-HEIGHT/manifest  the signed list of those parts. It is written last, and deleted first
//
// Heights are used again after a cut, so every name has its epoch.
package shipment

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"harbourline.example/calltree/internal/storage"
)

const (
	logDir, historyDir, stateDir = "log", "history", "state"
	manifestName                 = "manifest"
	spanName, pointName          = "%06d-%012d-%012d", "%06d-%012d"
	// consortiumBytes is how much of a consortium's id is in a name.
	consortiumBytes = 8
)

// Span is some consecutive blocks, up to just below End.
type Span struct{ Epoch, First, End uint64 }

// Point is the place of a checkpoint. Its epoch is that of the block after it.
type Point struct{ Epoch, Height uint64 }

// Compare puts a later epoch after an earlier one, whatever their heights.
func (p Point) Compare(other Point) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Height, other.Height))
}

// Shelf is one validator's place in storage.
type Shelf struct {
	Storage *storage.Storage
	Dir     string
}

// Contents lists a shelf. Each list is in the order of epochs, and then of heights.
type Contents struct {
	Log, History []Span
	// Checkpoints are those that have their manifests.
	Checkpoints []Point
	// parts names the objects of each checkpoint, whole or not, with any manifest first.
	parts map[Point][]string
}

// ShelfOf returns a validator's shelf.
func ShelfOf(s *storage.Storage, consortium []byte, ledger, validator string) Shelf {
	return Shelf{s, path.Join(ledger, fmt.Sprintf("%x", consortium[:consortiumBytes]), validator)}
}

// Shelves returns those of all of a ledger's validators. It counts the objects of other consortia's ledgers of that name.
func Shelves(
	ctx context.Context, s *storage.Storage, consortium []byte, ledger string,
) (shelves []Shelf, foreign int, err error) {
	objects, err := s.List(ctx, ledger)
	ours := ShelfOf(s, consortium, ledger, "").Dir + "/"
	for _, object := range objects {
		rest, isOurs := strings.CutPrefix(object.Name, ours)
		if !isOurs {
			foreign++
			continue
		}
		validator, _, _ := strings.Cut(rest, "/")
		shelves = append(shelves, Shelf{s, ours + validator})
	}
	return slices.Compact(shelves), foreign, err
}

// Validator is the name of the shelf's owner.
func (s Shelf) Validator() string { return path.Base(s.Dir) }

// List passes over the names that it does not know.
func (s Shelf) List(ctx context.Context) (*Contents, error) {
	objects, err := s.Storage.List(ctx, s.Dir)
	c := &Contents{parts: map[Point][]string{}}
	for _, object := range objects {
		name := strings.TrimPrefix(object.Name, s.Dir+"/")
		log, isLog := parseSpan(logDir, name)
		history, isHistory := parseSpan(historyDir, name)
		var point Point
		switch {
		case isLog:
			c.Log = append(c.Log, log)
		case isHistory:
			c.History = append(c.History, history)
		case !scans(name, stateDir+"/%d-%d/", &point.Epoch, &point.Height):
		case name == point.name(manifestName):
			c.Checkpoints, c.parts[point] = append(c.Checkpoints, point), slices.Insert(c.parts[point], 0, name)
		default:
			c.parts[point] = append(c.parts[point], name)
		}
	}
	return c, err
}

func parseSpan(dir, name string) (span Span, ok bool) {
	ok = scans(name, dir+"/%d-%d-%d", &span.Epoch, &span.First, &span.End) && name == span.name(dir)
	return span, ok
}

func scans(name, format string, numbers ...any) bool {
	_, err := fmt.Sscanf(name, format, numbers...)
	return err == nil
}

func (s Span) name(dir string) string {
	return dir + "/" + fmt.Sprintf(spanName, s.Epoch, s.First, s.End)
}

func (p Point) name(part any) string {
	return fmt.Sprintf(stateDir+"/"+pointName+"/%v", p.Epoch, p.Height, part)
}

// Segment returns a part of the history, as package archive wrote it. Nothing in it has been checked.
func (s Shelf) Segment(ctx context.Context, span Span) ([]byte, error) {
	return s.Storage.Get(ctx, path.Join(s.Dir, span.name(historyDir)))
}

// The options are valid. Each of a shipper's two threads has a compressor.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	expander, _   = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(storage.MostBytes))
)

func (s Shelf) put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	return s.Storage.Put(ctx, path.Join(s.Dir, name), data)
}

func (s Shelf) putCompressed(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, compressor.EncodeAll(data, nil))
}

func (s Shelf) getCompressed(ctx context.Context, name string) ([]byte, error) {
	stored, err := s.Storage.Get(ctx, path.Join(s.Dir, name))
	if err != nil {
		return nil, err
	}
	data, err := expander.DecodeAll(stored, nil)
	if err != nil || len(data) == 0 {
		return nil, s.damaged(name)
	}
	return data, nil
}

func (s Shelf) damaged(name string) error {
	return fmt.Errorf("%s in %s is damaged or cut short", path.Join(s.Dir, name), s.Storage)
}

func (s Shelf) remove(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	return s.Storage.Delete(ctx, path.Join(s.Dir, name))
}
