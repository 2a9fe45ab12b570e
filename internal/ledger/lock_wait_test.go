package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/wire"
)

// hop lets 50 ms pass, in which each message goes one way between a and b.
func (w *world) hop() {
	w.nowMs += 50
	a, b := w.ledger("a"), w.ledger("b")
	payloads := []*wire.Payload{{}, {}}
	for i, delivery := range []*wire.Delivery{w.pending(b, a), w.pending(a, b)} {
		if delivery != nil {
			payloads[i].Deliveries = []*wire.Delivery{delivery}
		}
	}
	w.block(a, payloads[0])
	w.block(b, payloads[1])
}

func (w *world) offer(script, prefix string, count int) (ids []string) {
	var calls []*wire.Call
	for n := range count {
		call := w.fresh(fmt.Sprint(prefix, "-", n), "a", script)
		call.DeadlineMs = 2000
		calls, ids = append(calls, call), append(ids, call.Id)
	}
	w.submit(calls...)
	return ids
}

func (w *world) commitsAmong(ids []string) (commits int) {
	for _, id := range ids {
		if w.outcomes[id].GetStatus() == wire.Status_STATUS_COMMITTED {
			commits++
		}
	}
	return commits
}

func TestARecordThatIsOfferedTenTimesWhatItCanServeKeepsItsRate(t *testing.T) {
	const hopsHeld, turns = 4, 40
	for _, script := range []string{
		"put hot 1 call b [ ] call b [ ]", "call b [ put hot 1 ] call b [ ]", "get hot put hot 1 call b [ ] call b [ ]",
		"balance f add f 1 call b [ ] call b [ ]", "add f 1 balance f call b [ ] call b [ ]",
		"resume t tz claim call b [ ] call b [ ]", "claim resume t tz call b [ ] call b [ ]",
	} {
		w := newWorld(t, "a f 0", nil)
		var ids []string
		var early int
		for turn := range turns {
			if ids = append(ids, w.offer(script, fmt.Sprint("t", turn), 10)...); turn == turns/2 {
				early = w.commitsAmong(ids)
			}
			for range hopsHeld {
				w.hop()
			}
		}
		if late := w.commitsAmong(ids) - early; late < turns/2-1 {
			t.Errorf("%s: %d deals committed in the first half of the time, and %d in the second", script, early, late)
		}
	}
}

func TestABurstThatARecordCanServeInTimeIsNotRefused(t *testing.T) {
	w := newWorld(t, "", nil)
	ids := w.offer("put hot 1 call b [ ]", "t", 18)
	for range 40 {
		w.hop()
	}
	if commits := w.commitsAmong(ids); commits != len(ids) {
		t.Errorf("%d of %d deals committed", commits, len(ids))
	}
}

func TestReadersBehindOneSlowWriterAreNotRefused(t *testing.T) {
	w := newWorld(t, "", nil)
	ids := w.offer("put hot 1"+strings.Repeat(" call b [ ]", 15), "writer", 1)
	for n := range 36 {
		w.hop()
		ids = append(ids, w.offer("get hot", fmt.Sprint("t", n), 1)...)
	}
	if commits := w.commitsAmong(ids); commits != len(ids) {
		t.Errorf("%d of %d deals committed", commits, len(ids))
	}
}
