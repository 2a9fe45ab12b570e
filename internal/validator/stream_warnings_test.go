package validator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
)

func TestAStoppedStreamOrAStrayCommitFailsHealthAndAnUnsoundMessageIsOnlyCounted(t *testing.T) {
	for want, c := range map[string]struct {
		unread  ledger.Unread
		problem bool
	}{
		"batch 12 from fx":             {ledger.Unread{Batch: 12}, true},
		"its tree 00000000000000ff":    {ledger.Unread{Strays: 1, StraySerial: 255}, true},
		"fx has sent 3 that could not": {ledger.Unread{Messages: 3}, false},
	} {
		view := &ledger.View{Peers: map[string]*ledger.Peer{"fx": {Unread: c.unread}, "cash": {}}}
		warnings := streamWarnings(view)
		require.Len(t, warnings, 1)
		require.Contains(t, warnings[0], want)
		require.Equal(t, c.problem, reason.IsProblem(warnings[0]))

		view.TimeMs = clashWarnedFor.Milliseconds()
		require.Equal(t, c.unread.Batch != 0, len(streamWarnings(view)) > 0)
		view.Peers["fx"].Expelled = true
		require.Empty(t, streamWarnings(view))
	}
}
