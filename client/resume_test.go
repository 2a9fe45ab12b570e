package client_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

func TestAFollowerThatStoodStillDuringARestoreMissesNothing(t *testing.T) {
	t.Parallel()
	// Each history has a block for each id, which is empty for a dash.
	for name, c := range map[string]struct {
		before, after, want []string
	}{
		"it saw a lost one": {[]string{"first", "lost", "-"}, []string{"first", "new", "-"}, []string{"first", "lost", "foreign"}},
		"it saw none":       {[]string{"first", "-", "-"}, []string{"first", "new", "-"}, []string{"first", "new", "later"}},
	} {
		t.Run(name, func(t *testing.T) {
			got := followThroughRestore(t, c.before, c.after, 20*time.Second)
			if !slices.Equal(got, c.want) {
				t.Errorf("got %v, want %v", got, c.want)
			}
		})
	}
}

func TestAFollowerNoticesARestoreHoweverQuickItIs(t *testing.T) {
	t.Parallel()
	var verdict error
	for try := 0; try < 5 && verdict == nil; try++ { // A machine that stalls for seconds would hide the fault once.
		got := followThroughRestore(t, []string{"first", "lost", "-"}, []string{"first", "new", "-"}, time.Nanosecond)
		if !slices.Contains(got, "foreign") {
			verdict = fmt.Errorf("the follower gave %v", got)
		}
	}
	knownbug.Expect(t, verdict, "[first lost later]")
}

func TestAYoungFollowerThatStoodStillSkipsNothingThatWasPruned(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.publish([]string{"-", "-"})
	var skew atomic.Int64
	follower := s.client()
	follower.SkewClock(&skew)
	span := client.Range{Follow: true, Pace: time.Millisecond, Reached: func(reached client.Cursor) {
		if reached.Height > 2 && skew.CompareAndSwap(0, int64(20*time.Second)) {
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
		if reached.Height > 3 && skew.CompareAndSwap(0, int64(lapse)) {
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
		s.archive, s.height, s.peaks = must(archive.Open(s.t.TempDir(), 0, 1<<30)), 0, anchor.Peaks{}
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
	t.Parallel()
	b := newBank(t, 0)
	b.credit("bob", 1)
	_, _, err := b.client().Bookmark(patient(t), bob, "cash", client.Cursor{Height: 1, Index: 1, Mark: "0123456789abcdef"})
	wantError(t, err, client.ErrRejected, client.CodeForeignCursor)
}
