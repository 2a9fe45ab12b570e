package validator_test

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
)

func TestStrangersLoseTheirPlacesAtEveryListenerAndKeepNobodyOut(t *testing.T) {
	t.Parallel()
	const surplus = 50
	c := newCluster(t, "simplex")
	c.start(c.seats[:seven.Quorum]...)
	c.ready(c.seats[:seven.Quorum]...)
	door := c.seats[0]
	for _, address := range []string{door.APIListen, door.PeerListen, door.AdminListen} {
		c.until("the surplus at "+address+" is gone", func() bool { return c.crowdOut(address, surplus) })
	}
	c.stop(c.seats[1])
	c.start(c.seats[1])
	c.add(0)
	c.ready(door)
}

// crowdOut opens more connections than a lobby has places, and reports whether that many lost theirs. A stranger that is merely
// silent is hung up on after ten seconds or more, so only earlier ends count. A crowd that has proved nothing by then leaves.
func (c *cluster) crowdOut(address string, surplus int) bool {
	crowd := limits.StrangerConnections + surplus
	ctx, leave := context.WithCancel(c.t.Context())
	deadline, ended := time.Now().Add(9*time.Second), make(chan struct{}, crowd)
	late := time.AfterFunc(time.Until(deadline), leave)
	defer late.Stop()
	var strangers sync.WaitGroup
	c.t.Cleanup(strangers.Wait)
	for range crowd {
		strangers.Go(func() {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				if ctx.Err() == nil {
					c.t.Error("a stranger could not connect:", err)
				}
				return
			}
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			if _, _ = io.Copy(io.Discard, conn); time.Now().Before(deadline) {
				ended <- struct{}{}
			}
		})
	}
	for range surplus {
		select {
		case <-ended:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
