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

const survivorsHeight = 2 * smallRoom / sendingBytes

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

// beside adds to a survivor a ledger that gives one block. If that is cash, it then dies. If it is fx, it idles with no peers.
type beside struct {
	survivor
	brief string
}

func (b beside) Changes(
	ctx context.Context, member client.Signer, ledger string, span client.ChangeRange,
) iter.Seq2[*client.ChangedBlock, error] {
	if ledger != b.brief || span.FromNow && ledger != "fx" {
		return b.survivor.Changes(ctx, member, ledger, span)
	}
	return func(yield func(*client.ChangedBlock, error) bool) {
		at := client.Moment{Height: 1, Time: time.Unix(1e9, 0), Cursor: client.Cursor{Height: 1}}
		if yield(&client.ChangedBlock{At: at, CaughtUp: true}, nil) {
			<-ctx.Done()
		}
	}
}

func (b beside) List(ctx context.Context, member client.Signer, asked client.Listing) iter.Seq2[*client.Page, error] {
	if asked.Prefix == "title/" {
		return b.survivor.List(ctx, member, asked)
	}
	return func(func(*client.Page, error) bool) {}
}

func TestOutsideAMirrorSeesAnExpulsionWhoeverHasJoinedOrBeenCaughtUpWith(t *testing.T) {
	t.Parallel()
	for brief, ledgers := range map[string][]string{"fx": {"cash", "fx", "title"}, "cash": {"cash", "title"}} {
		t.Run(brief, func(t *testing.T) {
			t.Parallel()
			ts := newTables(t)
			source := beside{survivor{listed{page: func() *client.Page { return pageAt(survivorsHeight, "title/a") }}, true}, brief}
			if err := once(t.Context(), ts.conn.Config().ConnString(), source, func(string) {}, ledgers...); err != nil {
				t.Fatal(err)
			}
			ts.expect("SELECT id, dropped_by, certain FROM calltree.splits JOIN calltree.deals USING (deal)", "(sale1,cash,f)")
		})
	}
}

func TestOutsideASilentLedgerIsExcusedOnlyIfNoneMayStillDealWithIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		said standings
		want bool
	}{
		"one has never dealt with it":    {standings{"a": {"cash": true}, "b": {}}, true},
		"none has":                       {standings{"a": {}, "b": {}}, false},
		"one still does":                 {standings{"a": {"cash": true}, "b": {"cash": false}}, false},
		"one does not say":               {standings{"a": {"cash": true}, "b": nil}, false},
		"that one has been expelled too": {standings{"a": {"cash": true, "b": true}, "b": nil}, true},
	} {
		if got := c.said.excuse("cash"); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
