package courier

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

type pauses []time.Duration

func (p *pauses) Bounced(now, again time.Time) { *p = append(*p, again.Sub(now)) }
func (*pauses) Denied(*wire.Decline, bool)     {}

func TestThePauseAfterABounceGrowsOnlyWhileNothingIsAnswered(t *testing.T) {
	var got pauses
	now, s := time.Unix(1000, 0), &session{}
	e := &Errand{owner: &got}
	c := &Courier{errands: map[uint64]*Errand{1: e}}
	for n := range 5 {
		if now = now.Add(time.Millisecond); n >= 3 {
			c.Progress(now, &Errand{}, 0)
		}
		e.holder = s
		c.decline(now, s, &wire.Decline{Tag: 1, Code: request.Busy})
	}
	if want := (pauses{Tick, 2 * Tick, 4 * Tick, Tick, Tick}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestErrandsLeaveOldestFirst(t *testing.T) {
	s := &session{}
	for _, tag := range []uint64{3, 1, 2} {
		s.pending = append(s.pending, &Errand{item: &wire.Item{Tag: tag}, holder: s})
	}
	s.flush()
	items, _ := s.take()
	if len(items) != 3 {
		t.Fatalf("%d errands leave", len(items))
	}
	for n, item := range items {
		if item.Tag != uint64(n+1) {
			t.Errorf("errand %d leaves in place %d", item.Tag, n+1)
		}
	}
}
