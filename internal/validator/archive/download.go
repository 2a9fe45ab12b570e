package archive

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// readerWait is shorter than a client waits, so that it is told why it gets nothing.
	readerWait = 4 * time.Second
	// readerReturns is longer than a client takes to ask again.
	readerReturns = 30 * time.Second
	// heldSegments are kept in memory, since a reader takes several pages from each.
	heldSegments = 4
)

// download is a segment on its way from storage. Its result may be read once it is done.
type download struct {
	began, ended time.Time
	done         chan struct{}
	fetched      *fetched
	err          error
	// taken is set once a reader has had the result.
	taken atomic.Bool
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// fetched is a segment from storage whose records are whole. They may still be false.
type fetched struct {
	contents []byte
	marks    index
}

// begin returns the download of a segment, which may have begun or ended already. It fails at once if there is no room.
func (c *cold) begin(s Stored) *download {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d, ok := c.segments.Get(s); ok {
		return d
	}
	d := &download{began: time.Now(), done: make(chan struct{})}
	if !c.makeRoom() {
		d.err = errUnreachable
		close(d.done)
		return d
	}
	c.segments.Add(s, d)
	go c.download(s, d)
	return d
}

// makeRoom drops no segment for which a reader may yet come back. Slow readers would otherwise keep undoing each other's work.
func (c *cold) makeRoom() bool {
	held := c.segments.Keys()
	if len(held) < heldSegments {
		return true
	}
	spent := slices.IndexFunc(held, func(s Stored) bool {
		d, ok := c.segments.Peek(s)
		return !ok || d.taken.Load() || isClosed(d.done) && time.Since(d.ended) > readerReturns
	})
	if spent >= 0 {
		c.segments.Remove(held[spent])
	}
	return spent >= 0
}

// fetch returns a segment, unless that takes longer than readerWait from when it was first asked for. The download then goes on,
// so that a reader who tries again finds it.
func (c *cold) fetch(s Stored) (*fetched, error) {
	d := c.begin(s)
	select {
	case <-d.done:
	case <-time.After(readerWait - time.Since(d.began)):
	}
	if isClosed(d.done) {
		d.taken.Store(true)
		return d.fetched, d.err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.isLate() {
		c.Log.Warn("old history is slow to come from storage", "name", s.Name)
	}
	c.late = d.done
	return nil, errUnreachable
}

// isLate reports whether a reader has given up on a download that is still under way. The caller holds the lock.
func (c *cold) isLate() bool { return c.late != nil && !isClosed(c.late) }

func (c *cold) download(s Stored, d *download) {
	defer close(d.done)
	contents, err := c.get(s)
	d.ended = time.Now()
	if err == nil {
		read, _ := readRecords(bytes.NewReader(contents), s.First, s.End) // Memory does not fail.
		if read.end == s.End {
			d.fetched = &fetched{contents, read.marks}
			return
		}
		err = fmt.Errorf("it is damaged or cut short at block %d", read.end)
	}
	d.err = c.weigh(s, err)
	c.segments.Remove(s)
}
