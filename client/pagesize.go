package client

import "time"

const (
	firstPageBytes = 64 << 10
	// The gateway gives one sheet of a statement for each request, so those begin larger.
	firstSheetBytes = 256 << 10
	leastSheetBytes = 16 << 10
	leastPageBytes  = 4 << 10
	mostPageBytes   = 2 << 20
)

// pageSize is how much history is asked for at once. A page has a fixed time to arrive, since a liar could otherwise hold
// a reader by sending it slowly. So it is the size that is fitted to the link. A page always has room for one entry.
type pageSize uint32

// fit follows a full page that took some of the time that it was allowed. It reports whether the size has grown.
func (s *pageSize) fit(took, allowed time.Duration) bool {
	grows := took < allowed/3 && *s < mostPageBytes
	if grows {
		*s *= 2
	}
	return grows
}

// shrink follows a page that ran out of time. It reports whether the page was so large that its size may be why.
func (s *pageSize) shrink() bool {
	large := *s > firstPageBytes
	*s = max(min(*s/4, firstPageBytes), leastPageBytes)
	return large
}

// keepWithin keeps pages to about what arrives in a time.
func (s *pageSize) keepWithin(took, wanted time.Duration) {
	switch {
	case took < wanted/2:
		*s = min(*s*2, mostPageBytes)
	case took > wanted:
		*s = max(pageSize(float64(*s)*wanted.Seconds()/took.Seconds()), leastSheetBytes)
	}
}
