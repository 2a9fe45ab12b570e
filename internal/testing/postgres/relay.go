package postgres

import (
	"context"
	"io"
	"net"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

const relayBytes = 1 << 16

// Relay passes connections on to a server. Those from before a call of silence then carry nothing, and stay open.
func Relay(t testing.TB, address string) (through string, silence func()) {
	t.Helper()
	var age atomic.Int64
	return relay(t, address, func(near, far net.Conn) {
		born := age.Load()
		go func() { _, _ = io.Copy(near, far) }()
		buffer := make([]byte, relayBytes)
		for n, err := near.Read(buffer); err == nil && age.Load() == born; n, err = near.Read(buffer) {
			_, _ = far.Write(buffer[:n])
		}
	}), func() { age.Add(1) }
}

// relay returns another address for a server. Each connection to that is joined to one to the server, and both end with the test.
func relay(t testing.TB, address string, join func(near, far net.Conn)) string {
	t.Helper()
	to, err := url.Parse(address)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", to.Host)
			if err != nil {
				near.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { near.Close(); far.Close() })
			go join(near, far)
		}
	}()
	return strings.Replace(address, to.Host, listener.Addr().String(), 1)
}
