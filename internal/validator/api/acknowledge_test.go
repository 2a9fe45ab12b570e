package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestParticipantsAreAwaitedWhateverLeavesFollowTheirNames(t *testing.T) {
	outcome := &wire.Outcome{Status: wire.Status_STATUS_COMMITTED, Intent: []byte{7}}
	awaited := &wire.Awaited{Streams: []*wire.AwaitedStream{{Ledger: "title", Sequence: 5}}, Participants: []byte{0}}
	request.SetParticipants(awaited, 0, outcome, func(string) bool { return true })
	result := &ledger.Result{Leaves: []ledger.Leaf{
		{Leaf: &wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}}},
		{Leaf: &wire.Leaf{Statement: &wire.Leaf_Awaited{Awaited: awaited}}},
		{Leaf: &wire.Leaf{Statement: &wire.Leaf_ChangeLog{}}},
		{Leaf: &wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: &wire.StreamHead{}}}},
	}}
	ws, sn := newWatchers(), &session{acknowledgements: true}
	require.Equal(t, 1, namesAt(result))
	commit := ws.await(sn, result, 0, 1)
	require.Equal(t, &awaitedCommit{sn, 1}, commit)
	require.Equal(t, []awaitedBatch{{commit, 5}}, ws.awaited["title"])
}
