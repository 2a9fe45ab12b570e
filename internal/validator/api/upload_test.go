package api

import (
	"bytes"
	"io"
	"net/http"
	"testing"
)

// stall sends most of a request, and returns a function that waits until the server has hung up.
func (s gated) stall(path string, size int) (awaitHangUp func()) {
	client := &http.Client{Transport: s.Client().Transport.(*http.Transport).Clone()}
	body, rest := io.Pipe()
	request, _ := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.URL+path, body)
	s.t.Cleanup(func() { _ = rest.Close() })
	reply, err := client.Do(request)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = reply.Body.Close() })
	_, _ = io.Copy(rest, bytes.NewReader(make([]byte, size)))
	return func() { <-s.ended }
}

func TestStrangersUnfinishedRequestsAreBounded(t *testing.T) {
	s := newGated(t, amounts{connections: 10, requests: 10, unreadBytes: 100 << 20})
	oldest := s.stall("/stranger", strangerBytes*2/3)
	s.stall("/stranger", strangerBytes*2/3)
	oldest()
	s.served("/alice", 1)
}

func TestMembersUnfinishedRequestsAreBoundedToo(t *testing.T) {
	s := newGated(t, amounts{connections: 10, requests: 10, unreadBytes: 3 * strangerBytes})
	oldest := s.stall("/alice", 2*strangerBytes)
	s.stall("/alice", 2*strangerBytes)
	oldest()
	s.served("/bob", 1)
}
