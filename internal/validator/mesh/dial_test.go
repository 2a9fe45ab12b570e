package mesh

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// silence is a network that drops the first packet of every connection.
type silence struct{ begun, hanging atomic.Int32 }

func (s *silence) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	s.begun.Add(1)
	s.hanging.Add(1)
	defer s.hanging.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAPartitionPilesUpNoAttemptsToConnect(t *testing.T) {
	simulate(t, func(t *testing.T, _ *network) {
		dialer := &silence{}
		m, l := &Mesh{dialer: dialer}, newLink(entry{}, "")
		m.workers.Go(func() { m.connect(l, 0) })
		for range 150 {
			if time.Sleep(redialEvery / 10); dialer.hanging.Load() > 2 {
				t.Fatalf("%d attempts are under way", dialer.hanging.Load())
			}
		}
		if begun := dialer.begun.Load(); begun < 15 {
			t.Errorf("only %d attempts began in 15 s", begun)
		}
		l.end()
		m.workers.Wait()
	})
}

func TestASilentLedgerIsDialledAgainOnlyForANewMessage(t *testing.T) {
	simulate(t, func(t *testing.T, _ *network) {
		dialer := &silence{}
		m, l := &Mesh{dialer: dialer, ledger: "cash"}, newLink(entry{}, "cash")
		m.workers.Go(func() { m.connect(l, 0) })
		for sent := range int32(3) {
			l.push(Message{Channel: Relay})
			l.flush()
			if time.Sleep(4 * redialEvery); dialer.begun.Load() != sent+1 {
				t.Errorf("%d messages led to %d attempts", sent+1, dialer.begun.Load())
			}
		}
		l.end()
		m.workers.Wait()
	})
}
