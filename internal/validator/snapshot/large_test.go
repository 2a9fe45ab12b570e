package snapshot_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/snapshot"
)

func TestAValueThatIsLargerThanAMessageIsCopied(t *testing.T) {
	large := make([]byte, mesh.MessageBytes+2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{t: t}
		var largest atomic.Int64
		measure := func(message []byte) []byte {
			if len(message) > mesh.MessageBytes {
				largest.Store(int64(len(message)))
				return nil
			}
			return message
		}
		for seat := 1; seat <= 3; seat++ {
			s := l.store()
			s.Set("before", []byte("1"))
			s.Set("large", large)
			s.Set("next", []byte("2"))
			must(t, s.Commit(s.Freeze(), encode(&nodepb.Checkpoint{Height: height, Saved: []byte("small")})))
			server := snapshot.NewServer(l.config(seat, measure))
			server.Add(height, s.Snapshot())
			l.nodes.Store(key(seat), server)
			t.Cleanup(server.Close)
		}
		for _, seat := range []int{5, 6} {
			l.nodes.Store(key(seat), witness{link{l, key(seat), nil}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s := l.store()
		record, err := l.fetcher().Fetch(ctx, 0, s)
		if err != nil || largest.Load() > 0 {
			t.Fatalf("got %v, and a message of %d bytes was lost", err, largest.Load())
		}
		got := slices.Concat(record.GetSaved(), s.Get("before"), s.Get("large"), s.Get("next"))
		if !bytes.Equal(got, slices.Concat([]byte("small1"), large, []byte("2"))) {
			t.Error("the copy differs")
		}
	})
}

func TestOfferedRecordsTakeOnlyTheRoomThatThereIs(t *testing.T) {
	for name, test := range map[string]struct {
		recordBytes int
		cramped     bool
		oldest      uint64
	}{
		"small records": {1 << 20, false, 2},
		"large records": {100 << 20, false, 3},
		"a full disk":   {1 << 20, true, 4},
	} {
		t.Run(name, func(t *testing.T) {
			l := &ledger{t: t}
			s, config := l.store(), l.config(1, nil)
			config.Cramped = func() bool { return test.cramped }
			server := snapshot.NewServer(config)
			defer server.Close()
			must(t, s.Commit(s.Freeze(), make([]byte, test.recordBytes)))
			var oldest uint64
			for at := range uint64(4) {
				oldest = server.Add(at+1, s.Snapshot())
			}
			if oldest != test.oldest {
				t.Errorf("the oldest of four checkpoints that is kept is %d, want %d", oldest, test.oldest)
			}
		})
	}
}
