package devnet

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/validator/store"
)

const (
	diskCheckEvery = 5 * time.Second
	// A devnet speaks up when its folder passes notableBytes and each time that it doubles. It also does when the free space
	// falls below notableBytes, and each time that it halves.
	notableBytes = 2 << 30
)

func (n *Network) watchDisk() {
	for most, least := int64(notableBytes), uint64(notableBytes); ; {
		select {
		case <-n.stopping:
			return
		case <-time.After(diskCheckEvery):
		}
		taken := store.FolderBytes(vfs.Default, n.Dir)
		if usage, err := vfs.Default.GetDiskUsage(n.Dir); err == nil && (taken > most || usage.AvailBytes < least) {
			most, least = max(most, 2*taken), min(least, usage.AvailBytes/2)
			n.config.Warned(fmt.Sprintf("%s takes %d MiB, and the disk has %d MiB left. The validators keep all their history, "+
				"and refuse new calls when the disk is nearly full.", n.Dir, taken>>20, usage.AvailBytes>>20))
		}
	}
}
