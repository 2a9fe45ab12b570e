package endpoint_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/port/internal/endpoint"
)

// fading is a connection that sends nothing once its switch is on.
type fading struct {
	net.Conn
	silent *atomic.Bool
}

func (f fading) Write(data []byte) (int, error) {
	if f.silent.Load() {
		return len(data), nil
	}
	return f.Conn.Write(data)
}

func TestSilentConnectionsCostOneRequest(t *testing.T) {
	for name, http2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const together = 8
			var arrived atomic.Int64
			all := make(chan struct{})
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				if arrived.Add(1) == together {
					close(all)
				}
				<-all
			}))
			server.EnableHTTP2 = http2
			server.StartTLS()
			defer server.Close()
			to, _ := url.Parse(server.URL)
			client, _ := endpoint.Client(to, time.Minute)
			defer client.CloseIdleConnections()
			transport := client.Transport.(*http.Transport)
			transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
			var silent atomic.Bool
			transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				if silent.Load() {
					return conn, err
				}
				return fading{conn, &silent}, err
			}
			get := func(ctx context.Context) error {
				response, err := endpoint.Do(client, (&http.Request{URL: to, Header: http.Header{}}).WithContext(ctx))
				if err == nil {
					_, err = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
				return err
			}
			var first sync.WaitGroup
			for range together {
				first.Go(func() { _ = get(t.Context()) })
			}
			first.Wait()
			silent.Store(true)
			// HTTP/2 must give its connection up by itself, since some request is always using it.
			ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{false: time.Second, true: time.Minute / 2}[http2])
			defer cancel()
			if err := get(ctx); http2 && ctx.Err() != nil {
				t.Errorf("the connection has outlasted its request: %v", err)
			}
			if err := get(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
}
