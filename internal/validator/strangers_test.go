package validator_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

func TestStrangersLoseTheirPlacesAtEveryListenerAndKeepNobodyOut(t *testing.T) {
	t.Parallel()
	const surplus = 50
	c := newCluster(t, "simplex")
	c.start(c.seats[:limits.Quorum]...)
	c.ready(c.seats[:limits.Quorum]...)
	door := c.seats[0]
	for _, address := range []string{door.APIListen, door.PeerListen, door.AdminListen} {
		// A stranger that is merely silent is hung up on after ten seconds or more, so only earlier ends count.
		var ended atomic.Int32
		for range limits.StrangerConnections + surplus {
			deadline := time.Now().Add(9 * time.Second)
			conn, err := net.Dial("tcp", address)
			c.must(err)
			t.Cleanup(func() { _ = conn.Close() })
			go func() {
				if _, _ = io.Copy(io.Discard, conn); time.Now().Before(deadline) {
					ended.Add(1)
				}
			}()
		}
		c.until("the surplus at "+address+" is gone", func() bool { return ended.Load() >= surplus })
	}
	c.stop(c.seats[1])
	c.start(c.seats[1])
	c.add(0)
	c.ready(door)
}
