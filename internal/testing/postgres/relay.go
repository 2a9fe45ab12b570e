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

// Relay passes connections on to a server. Those from before a call of silence then carry nothing, and stay open.
func Relay(t testing.TB, address string) (through string, silence func()) {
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
	var age atomic.Int64
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", to.Host)
			if err != nil {
				near.Close()
				continue
			}
			born := age.Load()
			context.AfterFunc(t.Context(), func() { near.Close(); far.Close() })
			go func() { _, _ = io.Copy(near, far) }()
			go func() {
				buffer := make([]byte, 1<<16)
				for n, err := near.Read(buffer); err == nil && age.Load() == born; n, err = near.Read(buffer) {
					_, _ = far.Write(buffer[:n])
				}
			}()
		}
	}()
	return strings.Replace(address, to.Host, listener.Addr().String(), 1), func() { age.Add(1) }
}
