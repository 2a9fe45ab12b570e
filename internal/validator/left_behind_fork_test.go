package validator

import (
	"bytes"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

func TestAHistoryThatReachesACutIsKeptOnlyIfTheCutKeepsIt(t *testing.T) {
	own, other := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	for _, kept := range [][]byte{own, other} {
		f, err := lockFolder(t.TempDir())
		require.NoError(t, err)
		t.Cleanup(func() { f.close() })
		require.NoError(t, os.MkdirAll(f.path(archiveDir), 0o700))
		history, err := archive.Open(f.path(archiveDir), 0, 0)
		require.NoError(t, err)
		for height := uint64(1); height <= 3; height++ {
			header, _ := proto.Marshal(&wire.Header{Height: height, StateDigest: own})
			require.NoError(t, history.Append(&nodepb.Archived{Height: height, Certificate: &wire.Certificate{Header: header}}))
		}
		require.NoError(t, history.Close())

		n := &node{Config: Config{Log: slog.New(slog.DiscardHandler)}, folder: f}
		after := identity.Hash("calltree cut", kept)
		n.cuts.add(anchor.Header{Header: &wire.Header{Height: 3, Cut: &wire.Cut{Number: 1}, StateDigest: after[:]}})
		require.NoError(t, n.setAsideLost(asideName()))
		last, err := archive.LastHeader(f.path(archiveDir))
		require.NoError(t, err)
		require.Equal(t, bytes.Equal(kept, own), last != nil)
	}
}
