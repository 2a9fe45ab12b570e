package validator

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// lastKeptBy shows a cut to a node whose three blocks have a running digest, and returns the last that it keeps, or zero.
func lastKeptBy(t *testing.T, cut *wire.Header, own []byte) uint64 {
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
	n.cuts.add(anchor.Header{Header: cut})
	require.NoError(t, n.setAsideLost(asideName()))
	encoded, err := archive.LastHeader(f.path(archiveDir))
	require.NoError(t, err)
	last, err := anchor.Decode(encoded)
	require.NoError(t, err)
	return last.GetHeight()
}

func TestAHistoryThatReachesACutIsKeptOnlyIfTheCutKeepsIt(t *testing.T) {
	own, other := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	for _, kept := range [][]byte{own, other} {
		after := identity.Hash("calltree cut", kept)
		last := lastKeptBy(t, &wire.Header{Height: 3, Cut: &wire.Cut{Number: 1}, StateDigest: after[:]}, own)
		require.Equal(t, bytes.Equal(kept, own), last > 0)
	}
}

func TestAHistoryThatEndsBelowACutGivesUpTheForkThatTheCutNames(t *testing.T) {
	for parted, want := range map[uint64]uint64{0: 3, 1: 0, 3: 2, 4: 3} {
		digest := make([]byte, 64)
		wire.NoteParting((*[32]byte)(digest[32:]), parted)
		require.Equal(t, want, lastKeptBy(t, &wire.Header{Height: 9, Cut: &wire.Cut{Number: 1}, StateDigest: digest}, digest[:32]))
	}
}

// A drafter who has only a certificate of the other history names the first block.
func TestASoundHistoryOutlastsACutThatCannotPlaceItsFork(t *testing.T) {
	digest := make([]byte, 64)
	wire.NoteParting((*[32]byte)(digest[32:]), 1)
	var verdict error
	if lastKeptBy(t, &wire.Header{Height: 9, Cut: &wire.Cut{Number: 1}, StateDigest: digest}, digest[:32]) == 0 {
		verdict = errors.New("all of it is set aside")
	}
	knownbug.Expect(t, verdict, "set aside")
}
