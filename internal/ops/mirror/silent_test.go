//go:build outside

package mirror

import (
	"context"
	"iter"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/postgres"
	"harbourline.example/calltree/wire"
)

// survivor is the ledger title, beside a cash that never answers. Each of its blocks but the last sends cash a commit, and those
// are more than a mirror holds back. The last may have expelled cash.
type survivor struct {
	listed
	expels bool
}

const survivorsHeight = 2 * mostHeld / sendingWeight

func (s survivor) Changes(
	ctx context.Context, _ client.Signer, ledger string, span client.ChangeRange,
) iter.Seq2[*client.ChangedBlock, error] {
	return func(yield func(*client.ChangedBlock, error) bool) {
		first := span.From.Height + 1
		if span.FromNow {
			first = survivorsHeight
		}
		for height := first; height <= survivorsHeight && ledger == "title"; height++ {
			last := height == survivorsHeight
			block := &client.ChangedBlock{
				At: client.Moment{Height: height, Time: time.Unix(1e9, 0), Cursor: client.Cursor{Height: height}}, CaughtUp: last,
				Streams: []*wire.StreamCount{{Ledger: "cash", Sent: height, Commits: height, Expelled: last && s.expels}},
			}
			if height == 2 {
				block.Deals = []client.Deal{nthSale(1, "title")}
			}
			if !yield(block, nil) {
				return
			}
		}
		<-ctx.Done()
	}
}

func TestOutsideANewMirrorGoesOnWithoutALedgerThatIsGone(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	source := survivor{listed{page: func() *client.Page { return pageAt(survivorsHeight, "title/a") }}, true}
	if err := once(t.Context(), ts.conn.Config().ConnString(), source, func(string) {}, "cash", "title"); err != nil {
		t.Fatal(err)
	}
	ts.expect("SELECT key FROM calltree.records WHERE deal IS NULL", "(title/a)")
	ts.expect("SELECT id, dropped_by, certain FROM calltree.splits JOIN calltree.deals USING (deal)", "(sale1,cash,f)")
}

func TestOutsideAMirrorNamesTheLedgerThatItWaitsFor(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := once(ctx, postgres.For(t).URL, survivor{}, func(note string) {
		if strings.HasPrefix(note, "cash has given no changes") {
			cancel()
		}
	}, "cash", "title")
	if err == nil || ctx.Err() == nil {
		t.Errorf("the mirror has not named cash, and has ended with %v", err)
	}
}
