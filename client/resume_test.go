package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

func TestAFollowerNoticesARestoreHoweverQuickItIs(t *testing.T) {
	t.Parallel()
	// Each history has a block for each id, which is empty for a dash.
	for name, c := range map[string]struct {
		before, after, want []string
	}{
		"it saw a lost one": {[]string{"first", "lost", "-"}, []string{"first", "new", "-"}, []string{"first", "lost", "foreign"}},
		"it saw none":       {[]string{"first", "-", "-"}, []string{"first", "new", "-"}, []string{"first", "new", "later"}},
		"it has no entries": {[]string{"-", "-", "-"}, []string{"-", "new", "-"}, []string{"new", "later"}},
		"nothing was lost":  {[]string{"first", "-", "-"}, []string{"first", "-", "-"}, []string{"first", "later"}},
	} {
		for _, lapse := range []time.Duration{time.Nanosecond, 20 * time.Second} {
			t.Run(fmt.Sprint(name, " in ", lapse), func(t *testing.T) {
				if got := followThroughRestore(t, c.before, c.after, lapse); !slices.Equal(got, c.want) {
					t.Errorf("got %v, want %v", got, c.want)
				}
			})
		}
	}
}

func TestAPlaceThatWasReachedBeforeARestoreIsForeignAfterIt(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.publish([]string{"-", "-"})
	var reached client.Cursor
	readHistory(t, s.client(), alice, client.Range{Reached: func(cursor client.Cursor) { reached = cursor }})
	s.beginAgain()
	s.publish([]string{"new", "-", "-", "-"})
	_, _, err := s.client().Bookmark(patient(t), alice, "cash", reached)
	wantError(t, err, client.ErrRejected, client.CodeForeignCursor)
}

func TestAStatementDoesNotGoOnInAnotherHistory(t *testing.T) {
	b := newBank(t, 0)
	for range 3 {
		b.credit("bob", 1)
	}
	b.meddle(seven.Seats, meddler{reply: func(r *wire.PostingsResponse) { r.Excerpts = r.Excerpts[:1] }})
	var skew atomic.Int64
	c := b.client()
	c.SkewClock(&skew)
	var err error
	for _, err = range c.Statement(patient(t), bob, bobsBalance, client.Period{}) {
		if skew.CompareAndSwap(0, int64(time.Hour)) {
			b.with(func() { b.found(0) })
			for range 5 {
				b.credit("bob", 50)
			}
		}
	}
	wantError(t, err, client.ErrRejected, client.CodeForeignCursor)
}

// marker changes every page of history that it gives.
type marker struct {
	wireconnect.ValidatorServiceHandler
	change func(*wire.HistoryResponse)
	// wait lets other validators answer first.
	wait time.Duration
}

func (m marker) History(
	ctx context.Context, req *connect.Request[wire.HistoryRequest],
) (*connect.Response[wire.HistoryResponse], error) {
	time.Sleep(m.wait)
	reply, err := m.ValidatorServiceHandler.History(ctx, req)
	if err == nil {
		m.change(reply.Msg)
	}
	return reply, err
}

func TestHistoryIsWholeWhateverMarksSomeValidatorsGive(t *testing.T) {
	long.Test(t)
	t.Parallel()
	none := func(page *wire.HistoryResponse) { page.Marks = nil }
	for name, c := range map[string]struct {
		seats  int
		change func(*wire.HistoryResponse)
	}{
		"two quick liars":           {2, func(page *wire.HistoryResponse) { page.Marks = [][]byte{[]byte("a false one")} }},
		"two of an earlier release": {2, none},
		"all of an earlier release": {seven.Seats, none},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t)
			s.publish([]string{"a", "-", "b"})
			for seat, d := range s.doors {
				role := marker{d.server, c.change, 0}
				if seat >= c.seats {
					role.change, role.wait = func(*wire.HistoryResponse) {}, time.Duration(seat)*100*time.Millisecond
				}
				d.become(role)
			}
			if got, _ := readHistory(t, s.client(), alice, client.Range{}); !slices.Equal(got, []string{"event a", "event b"}) {
				t.Errorf("got %v", got)
			}
		})
	}
}

// stingy gives pages of its own size.
type stingy struct {
	wireconnect.ValidatorServiceHandler
	bytes uint32
}

func (s stingy) History(
	ctx context.Context, req *connect.Request[wire.HistoryRequest],
) (*connect.Response[wire.HistoryResponse], error) {
	req.Msg.PageBytes = s.bytes
	return s.ValidatorServiceHandler.History(ctx, req)
}

func TestPagesThatEndFarApartAreAskedForAgainWithOneEnd(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	for _, id := range []string{"a", "b"} {
		s.publish(append([]string{id}, slices.Repeat([]string{"-"}, 200)...))
	}
	// Only three have the history. One's page ends with its first entry, and the others' at the present.
	for seat, d := range s.doors {
		if d.become(stingy{d.server, uint32(min(seat, 1)<<20 + 1)}); seat > 2 {
			d.become(partial{ValidatorServiceHandler: d.server, oldest: 1000})
		}
	}
	if got, _ := readHistory(t, s.client(), alice, client.Range{}); !slices.Equal(got, []string{"event a", "event b"}) {
		t.Errorf("got %v", got)
	}
}

func TestAYoungFollowerThatStoodStillSkipsNothingThatWasPruned(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.publish([]string{"-", "-"})
	var skew atomic.Int64
	follower := s.client()
	follower.SkewClock(&skew)
	span := client.Range{Follow: true, Pace: time.Millisecond, Reached: func(reached client.Cursor) {
		if reached.Height >= 2 && skew.CompareAndSwap(0, int64(20*time.Second)) {
			s.publish([]string{"missed"})
			for _, d := range s.doors {
				s.with(func() { d.become(partial{ValidatorServiceHandler: d.server, oldest: s.height + 1}) })
			}
			s.publish([]string{"later"})
		}
	}}
	for entry, err := range follower.History(patient(t), alice, "cash", span) {
		if codeOf(err) != client.CodePruned {
			t.Fatalf("got %v, %v", entry.GetEvent(), err)
		}
	}
}

// followThroughRestore returns the ids that a follower gives, if its ledger's history is replaced while its clock moves by lapse.
func followThroughRestore(t *testing.T, before, after []string, lapse time.Duration) []string {
	s := newScript(t)
	s.publish(before)
	var skew atomic.Int64
	follower := s.client()
	follower.SkewClock(&skew)
	span := client.Range{Follow: true, Reached: func(reached client.Cursor) {
		if reached.Height >= 3 && skew.CompareAndSwap(0, int64(lapse)) {
			s.beginAgain()
			s.publish(append(after, "-", "-", "-", "-", "later"))
		}
	}}
	span.Pace = time.Millisecond // It holds no streams, which a restore would have ended.
	var got []string
	for entry, err := range follower.History(patient(t), alice, "cash", span) {
		if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodeForeignCursor {
			got = append(got, "foreign")
		} else if err != nil {
			t.Fatal(err)
		} else if got = append(got, entry.GetEvent().Id); entry.GetEvent().Id == "later" {
			break
		}
	}
	return got
}

// beginAgain gives the ledger an empty history, under the same validators.
func (s *script) beginAgain() {
	s.with(func() {
		lost := s.archive
		s.t.Cleanup(func() { _ = lost.Close() })
		s.replaceArchive(must(archive.Open(s.t.TempDir(), 0, 1<<30)), 0)
		s.peaks, s.seed = anchor.Peaks{}, nil
		for _, d := range s.doors {
			d.server = api.New(api.Config{Consortium: s.genesis.ID, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: backend{d}})
			d.become(d.server)
		}
	})
}

func (s *script) publish(ids []string) {
	for _, id := range ids {
		event := &wire.Event{Signers: []string{"alice"}, Id: id}
		if id == "-" {
			event.Signers[0] = "bob"
		}
		s.with(func() { s.seal(nil, &wire.Leaf{Statement: &wire.Leaf_Event{Event: event}}) })
	}
}

func TestABookmarkDoesNotReplaceAnotherHistorysMark(t *testing.T) {
	b := newBank(t, 0)
	b.credit("bob", 1)
	_, _, err := b.client().Bookmark(patient(t), bob, "cash", client.Cursor{Height: 1, Index: 1, Mark: "0123456789abcdef"})
	wantError(t, err, client.ErrRejected, client.CodeForeignCursor)
}
