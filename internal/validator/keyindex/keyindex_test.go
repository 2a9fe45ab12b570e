package keyindex_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/validator/keyindex"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const stretch = keyindex.Stretch

// history writes a record of its own in each block, and the record c/rare in some.
type history struct {
	oldest, next uint64
	rare         []uint64
	reads        int
}

func (h *history) Span() (oldest, next uint64) { return h.oldest, h.next }

func (h *history) Read(from uint64, yield func(*nodepb.Archived) bool) error {
	for ; from < h.next; from++ {
		var log changelog.Writer
		log.Deal(&ledgerpb.Tree{Root: "a", Id: "d", Signers: []string{"alice", "bob"}, Serial: from}, []byte("{}"), 0)
		log.Ledger("b")
		log.Post(300)
		log.Write(fmt.Sprint("c/", from), nil, hold.Record([]byte("1")), false)
		if slices.Contains(h.rare, from) {
			log.Write("c/rare", hold.Record([]byte("1")), nil, false)
		}
		log.Stream(&wire.StreamCount{Ledger: "b", Sent: from})
		h.reads++
		if !yield(&nodepb.Archived{Height: from, Leaves: log.Close()}) {
			break
		}
	}
	return nil
}

func TestOnlyTheBlocksOfARecordsVersionsAreRead(t *testing.T) {
	t.Parallel()
	index := &keyindex.Index{Dir: filepath.Join(t.TempDir(), "index")}
	past := &history{oldest: 1, next: 6*stretch + 3, rare: []uint64{1, 7, stretch, stretch + 1, 5 * stretch}}
	extend := func(cut string) {
		t.Helper()
		if err := index.Extend(t.Context(), []byte(cut), past); err != nil {
			t.Fatal(err)
		}
	}
	candidates := func(cut string) (heights []uint64) {
		for height := past.oldest; ; height++ {
			height, _ = index.Next([]byte(cut), "c/rare", height, past.next)
			if height == past.next {
				return heights
			}
			heights = append(heights, height)
		}
	}
	extend("")
	if past.reads > 0 || len(candidates("")) != 6*stretch+2 {
		t.Fatalf("before anyone had asked, %d blocks were indexed", past.reads)
	}
	extend("")
	index = &keyindex.Index{Dir: index.Dir}
	extend("")
	if got := candidates(""); !slices.Equal(got, append(past.rare, 6*stretch+1, 6*stretch+2)) || past.reads != 6*stretch {
		t.Errorf("after %d reads, the candidates are %v", past.reads, got)
	}

	past.oldest, past.next, past.rare = 2*stretch, 4*stretch+1, []uint64{3 * stretch}
	if got := candidates("a cut"); len(got) != 2*stretch+1 {
		t.Errorf("after a cut, only %d blocks are candidates", len(got))
	}
	extend("a cut")
	folders, _ := os.ReadDir(index.Dir)
	if got := candidates("a cut"); !slices.Equal(got, []uint64{2 * stretch, 3 * stretch}) || len(folders) != 1 {
		t.Errorf("with %d folders, the candidates are %v", len(folders), got)
	}
	if got := candidates("its rival"); len(got) != 2*stretch+1 {
		t.Errorf("after a rival cut, only %d blocks are candidates", len(got))
	}
}
