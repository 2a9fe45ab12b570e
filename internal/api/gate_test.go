package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

// gated is a server whose handlers stay until their connections close, or the test ends.
type gated struct {
	*httptest.Server
	t *testing.T
}

func newGated(t *testing.T, connections, requests int) gated {
	t.Helper()
	g := newGate(connections, requests)
	server := httptest.NewUnstartedServer(g.guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/member" {
			vouch(r.Context())
		}
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})))
	server.EnableHTTP2, server.Config.ConnContext, server.Config.ConnState = true, g.connect, g.observe
	server.StartTLS()
	t.Cleanup(server.Close)
	return gated{server, t}
}

// visit makes requests over one new connection. It returns the last reply, or nil if it was hung up on.
func (s gated) visit(path string, requests int) (reply *http.Response) {
	client := &http.Client{Transport: s.Client().Transport.(*http.Transport).Clone()}
	for range requests {
		request, _ := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.URL+path, nil)
		next, err := client.Do(request)
		if err != nil {
			return nil
		}
		s.t.Cleanup(func() { _ = next.Body.Close() })
		reply = next
	}
	return reply
}

func (s gated) served(path string, requests int) (awaitHangUp func()) {
	s.t.Helper()
	reply := s.visit(path, requests) //nolint:bodyclose // visit closes it.
	if reply == nil || reply.StatusCode != http.StatusOK {
		s.t.Fatalf("%s was not served: %v", path, reply)
	}
	return func() { _, _ = reply.Body.Read(make([]byte, 1)) }
}

func TestTheGreediestStrangerMakesRoomForRequests(t *testing.T) {
	s := newGated(t, 10, 4)
	modest, greedy := s.served("/stranger", 1), s.served("/stranger", 3)
	s.served("/member", 1)
	greedy()
	s.served("/member", 3)
	modest()
	if reply := s.visit("/member", 1); reply.StatusCode != http.StatusServiceUnavailable { //nolint:bodyclose // visit closes it.
		t.Errorf("with every place a member's, got %s", reply.Status)
	}
}

func TestTheOldestStrangerMakesRoomForConnections(t *testing.T) {
	s := newGated(t, 3, 10)
	s.served("/member", 1)
	older, newer := s.served("/stranger", 1), s.served("/stranger", 2)
	s.served("/member", 1)
	older()
	s.served("/member", 1)
	newer()
	if reply := s.visit("/member", 1); reply != nil { //nolint:bodyclose // visit closes it.
		t.Errorf("with every connection a member's, got %s", reply.Status)
	}
}
