package archive

import "github.com/cockroachdb/pebble/v2/vfs"

// Awaited reports whether a backup has yet to get any block from one height to just below another. It must not wait.
type Awaited func(first, end uint64) bool

// OpenShipped is OpenOn for an archive that is shipped to a backup. Its limit drops no segment that the backup awaits.
func OpenShipped(files vfs.FS, dir string, height uint64, limit int64, awaited Awaited) (*Archive, error) {
	return (&Archive{files: files, dir: dir, limit: limit, awaited: awaited}).open(height)
}

// awaitsShipping reports whether the oldest segment must stay for the backup. One that is damaged may never be mended, since the
// others have limits too. The caller holds the lock.
func (a *Archive) awaitsShipping() bool {
	return a.awaited != nil && !a.segments[0].damaged && a.awaited(a.segments[0].first, a.segments[1].first)
}
