package validator_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/validator/mesh"
)

// muted loses all that is sent to or by one validator, while that is set.
type muted struct {
	mesh.Sender
	from mesh.Key
	cut  *atomic.Pointer[mesh.Key]
}

func (m muted) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	if cut := m.cut.Load(); cut == nil || *cut != to && *cut != m.from {
		m.Sender.Send(to, channel, message)
	}
}

func TestAValidatorThatHasNotCaughtUpSaysSo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	alone := c.seats[0]
	c.start(alone)
	c.until("it has its seat", func() bool { health := alone.health(); return health.Name != "" && health.Seat == 0 })
	if health := alone.health(); health.Ready || !strings.Contains(health.Stalled, "has not caught up") {
		t.Errorf("its health is %+v", health)
	}
}

func TestAValidatorThatIsCutOffOrWhoseDiskHangsIsNotReadyUntilThatEnds(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		var cut atomic.Pointer[mesh.Key]
		var hanging atomic.Bool
		mended := make(chan struct{})
		cutOff, hung := c.seats[5], c.seats[6]
		for _, v := range c.seats {
			v.Version, v.LogBytes = "v9", 0
			v.WrapNetwork = func(s mesh.Sender) mesh.Sender { return muted{s, mesh.Key(v.public.GetNodeKey()), &cut} }
		}
		hung.Files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && hanging.Load() {
				select {
				case <-mended:
				case <-c.ctx.Done():
				}
			}
			return nil
		}))
		c.start(c.seats...)
		c.ready(c.seats...)

		cut.Store((*mesh.Key)(cutOff.public.GetNodeKey()))
		hanging.Store(true)
		for _, v := range []*seated{cutOff, hung} {
			c.until(v.Name+" says that it has stalled", func() bool { return strings.Contains(v.health().Stalled, "has not kept up") })
			if health := v.health(); health.Ready || v.reports("ready") || health.Version != "v9" {
				c.t.Errorf("its health is %+v", health)
			}
		}
		c.ready(c.seats[:5]...)

		cut.Store(nil)
		close(mended)
		c.ready(c.seats...)
	})
}
