package blockpath

import (
	"strings"
	"testing"
	"time"
)

func TestABacklogIsWorkedOffInEvenBlocksAndNotInConvoys(t *testing.T) {
	w := newWorld(t)
	l, args, bytes := w.cash, "put "+strings.Repeat("x", 2000), 0
	l.ordering = 15 * ms
	l.load(time.Second, args)
	for _, b := range l.blocks {
		bytes += len(b.Payload)
	}
	l.perByte = time.Second * 85 / 100 / time.Duration(bytes)
	l.load(time.Second, args)
	l.work = 100 * ms // A checkpoint holds one block up.
	l.load(20*ms, args)
	l.work = 0
	from := len(l.blocks)
	l.load(time.Second, args)

	var sizes []int
	convoys := 0
	for n, b := range l.blocks[from:] {
		if sizes = append(sizes, len(b.Payload)); n > 0 && sizes[n] > sizes[n-1]*5/2 {
			convoys++
		}
	}
	if convoys > 0 || sizes[len(sizes)-1] >= sizes[0] {
		t.Errorf("the blocks had these sizes: %v", sizes)
	}
	w.wantNoComplaint()
}

func TestALeaderPausesOnlyForALargeBlockThatHasYetToBeExecuted(t *testing.T) {
	v := newWorld(t).cash.seat(0)
	v.pace.cadence = cadence{bytes: 1 << 20, work: 40 * ms}
	for bytes, want := range map[int]time.Duration{1 << 20: 30 * ms, 1 << 10: 0, 8 << 20: greatestGap} {
		if v.proposer.proposals = []proposal{{payload: make([]byte, bytes)}}; v.proposer.pause().Round(ms) != want {
			t.Errorf("after %d bytes it pauses for %v, not %v", bytes, v.proposer.pause(), want)
		}
	}
	if v.proposer.proposals = nil; v.proposer.pause() != 0 {
		t.Errorf("with nothing to execute it pauses for %v", v.proposer.pause())
	}
}
