package contract

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A loop sees each record as it is when the loop reaches it. Records are fetched ahead all the same, and no other tree can
// change them, since the prefix is locked. This tree can, by a write or by a call that comes back. What was fetched ahead is
// then dropped. The tree pays for all that is fetched, so a scan that may stop at any entry reads in growing pieces.
const (
	scanPage       = 100
	firstScanPiece = 2
	scanGrowth     = 8
)

// scan is one loop's place in a prefix. It is told of whatever could change the records that it has yet to show.
type scan interface {
	next() (entry Entry, ok bool)
	// changing comes before a key is written.
	changing(key string)
	// calling comes before a call starts. If that runs beside the method, the loop may go on before it has answered.
	calling(beside bool)
	// answered comes once the method has a call's result.
	answered()
}

// newScan begins after the key base+after, or with no after at the very beginning.
func newScan(ctx Context, base, prefix, after string, firstPiece, limit int) scan {
	prefix, last := base+prefix, base+after
	switch {
	case !fault.Follows(ctx.host, rule.WholeScans):
		return &pagedScan{host: ctx.host, prefix: prefix, last: last, piece: firstPiece, left: limit}
	case limit < 0:
		ctx.fail(Failed, reason.NegativeScanLimit, limit)
	case after == "":
		last = "" // The base itself is the key of a record whose own key is empty.
	}
	return &liveScan{host: ctx.host, prefix: prefix, shown: last, piece: firstPiece, left: limit}
}

type liveScan struct {
	host Host
	// shown is the key that the loop has reached, and ahead is what follows it.
	prefix, shown string
	ahead         []Entry
	// piece is how many entries to fetch next, and left how many more the loop may be shown.
	piece, left int
	// complete is set if nothing follows ahead, and stocked once a page has been fetched for the calls that run beside the loop.
	complete, stocked bool
}

func (s *liveScan) next() (entry Entry, ok bool) {
	if len(s.ahead) == 0 {
		s.fetch(s.piece)
	}
	if len(s.ahead) == 0 {
		return entry, false
	}
	entry, s.ahead = s.ahead[0], s.ahead[1:]
	s.shown, s.left = entry.Key, s.left-1
	return entry, true
}

// lastFetched is the key after which the next piece begins.
func (s *liveScan) lastFetched() string {
	if len(s.ahead) == 0 {
		return s.shown
	}
	return s.ahead[len(s.ahead)-1].Key
}

func (s *liveScan) fetch(size int) {
	size = min(size, s.left-len(s.ahead))
	if size <= 0 || s.complete {
		return
	}
	entries := s.host.Scan(s.prefix, s.lastFetched(), size)
	s.ahead, s.complete = slices.Concat(s.ahead, entries), len(entries) < size
	s.piece = min(s.piece*scanGrowth, scanPage)
}

func (s *liveScan) changing(key string) {
	if key > s.shown && (s.complete || key <= s.lastFetched()) && strings.HasPrefix(key, s.prefix) {
		s.drop()
	}
}

// calling fetches a page before a call that runs beside the loop, in format 5. If that call comes back and writes in the prefix,
// a later fetch fails the tree there.
func (s *liveScan) calling(beside bool) {
	if beside && !s.stocked && !fault.Follows(s.host, rule.TouchesAreExact) {
		s.fetch(scanPage - len(s.ahead))
		s.stocked = true
	}
}

func (s *liveScan) answered() { s.drop() }

func (s *liveScan) drop() {
	s.ahead, s.piece, s.complete, s.stocked = nil, firstScanPiece, false, false
}

// scans are the loops that a method is in.
type scans []scan

func (all *scans) close(s scan) {
	*all = slices.DeleteFunc(*all, func(other scan) bool { return other == s })
}

// changing is told of a key before it is written, and returns it.
func (c Context) changing(key string) string {
	for _, s := range c.run.scans {
		s.changing(key)
	}
	return key
}

func (all *scans) calling(beside bool) {
	for _, s := range *all {
		s.calling(beside)
	}
}

func (all *scans) answered() {
	for _, s := range *all {
		s.answered()
	}
}
