package contract

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract/internal/fault"
)

// A scan shows each page as it was at one moment. The tree pays for all that is fetched, so the first page of a scan that may
// stop at any entry comes in growing pieces. The rest of it is fetched before the method does anything that could change it.
const (
	scanPage       = 100
	firstScanPiece = 2
	scanGrowth     = 8
)

// scan is one loop's place in a prefix.
type scan struct {
	host Host
	// last is the newest key that was fetched.
	prefix, last string
	unread       []Entry
	// piece is how many entries to fetch next, and left how many more may be fetched in all.
	fetched, piece, left int
}

func (s *scan) next() (entry Entry, ok bool) {
	if len(s.unread) == 0 {
		s.fetch(s.piece)
	}
	if len(s.unread) == 0 {
		return entry, false
	}
	entry, s.unread = s.unread[0], s.unread[1:]
	return entry, true
}

// fetch reads no further than the end of a page.
func (s *scan) fetch(size int) {
	if size = min(size, scanPage-s.fetched%scanPage, s.left); size <= 0 {
		return
	}
	if fault.BeforeFormat4(s.host) {
		size = scanPage
	}
	entries := s.host.Scan(s.prefix, s.last, size)
	s.unread = slices.Concat(s.unread, entries[:min(len(entries), s.left)])
	s.fetched, s.piece, s.left = s.fetched+len(entries), min(s.piece*scanGrowth, scanPage), s.left-len(entries)
	if len(entries) < size {
		s.left = 0
	} else {
		s.last = entries[len(entries)-1].Key
	}
}

func (s *scan) finishPage() {
	if s.fetched%scanPage != 0 {
		s.fetch(scanPage)
	}
	s.piece = scanPage
}

// scans are the loops that a method is in.
type scans struct{ open []*scan }

func (all *scans) close(s *scan) {
	all.open = slices.DeleteFunc(all.open, func(other *scan) bool { return other == s })
}

// changing is told of a key before it is written, and returns it.
func (c Context) changing(key string) string {
	for _, s := range c.scans.open {
		if key > s.last && strings.HasPrefix(key, s.prefix) {
			s.finishPage()
		}
	}
	return key
}

// calling is told of a call before it starts, since that may come back and write anything.
func (c Context) calling() {
	for _, s := range c.scans.open {
		s.finishPage()
	}
}
