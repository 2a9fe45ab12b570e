package client_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/client"
)

func atMs(ms int64) client.Bound { return client.Bound{Time: time.UnixMilli(ms)} }

func TestAStatementWaitsForANearTimeAndRefusesOneThatIsFurtherAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBankOn(newScriptOn(t, listenInMemory), 0)
		b.credit("bob", 1)
		c, soon := b.client(), atMs(b.nowMs+5000)
		first, _ := b.expect(c, client.Period{To: soon}, 0, present)
		b.credit("bob", 2)
		if next, _ := b.expect(c, client.Period{From: soon}, 1, present); next.From != first.To {
			t.Errorf("one statement closes at %+v, and the next opens at %+v", first.To, next.From)
		}
		later := atMs(b.nowMs + time.Hour.Milliseconds())
		for _, period := range []client.Period{{To: later}, {From: later}} {
			if _, _, err := statement(t.Context(), c, period); codeOf(err) != "invalid" || !strings.Contains(err.Error(), "has not come") {
				t.Errorf("%+v: %v", period, err)
			}
		}
	})
}

// The clocks are ahead, are put right, are behind, and are put right again. Each block has a payment.
func TestATimeIsOnePlaceOrIsRefusedHoweverTheClocksHaveGone(t *testing.T) {
	for name, kept := range map[string]int64{"with all history": 0, "with the first blocks pruned": 64 << 10} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { locateEachTime(t, kept) })
		})
	}
}

func locateEachTime(t *testing.T, kept int64) {
	b := newBankOn(newScriptOn(t, listenInMemory), kept)
	for range 300 {
		b.credit("bob", 1)
	}
	if oldest, _ := b.archive.Span(); (oldest > 1) != (kept > 0) {
		t.Fatal("the history begins at", oldest)
	}
	before := len(b.changes) - 1
	for _, leap := range []int64{0, 6000, -9000, 0, 0, -7000, 9000, 0} {
		b.nowMs += leap
		for range 3 {
			b.credit("bob", 1)
		}
	}
	c, blocks := b.client(), b.changes[before:]
	var refused int
	for at := blocks[1].Time; !at.After(blocks[len(blocks)-1].Time); at = at.Add(time.Second) {
		var places []uint64
		for n, block := range blocks[1:] {
			if blocks[n].Time.Before(at) && !block.Time.Before(at) {
				places = append(places, blocks[n].Height)
			}
		}
		period := client.Period{From: client.Bound{Time: at}}
		if len(places) == 1 {
			b.expect(c, period, places[0], present)
		} else if _, _, err := statement(t.Context(), c, period); codeOf(err) != "invalid" || !strings.Contains(err.Error(), "twice") {
			t.Errorf("the clock has passed %v after the heights %v, and the statement gives %v", at, places, err)
		} else {
			refused++
		}
	}
	if refused == 0 {
		t.Error("no time has been passed twice")
	}
}

func TestATimeThatWasPassedInPrunedBlocksTooIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBankOn(newScriptOn(t, listenInMemory), 64<<10)
		credit := func(leapMs int64, times int) time.Time {
			b.nowMs += leapMs
			for range times {
				b.credit("bob", 1)
			}
			return b.changes[len(b.changes)-1].Time
		}
		credit(0, 3)
		credit(3_600_000, 3)
		credit(-3_600_000, 3)
		setBackBy := b.changes[len(b.changes)-1].Height
		credit(0, 300)
		twice := credit(0, 3)
		once := credit(3_600_000, 3)
		credit(0, 3)
		if oldest, _ := b.archive.Span(); oldest <= setBackBy {
			t.Fatal("the history begins at", oldest)
		}
		c := b.client()
		_, _, err := statement(t.Context(), c, client.Period{From: client.Bound{Time: twice}})
		if codeOf(err) != "invalid" || !strings.Contains(err.Error(), "twice") {
			t.Error("a statement from a time that was passed twice gives", err)
		}
		if _, _, err := statement(t.Context(), c, client.Period{From: client.Bound{Time: once}}); err != nil {
			t.Error("a statement from a later time gives", err)
		}
	})
}
