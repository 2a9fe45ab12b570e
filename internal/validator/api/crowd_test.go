package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// inCrowd returns a server with so many sessions, one of which has been greeted.
func inCrowd(sessions int, slowBeats bool) (*Server, *session, *wire.Update) {
	s := New(Config{})
	var sn *session
	for range sessions {
		sn = s.watchers.open(nil, &wire.SubmitRequest{UntilApplied: true})
	}
	s.watchers.greet(sn, &wire.SubmitRequest{Acknowledgements: true, SlowHeartbeats: slowBeats}, true)
	greeting := written(s, sn)
	s.watchers.tellBeat(sn, greeting)
	return s, sn, greeting
}

// written returns what a session's writer would send before its next heartbeat.
func written(s *Server, sn *session) (update *wire.Update) {
	select {
	case <-sn.wake:
		update, _, _ = s.watchers.next(sn)
	default:
	}
	return update
}

func publishLeaves(s *Server, leaves ...*wire.Leaf) {
	result := &ledger.Result{
		Header: &wire.Header{Height: s.watchers.height + 1}, View: new(ledger.View), Tree: merkle.New(make([][32]byte, len(leaves))),
	}
	for _, leaf := range leaves {
		result.Leaves = append(result.Leaves, ledger.Leaf{Leaf: leaf})
	}
	s.watchers.publish(result, new(wire.Certificate))
}

func TestACrowdHasSlowerHeartbeatsIfItsClientsTakeThem(t *testing.T) {
	for sessions, want := range map[int]time.Duration{400: 0, 1000: 250 * time.Millisecond, 5000: limits.SlowHeartbeat} {
		_, sn, greeting := inCrowd(sessions, true)
		require.EqualValues(t, want.Milliseconds(), greeting.HeartbeatMs)
		require.Equal(t, max(want, limits.Heartbeat), sn.beat)
		_, sn, greeting = inCrowd(sessions, false)
		require.Zero(t, greeting.HeartbeatMs)
		require.Equal(t, limits.Heartbeat, sn.beat)
	}
}

func TestACommitCostsACrowdedValidatorTwoWrites(t *testing.T) {
	for name, c := range map[string]struct {
		sessions int
		heard    []string
		waits    bool
	}{
		"a crowd":                   {2000, []string{"port", "title"}, true},
		"a few clients":             {40, []string{"port", "title"}, false},
		"a word that has been lost": {2000, []string{"port"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, sn, _ := inCrowd(c.sessions, true)
			s.watchers.add(&watch{subject: subject{submitter: "alice", id: "deal", digest: [32]byte{7}}, session: sn})
			outcome := &wire.Outcome{Status: wire.Status_STATUS_COMMITTED, Signers: []string{"alice"}, Id: "deal", Intent: []byte{7}}
			awaited := &wire.Awaited{
				Streams: []*wire.AwaitedStream{{Ledger: "port", Sequence: 5}, {Ledger: "title", Sequence: 5}}, Participants: []byte{0},
			}
			request.SetParticipants(awaited, 0, outcome, func(string) bool { return true })
			publishLeaves(s,
				&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}}, &wire.Leaf{Statement: &wire.Leaf_Awaited{Awaited: awaited}})
			require.Len(t, written(s, sn).GetExcerpts()[0].Proofs, 2)

			head, err := (&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: &wire.StreamHead{Applied: 5}}}).MarshalVT()
			require.NoError(t, err)
			for n, participant := range c.heard {
				s.Overhear(participant, &wire.Delivery{Certificate: &wire.Certificate{Signature: []byte{1}}, Head: &wire.Proof{Leaf: head}})
				require.Len(t, written(s, sn).GetAcknowledgements(), 2*n, "only the last word is written, with those before it")
			}

			publishLeaves(s, &wire.Leaf{Statement: &wire.Leaf_Applied{Applied: &wire.Applied{Submitter: "alice", Id: "deal"}}})
			update := written(s, sn)
			require.Equal(t, c.waits, update == nil)
			if c.waits {
				require.True(t, sn.owes(), "no heartbeat is due")
				update, _, _ = s.watchers.next(sn)
			}
			require.Len(t, update.Excerpts, 1)
		})
	}
}
