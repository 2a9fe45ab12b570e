package contract

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract/internal/fault"
)

// pagedScan is a scan as it was before format 5, when each page was shown as it had been at one moment. The first page comes in
// growing pieces, and the rest of it is fetched before the method does anything that could change it.
type pagedScan struct {
	host Host
	// last is the newest key that was fetched.
	prefix, last string
	unread       []Entry
	// piece is how many entries to fetch next, and left how many more may be fetched in all.
	fetched, piece, left int
}

func (s *pagedScan) next() (entry Entry, ok bool) {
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
func (s *pagedScan) fetch(size int) {
	size = min(size, scanPage-s.fetched%scanPage, s.left)
	if size <= 0 {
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

func (s *pagedScan) finishPage() {
	if s.fetched%scanPage != 0 {
		s.fetch(scanPage)
	}
	s.piece = scanPage
}

func (s *pagedScan) changing(key string) {
	if key > s.last && strings.HasPrefix(key, s.prefix) {
		s.finishPage()
	}
}

func (s *pagedScan) calling(bool) { s.finishPage() }
func (s *pagedScan) answered()    {}
