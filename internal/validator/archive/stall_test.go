package archive_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/archive"
)

// stall is less than the minute that these tests allow on their made-up clock, and nine times as much is more.
const stall = 15 * time.Second

// stallOnce stands still the first time that it is passed after being armed.
type stallOnce struct{ armed atomic.Bool }

func (s *stallOnce) pass() {
	if s.armed.Swap(false) {
		time.Sleep(stall)
	}
}

type stallingChecker struct {
	*certify.Verifier
	stallOnce
}

func (c *stallingChecker) Certificates(claims []certify.Claim) []bool {
	c.pass()
	return c.Verifier.Certificates(claims)
}

func TestACopyGoesOnSoonAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		newcomer, checker := n.add(holding(t, blocks), 0), &stallingChecker{Verifier: certify.NewVerifier()}
		newcomer.Verifier, newcomer.Crowding = checker, func() time.Duration { return time.Second }
		n.add(holding(t, 0), 1, 2, 3, 4, 5, 6, 7)
		checker.armed.Store(true)
		wantHistory(t, newcomer, 1)
	})
}

func TestReadingThroughGoesOnSoonAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk stallOnce
		dir := t.TempDir()
		filled(t, dir, 0, blocks, 0, nil)
		a, err := archive.OpenOn(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen {
				disk.pass()
			}
			return nil
		})), dir, blocks, 0)
		must(t, err)
		defer func() { must(t, a.Close()) }()
		seat, asked := newNetwork(t).add(a, 0), time.Now()
		seat.ReadThrough(time.Second)
		disk.armed.Store(true)
		var finished atomic.Bool
		time.AfterFunc(time.Minute-time.Second, func() { finished.Store(seat.ReadThrough(time.Since(asked) + time.Second)) })
		runFor(t, time.Minute, seat)
		if disk.armed.Load() {
			t.Fatal("the disk never stalled")
		}
		if !finished.Load() {
			t.Fatal("it has not finished")
		}
	})
}
