package api

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/validator/lobby"
)

// deafBytes is more than a client takes in without reading.
const deafBytes = 8 << 20

const strangerBytes = 1 << 20

// gated is a server whose handlers stay until their connections close, or the test ends.
type gated struct {
	*httptest.Server
	t    *testing.T
	gate *gate
	// ended has an item for each handler that has returned.
	ended chan struct{}
}

func newGated(t *testing.T, most amounts) gated {
	t.Helper()
	ended := make(chan struct{}, 100)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/stranger" {
			visitorOf(r.Context()).vouch([]byte(r.URL.Path))
		}
		if r.URL.Path == "/deaf" {
			_, _ = w.Write(make([]byte, deafBytes))
		}
		_ = http.NewResponseController(w).Flush()
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
		ended <- struct{}{}
	}))
	server.EnableHTTP2 = true
	g := newGate(most)
	g.install(server.Config)
	server.Listener = lobby.Listen(server.Listener, lobby.Room{Places: 100, Bytes: strangerBytes})
	server.StartTLS()
	t.Cleanup(server.Close)
	return gated{server, t, g, ended}
}

// wantVisitors checks who is connected, by path. A stranger has none.
func (s gated) wantVisitors(want ...string) {
	s.t.Helper()
	s.gate.mu.Lock()
	defer s.gate.mu.Unlock()
	var got []string
	for _, v := range s.gate.visitors {
		got = append(got, v.key)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		s.t.Fatalf("the visitors are %q, not %q", got, want)
	}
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
	return func() { _, _ = io.Copy(io.Discard, reply.Body) }
}

func TestTheGreediestStrangerMakesRoomForRequests(t *testing.T) {
	s := newGated(t, amounts{connections: 10, requests: 4})
	s.served("/stranger", 1)
	greedy := s.served("/stranger", 3)
	s.served("/alice", 1)
	greedy()
}

func TestTheOldestStrangerMakesRoomForConnections(t *testing.T) {
	s := newGated(t, amounts{connections: 3, requests: 10})
	s.served("/alice", 1)
	older, newer := s.served("/stranger", 1), s.served("/stranger", 2)
	s.served("/bob", 1)
	older()
	s.served("/carol", 1)
	newer()
}

func TestAMemberWithEveryRequestMakesRoomForAnother(t *testing.T) {
	s := newGated(t, amounts{connections: 10, requests: 4})
	if reply := s.visit("/alice", 5); reply.StatusCode != http.StatusServiceUnavailable { //nolint:bodyclose // visit closes it.
		t.Errorf("past the limit, the greediest got %s", reply.Status)
	}
	s.served("/bob", 3)
}

func TestAMemberWithEveryConnectionMakesRoomForAnother(t *testing.T) {
	s := newGated(t, amounts{connections: 3, requests: 10})
	oldest := s.served("/alice", 1)
	s.served("/alice", 1)
	s.served("/alice", 1)
	s.served("/bob", 1)
	oldest()
}

// A newcomer cannot be told from a member until it has spoken, so the first takes a place.
func TestStrangersTakeOneShareFromMembersThatHoldEverything(t *testing.T) {
	for _, most := range []amounts{{connections: 3, requests: 10}, {connections: 10, requests: 3}} {
		s := newGated(t, most)
		s.served("/alice", 1)
		s.served("/bob", 1)
		s.served("/carol", 1)
		for range 5 {
			s.served("/stranger", 1)
			s.wantVisitors("", "/bob", "/carol")
		}
	}
}

func TestRepliesThatNobodyReadsAreBounded(t *testing.T) {
	s := newGated(t, amounts{connections: 10, requests: 10, unreadBytes: 2 * deafBytes})
	oldest := s.served("/deaf", 1)
	s.served("/deaf", 1)
	s.served("/deaf", 1)
	oldest()
}

func TestTheGreediestKeyLosesOnItsGreediestHost(t *testing.T) {
	g := newGate(amounts{})
	for arrival, v := range []*visitor{
		{source: source{"bob", "b"}, held: amounts{requests: 6}},
		{source: source{"", "s"}, held: amounts{requests: 1}},
		{source: source{"alice", "a"}, held: amounts{requests: 3}},
		{source: source{"alice", "replayer"}, held: amounts{requests: 2}},
		{source: source{"alice", "replayer"}, held: amounts{requests: 2}},
	} {
		v.arrival, g.visitors[new(net.TCPConn)] = arrival, v
	}
	if chosen := g.greediest(requests); chosen.arrival != 3 {
		t.Errorf("chose connection %d", chosen.arrival)
	}
}
