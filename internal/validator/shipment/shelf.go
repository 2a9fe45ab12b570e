// Package shipment keeps a validator's backup in storage: a checkpoint, the certified blocks after it, and the history before it.
//
// Each validator has a shelf of its own, at LEDGER/CONSORTIUM/VALIDATOR, and needs nobody else in order to fill it.
// It may have begun later ones beside that (generation.go).
//
//	log/EPOCH-FIRST-END          a nodepb.Shipment of the blocks from height FIRST to just below END
//	history/EPOCH-FIRST-END      a segment of the archive as it is on disk, which was shipped during EPOCH
//	state/EPOCH-HEIGHT/NUMBER    a part of a checkpoint
//	state/EPOCH-HEIGHT/manifest  the signed list of those parts. It is written last, and deleted first
//	label/NUMBER-...             a Label, which says under which keys the rest is. That with the highest number counts
//	tip/EPOCH-HEIGHT-HASH        the certificate of the last block that its shipper had
//	tip/cut-EPOCH                the cut that has ended an epoch
//
// Heights are used again after a cut, so every name has its epoch.
package shipment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"harbourline.example/calltree/internal/storage"
)

const (
	logDir, historyDir, stateDir, labelDir = "log", "history", "state", "label"
	tipDir, manifestName                   = "tip", "manifest"
	spanName, pointName                    = "%06d-%012d-%012d", "%06d-%012d"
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

func later(a, b Point) Point { return slices.MaxFunc([]Point{a, b}, Point.Compare) }

func (s Span) last() Point { return Point{s.Epoch, s.End - 1} }

func (s Span) compare(other Span) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.First, other.First), cmp.Compare(s.End, other.End))
}

// withSpan adds one to a sorted list.
func withSpan(sorted []Span, span Span) []Span {
	if at, present := slices.BinarySearchFunc(sorted, span, Span.compare); !present {
		return slices.Insert(sorted, at, span)
	}
	return sorted
}

// Following returns the objects of a sorted log that lead on from a point, within its epoch.
func Following(log []Span, from Point) (run []Span) {
	for _, span := range log {
		if next := from.Height + 1; span.Epoch == from.Epoch && span.First <= next && next < span.End {
			run, from = append(run, span), span.last()
		}
	}
	return run
}

// followed returns where those objects end.
func followed(log []Span, from Point) Point {
	if run := Following(log, from); len(run) > 0 {
		return run[len(run)-1].last()
	}
	return from
}

// Shelf is one validator's place in storage.
type Shelf struct {
	Storage *storage.Storage
	Dir     string
	// NoteFile is set for the shelf's owner, who alone writes to it (mount.go).
	NoteFile string
}

// Contents lists a shelf. Each list is in the order of epochs, and then of heights.
type Contents struct {
	Label        Label
	Log, History []Span
	// Checkpoints are those that have their manifests.
	Checkpoints []Point
	// parts are the objects of each checkpoint, whole or not, with any manifest first.
	parts map[Point][]storage.Object
	// labels names them all, with the one that counts last.
	labels []string
	tips   []tip
	// cuts names the objects that shipCuts has written.
	cuts []string
}

// End is the last block that any checkpoint or object of the log is named for.
func (c *Contents) End() (end Point) {
	for _, at := range c.Checkpoints {
		end = later(end, at)
	}
	for _, span := range c.Log {
		end = later(end, span.last())
	}
	return end
}

// checkpoint returns the label's, or zero unless all of that is there.
func (c *Contents) checkpoint() Point {
	if at := c.Label.checkpoint; slices.Contains(c.Checkpoints, at) && totalBytes(c.parts[at]) == c.Label.checkpointBytes {
		return at
	}
	return Point{}
}

// reach is the last block that the label's keys bring back without a change of epoch, or zero.
func (c *Contents) reach() Point {
	if at := c.checkpoint(); at.Height > 0 {
		return followed(c.Log, at)
	}
	return Point{}
}

func totalBytes(objects []storage.Object) (total uint64) {
	for _, object := range objects {
		total += uint64(object.Bytes)
	}
	return total
}

// ShelfOf returns a validator's shelf. A later ledger may have the digest of its own genesis in the place of the consortium.
func ShelfOf(s *storage.Storage, consortium []byte, ledger, validator string) Shelf {
	return Shelf{Storage: s, Dir: path.Join(ledger, fmt.Sprintf("%x", consortium[:consortiumBytes]), validator)}
}

// Shelves returns those of all of a ledger's validators, and whether another consortium has a ledger of that name there.
func Shelves(
	ctx context.Context, s *storage.Storage, consortium []byte, ledger string,
) (shelves []Shelf, foreign bool, err error) {
	ours := ShelfOf(s, consortium, ledger, "").Dir
	consortia, err := s.Folders(ctx, ledger)
	if err != nil {
		return nil, false, err
	}
	folders, err := s.Folders(ctx, ours)
	for _, folder := range folders {
		shelves = append(shelves, Shelf{Storage: s, Dir: folder.Name})
	}
	return shelves, slices.ContainsFunc(consortia, func(folder storage.Object) bool { return folder.Name != ours }), err
}

// List passes over the names that it does not know. A shipper may be at work, so each checkpoint is listed before the log and
// the history that it needs.
func (s Shelf) List(ctx context.Context) (*Contents, error) {
	objects, err := s.list(ctx, labelDir, stateDir, logDir, historyDir)
	return contentsOf(objects), err
}

// list returns the objects in some of the shelf's folders, by their names within the shelf.
func (s Shelf) list(ctx context.Context, dirs ...string) (all []storage.Object, err error) {
	for _, dir := range dirs {
		objects, err := s.Storage.List(ctx, path.Join(s.Dir, dir))
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			all = append(all, storage.Object{Name: strings.TrimPrefix(object.Name, s.Dir+"/"), Bytes: object.Bytes})
		}
	}
	return all, nil
}

func contentsOf(objects []storage.Object) *Contents {
	c := &Contents{parts: map[Point][]storage.Object{}}
	for _, object := range objects {
		name := object.Name
		log, isLog := parseSpan(logDir, name)
		history, isHistory := parseSpan(historyDir, name)
		label, isLabel := parseLabel(name)
		last, isTip := parseTip(name)
		var point Point
		switch {
		case isLog:
			c.Log = append(c.Log, log)
		case isHistory:
			c.History = append(c.History, history)
		case isLabel:
			c.Label, c.labels = label, append(c.labels, name)
		case isTip:
			c.tips = append(c.tips, last)
		case strings.HasPrefix(name, cutPrefix):
			c.cuts = append(c.cuts, name)
		case !scans(name, stateDir+"/%d-%d/", &point.Epoch, &point.Height):
		case name == point.name(manifestName):
			c.Checkpoints, c.parts[point] = append(c.Checkpoints, point), slices.Insert(c.parts[point], 0, object)
		default:
			c.parts[point] = append(c.parts[point], object)
		}
	}
	return c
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

// The options are valid. Each of a shipper's two threads has a compressor.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	expander, _   = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(storage.MostBytes))
)

func (s Shelf) put(ctx context.Context, name string, data []byte) error {
	return s.whileMounted(ctx, func() error { return s.Storage.Put(ctx, path.Join(s.Dir, name), data) })
}

func (s Shelf) get(ctx context.Context, name string) ([]byte, error) {
	return s.Storage.Get(ctx, path.Join(s.Dir, name))
}

func (s Shelf) putCompressed(ctx context.Context, name string, data []byte) error {
	return s.put(ctx, name, compressor.EncodeAll(data, nil))
}

func (s Shelf) getCompressed(ctx context.Context, name string) ([]byte, error) {
	stored, err := s.get(ctx, name)
	if err != nil {
		return nil, err
	}
	data, err := expander.DecodeAll(stored, nil)
	if err != nil || len(data) == 0 {
		return nil, s.damaged(name)
	}
	return data, nil
}

var errDamaged = errors.New("damaged or cut short")

func (s Shelf) damaged(name string) error {
	return fmt.Errorf("%s in %s is %w", path.Join(s.Dir, name), s.Storage, errDamaged)
}

// remove stops at the first failure.
func (s Shelf) remove(ctx context.Context, names ...string) error {
	for _, name := range names {
		if err := s.whileMounted(ctx, func() error { return s.Storage.Delete(ctx, path.Join(s.Dir, name)) }); err != nil {
			return err
		}
	}
	return nil
}
