package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// Cold history is the part of an archive that is in storage, and no longer on the validator's disk. It is the same segments,
// byte for byte, under the names that a backup gives them, so history that is shipped is stored once.
//
// Storage is one more source that may lie. Each block that a client is served from there has been checked as a copied one is
// (copy.go). So it does not matter who wrote a segment, and a newcomer takes over what its leaver has stored without copying it.
// A segment that is gone or fails a check leaves a gap, which the backfill fills from the other validators.
//
// What storage lists cannot show that something has been lost. So the archive keeps on its own disk the lowest height that it has
// ever had there (reach.go), and from that height on it answers with blocks or with an error, and never that they are pruned.

const (
	// heldHeaders are kept in memory, since anchors lead to the same few from anywhere in an epoch.
	heldHeaders = 4096
	// So are the blocks at which reads began. A statement follows links through more segments than memory has room for, and
	// its request begins again whenever one of them is late.
	heldBlocks, heldBlockBytes = 1024, 32 << 20
)

// Clients are told these, and the log says more.
var (
	errUnreachable = errors.New("its storage does not answer, or is slow")
	errNotStored   = errors.New("it is missing from its storage, or damaged there")
	errNoStorage   = errors.New("it was moved to storage, and local_history_mib is no longer set")
)

// Stored is a segment in storage, with the blocks from First to just below End.
type Stored struct {
	// Name is its whole name, and Owner is the validator that wrote it.
	Name, Owner string
	First, End  uint64
}

// Storage is where cold history is. Its errors are those of package storage.
type Storage interface {
	// List returns the segments of all the ledger's validators, without the blocks that the ledger has given up.
	List(ctx context.Context) ([]Stored, error)
	// Own returns the names that this validator's backup may have given to a segment. The first is the one to give it now.
	Own(first, end uint64) []Stored
	Get(ctx context.Context, name string) ([]byte, error)
	Put(ctx context.Context, name string, data []byte) error
}

// ColdConfig says where an archive's old segments go.
type ColdConfig struct {
	Storage Storage
	// LocalBytes is how much of the newest history stays on the disk.
	LocalBytes int64
	// Stays, which may be nil, reports whether all history must stay on the disk for now. It must not wait.
	Stays func() bool
	Log   *slog.Logger
}

type cold struct {
	ColdConfig
	// ctx ends every request.
	ctx context.Context
	// judge is nil in a keeper's archive, which is read only by those who check it for themselves.
	judge    *judge
	floors   func() Floors
	segments *lru.Cache[Stored, *download]
	headers  *lru.Cache[uint64, []byte]
	// blocks have been checked, and are encoded. blockBytes is their size.
	blocks     *lru.Cache[uint64, []byte]
	blockBytes atomic.Int64

	// auditing keeps a segment from being stored while a list is on its way, which might lack it.
	auditing sync.Mutex
	doubted  atomic.Bool

	mu sync.Mutex
	shelf
	// current says that the shelf has been listed, and that nothing on it has been missed since.
	current bool
	// failing is set while the last request has failed for a reason that may pass.
	failing bool
	// late is closed when the last download ends on which a reader has given up. It is nil if there was none.
	late <-chan struct{}
	// unwritable is set from when a segment could not be stored until one has been.
	unwritable bool
}

// UseStorage gives an archive cold history, until a context ends. It is called before the archive is shared.
func (a *Archive) UseStorage(ctx context.Context, config ColdConfig) {
	a.cold = &cold{ColdConfig: config, ctx: ctx, floors: a.Floors, shelf: shelf{bad: map[Stored]bool{}}}
	a.cold.segments, _ = lru.New[Stored, *download](heldSegments) // The sizes are valid.
	a.cold.headers, _ = lru.New[uint64, []byte](heldHeaders)
	a.cold.blocks, _ = lru.NewWithEvict(heldBlocks, func(_ uint64, block []byte) { a.cold.blockBytes.Add(-int64(len(block))) })
}

// Reread reads a block from where it is kept, since a sound copy in memory would hide damage in storage. What fails is mended.
func (a *Archive) Reread(height uint64) {
	if c := a.cold; c != nil {
		c.blocks.Remove(height)
		for _, s := range c.segments.Keys() {
			if s.First <= height && height < s.End {
				c.segments.Remove(s)
			}
		}
	}
	_ = a.Read(height, func(*nodepb.Archived) bool { return false }) // It notes a failure itself.
}

// use lets a reader have the segment that holds a height. If that turns out to be damaged or false, it tries any other copy.
func (c *cold) use(height uint64, read func(in extent) error) error {
	if c == nil {
		return fmt.Errorf("%w: height %d: %w", ErrMissing, height, errNoStorage)
	}
	for {
		s, err := c.holder(height)
		if err == nil {
			err = c.useSegment(s, read)
		}
		switch {
		case err == nil:
			return nil
		case !errors.Is(err, errSpoilt):
			return fmt.Errorf("%w: height %d: %w", ErrMissing, height, err)
		}
	}
}

// errSpoilt means that a segment in storage is of no use, and has been taken off the shelf.
var errSpoilt = errors.New("a stored segment is spoilt")

func (c *cold) useSegment(s Stored, read func(in extent) error) error {
	f, err := c.fetch(s)
	if err != nil {
		return err
	}
	return c.weigh(s, read(extent{first: s.First, end: s.End, marks: f.marks, contents: f.contents}))
}

// weigh takes a segment off the shelf, and returns errSpoilt, if an error is that segment's own fault.
func (c *cold) weigh(s Stored, err error) error {
	if errors.Is(err, errUnreachable) || err == nil || errors.Is(err, errUnjudged) {
		return err
	}
	c.Log.Warn("a segment of history in storage is of no use", "name", s.Name, "error", err)
	c.segments.Remove(s)
	c.mu.Lock()
	defer c.mu.Unlock()
	if errors.Is(err, fs.ErrNotExist) { // It may have been replaced by a longer one, or its disk may not be mounted.
		c.current = false
		c.forget(s)
	} else {
		c.reject(s)
	}
	return errSpoilt
}

func (c *cold) holder(height uint64) (Stored, error) {
	c.mu.Lock()
	listed := c.listed
	c.mu.Unlock()
	if !listed && (c.judge != nil || c.list() != nil) { // Only a keeper has nothing else that lists it.
		return Stored{}, errUnreachable
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s, ok := c.find(height); ok {
		return s, nil
	}
	if c.failing {
		return Stored{}, errUnreachable
	}
	return Stored{}, errNotStored
}

func (c *cold) get(s Stored) ([]byte, error) {
	contents, err := c.Storage.Get(c.ctx, s.Name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, storage.ErrKey) || errors.Is(err, storage.ErrDamaged) {
		return nil, err
	}
	return contents, c.note(err)
}

// note returns errUnreachable in the place of any error of a request, and logs the first of several in a row.
func (c *cold) note(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil && !c.failing && c.ctx.Err() == nil {
		c.Log.Warn("cannot use the storage for old history", "error", err)
	}
	c.failing = err != nil
	if c.failing {
		return errUnreachable
	}
	return nil
}

// list passes over what has been forgotten, since the archive would otherwise answer again for the gap above that.
func (c *cold) list() error {
	forgotten := c.floors().Forgotten
	all, err := c.Storage.List(c.ctx)
	if err := c.note(err); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stock(slices.DeleteFunc(all, func(s Stored) bool { return s.End <= forgotten }))
	return nil
}
