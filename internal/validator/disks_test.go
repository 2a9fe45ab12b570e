package validator_test

import (
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
)

// fullPart has one part of a folder on a disk of its own, which is full.
type fullPart struct {
	vfs.FS
	part string
}

func (f fullPart) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if filepath.Base(path) == f.part {
		return vfs.DiskUsage{AvailBytes: full, TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{AvailBytes: roomy, TotalBytes: 1 << 40}, nil
}

func TestTheDiskOfEachPartIsWatched(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	for seat, part := range []string{"archive", "order", "state"} {
		v := c.seats[seat]
		v.Files = fullPart{vfs.Default, part}
		c.start(v)
		c.until("it refuses for its "+part, func() bool { return v.reports("disk_refusing") })
	}
}

func TestALedgerWithThreeFullDisksRefusesWhatItsValidatorsCannot(t *testing.T) {
	t.Parallel()
	c := newPair(t, []client.Signer{alice})
	left, right := c.seats[:limits.Quorum], c.seats[limits.Seats:][:limits.Quorum]
	var disks []*disk
	for _, v := range right[:limits.Faulty+1] {
		disks = append(disks, v.giveDisk(vfs.Default, full))
	}
	c.start(slices.Concat(left, right)...)
	for _, v := range right {
		c.until("all refuse", func() bool {
			return slices.ContainsFunc(v.health().Warnings, func(warning string) bool { return strings.Contains(warning, "busy") })
		})
	}
	call := client.Call{Method: "left/pay.spread", Signers: []client.Signer{alice}, Args: []byte(`{"calls": 1}`), Patience: -1}
	c.until("a call is refused for that", func() bool {
		outcome, err := c.client.Do(c.ctx, call)
		if err == nil {
			t.Fatal("a call committed")
		}
		return outcome != nil && outcome.GetFault().GetCause() == string(reason.DisksFull)
	})

	disks[0].free.Store(roomy)
	call.Patience = patience
	_, err := c.client.Do(c.ctx, call)
	c.must(err)
}

func TestAValidatorWhoseDiskHangsStillStops(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up, hanging := c.seats[:limits.Quorum], make(chan struct{})
	hang := sync.OnceFunc(func() { close(hanging) })
	up[0].Files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			hang()
			select {}
		}
		return nil
	}))
	up[0].Log = slog.New(slog.DiscardHandler)
	c.start(up...)
	<-hanging
	up[0].cancel()
	select {
	case <-up[0].ended:
	case <-c.ctx.Done():
		t.Fatal("it is still running")
	}
}
