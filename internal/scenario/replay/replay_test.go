package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func recorded(t *testing.T, load, seed string) (dir, outcomes string) {
	var out strings.Builder
	dir = filepath.Join(t.TempDir(), "recording")
	args := []string{"record", "-dir", dir, "-load", load, "-seed", seed, "-rate", "1000", "-seconds", "0.2", "-ledgers", "cash"}
	require.NoError(t, run(args, &out))
	return dir, out.String()
}

func TestEveryLoadReplaysToTheDigestOfItsRecording(t *testing.T) {
	for load, outcome := range map[string]string{
		"standard": "STATUS_COMMITTED", "script": "200 STATUS_COMMITTED", "chains": "200 STATUS_COMMITTED",
		"dry": "STATUS_REJECTED insufficient", "counters": "200 STATUS_COMMITTED",
	} {
		t.Run(load, func(t *testing.T) {
			dir, outcomes := recorded(t, load, "1")
			require.Contains(t, outcomes, outcome)
			require.NoError(t, run([]string{"play", "-dir", dir, "-threads", "3"}, io.Discard))
		})
	}
}

func TestOtherBlocksFailTheReplay(t *testing.T) {
	dir, _ := recorded(t, "chains", "1")
	other, _ := recorded(t, "chains", "2")
	require.NoError(t, os.Rename(filepath.Join(other, "cash"+blocksSuffix), filepath.Join(dir, "cash"+blocksSuffix)))
	require.ErrorContains(t, run([]string{"play", "-dir", dir}, io.Discard), "the recording ended with the digest")
}
