package pool

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestASmallRequestDoesNotWaitForARoundOfLargeOnes(t *testing.T) {
	p := New(0)
	for origin := range 20 {
		p.Add(time.Time{}, Origin(origin), Request{Submitter: "alice", Raw: bytes.Repeat([]byte{byte(origin)}, 60_000)})
	}
	p.Propose(100, LeastRoom)
	p.Add(time.Time{}, Client, Request{Submitter: "bob", Raw: []byte("small")})
	if !slices.ContainsFunc(p.Propose(100, LeastRoom), func(r Request) bool { return r.Submitter == "bob" }) {
		t.Error("it is not in the next proposal")
	}
}
