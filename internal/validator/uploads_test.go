package validator_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
)

// Each stranger stops one byte short of its request, and together they send twice what strangers may have unfinished.
func TestStrangersStalledUploadsAreCutOff(t *testing.T) {
	t.Parallel()
	const size, kept = 1 << 19, limits.StrangerBytes >> 19
	c := newCluster(t, "simplex")
	c.start(c.seats[:seven.Quorum]...)
	c.ready(c.seats[0])
	upload := fmt.Sprintf("POST /calltree.v1.ValidatorService/Submit HTTP/1.1\r\nHost: x\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", size, strings.Repeat(" ", size-1))
	var ended atomic.Int32
	for range 2 * kept {
		deadline := time.Now().Add(50 * time.Second) // Any upload is ended after a minute, so only earlier ends count.
		conn, err := tls.Dial("tcp", c.seats[0].APIListen, &tls.Config{InsecureSkipVerify: true})
		c.must(err)
		t.Cleanup(func() { _ = conn.Close() })
		go func() {
			_, _ = io.WriteString(conn, upload)
			if _, _ = io.Copy(io.Discard, conn); time.Now().Before(deadline) {
				ended.Add(1)
			}
		}()
	}
	c.until("the surplus is gone", func() bool { return ended.Load() >= kept })
	c.add(0)
}
