package postgres

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
)

// FreezeAt passes connections on to a server until a client has sent some text. That client then stands still for good, as one
// whose program is stopped: the server gets nothing from that text on, and nothing that it sends is read.
func FreezeAt(t testing.TB, address, text string) (through string, frozen <-chan struct{}) {
	t.Helper()
	return freeze(t, address, text, 0)
}

// FreezeAfter is FreezeAt for a client that stands still once it has sent the text, and whatever it wrote together with that.
func FreezeAfter(t testing.TB, address, text string) (through string, frozen <-chan struct{}) {
	t.Helper()
	return freeze(t, address, text, relayBytes)
}

func freeze(t testing.TB, address, text string, beyond int) (string, <-chan struct{}) {
	frozen := make(chan struct{})
	announce := sync.OnceFunc(func() { close(frozen) })
	return relay(t, address, func(near, far net.Conn) {
		deaf := make(chan struct{})
		go func() { _, _ = io.Copy(gate{near, deaf}, far) }()
		buffer := make([]byte, relayBytes)
		for n, err := near.Read(buffer); err == nil; n, err = near.Read(buffer) {
			if at := bytes.Index(buffer[:n], []byte(text)); at >= 0 {
				close(deaf)
				_, _ = far.Write(buffer[:min(n, at+beyond)])
				announce()
				return
			}
			_, _ = far.Write(buffer[:n])
		}
		far.Close()
	}), frozen
}

// gate fails once it is shut, which ends a copy.
type gate struct {
	io.Writer
	shut <-chan struct{}
}

func (g gate) Write(data []byte) (int, error) {
	select {
	case <-g.shut:
		return 0, io.ErrClosedPipe
	default:
		return g.Writer.Write(data)
	}
}
