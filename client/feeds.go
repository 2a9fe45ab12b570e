package client

import (
	"context"
	"math"
	"reflect"
	"slices"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// feeds are a panel's streams, to a follower that has caught up. One sends entries, and the others count those of each block.
// Each ends its pages where it likes, so the follower moves as far as all have come. If they disagree, or one falls behind
// the others, they are all closed and every validator is asked, as when a panel fails in any other way.
type feeds struct {
	arriving []chan arrival
	// latest has each feed's last page. Another is taken only when the follower has passed it, so a liar can pile up nothing.
	latest []arrival
	epoch  uint64
	close  context.CancelFunc
}

type arrival struct {
	page
	at time.Time
}

// earlyPages may wait in each feed, so that their times of arrival show when another feed has fallen behind.
const earlyPages = 2

// slowHearing is the longest that a follower can spend on hearing that its epoch lasts, and still keep up with its feeds. Any two
// hearings serve for at least a feed's early pages and the one that waits behind them.
const slowHearing = (earlyPages + 1) * limits.FollowGap / 2

func (h *history) subscribe(ctx context.Context) *feeds {
	ctx, cancel := context.WithCancel(ctx)
	line := h.panel.lineUp()
	members := len(line)
	f := &feeds{arriving: make([]chan arrival, members), latest: make([]arrival, members), epoch: h.panel.epoch, close: cancel}
	for n, validator := range line {
		asked := h.request(pageWait)
		asked.CountBlocks, f.arriving[n] = n > 0, make(chan arrival, earlyPages)
		go h.receive(ctx, validator, asked, f.arriving[n])
	}
	return f
}

func (h *history) unsubscribe() {
	if h.feeds != nil {
		h.feeds.close()
		h.feeds = nil
	}
}

// receive passes on one validator's pages, and closes the channel when its stream ends for any reason.
func (h *history) receive(ctx context.Context, v *Validator, asked *wire.HistoryRequest, pages chan<- arrival) {
	defer close(pages)
	stream, err := v.conn.Wary.Follow(ctx, connect.NewRequest(asked))
	if err != nil {
		return
	}
	defer stream.Close()
	for stream.Receive() {
		select {
		case pages <- arrival{h.open(v, stream.Msg()), time.Now()}:
		case <-ctx.Done():
			return
		}
	}
}

// listen moves From past the next blocks that all the feeds have covered, if they agree on them.
func (h *history) listen(ctx context.Context) (entries []Entry, ok bool) {
	if h.feeds == nil {
		h.feeds = h.subscribe(ctx)
	}
	defer func() {
		if !ok {
			h.blameSender()
			h.unsubscribe()
		}
	}()
	f := h.feeds
	if !f.refill(h.From.Height, &h.panel) || h.epoch() != f.epoch {
		return nil, false
	}
	next, pages := Cursor{Height: math.MaxUint64}, make([]page, len(f.latest))
	for n, last := range f.latest {
		next.Height, pages[n] = min(next.Height, last.next.Height), last.page
	}
	entries = union(pages[:1], h.From, next)
	for _, counter := range f.latest[1:] {
		counts, counted := counter.blockCounts, uint64(0)
		ahead := counter.next.Height - h.From.Height
		if ahead > uint64(len(counts)) {
			return nil, false
		}
		for _, count := range counts[uint64(len(counts))-ahead:][:next.Height-h.From.Height] {
			counted += uint64(count)
		}
		if counted > uint64(len(entries)) {
			return nil, false
		}
	}
	agreed, mark := agreeAt(pages, len(pages), next)
	newest, began := slices.MaxFunc(f.latest, func(a, b arrival) int { return a.at.Compare(b.at) }), time.Now()
	if agreed == nil || h.confirm(ctx, f.epoch, next, newest.at, pages[0]) != nil {
		return nil, false
	}
	if time.Since(began) > slowHearing {
		h.unsubscribe() // New feeds bring all that has come meanwhile in one page.
	}
	h.pass(entries, next, mark)
	return entries, true
}

// refill waits until every feed has a page that covers a height. Once one has, the others have only a short time.
func (f *feeds) refill(height uint64, p *panel) bool {
	for deadline := time.Now().Add(2 * pageWait); ; {
		wanted, lacking := make([]chan arrival, len(f.latest)), false
		for n, last := range f.latest {
			if last.next.Height <= height {
				wanted[n], lacking = f.arriving[n], true
			} else if due := last.at.Add(limits.FollowGap + panelTime + p.extra); due.Before(deadline) {
				deadline = due
			}
		}
		if !lacking {
			p.adapt(false)
			return true
		}
		n, got := firstOf(wanted, max(time.Until(deadline), pageGrace))
		if n < 0 {
			p.adapt(true)
			return false
		}
		if got.err != nil || got.next.Height <= height || got.next.Index > 0 {
			return false
		}
		f.latest[n] = got
	}
}

// firstOf returns the next page of any feed, with that feed's place, or else -1. A feed that has ended gives an empty page.
func firstOf(feeds []chan arrival, wait time.Duration) (int, arrival) {
	cases := []reflect.SelectCase{{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(time.After(wait))}}
	for _, feed := range feeds {
		cases = append(cases, reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(feed)})
	}
	chosen, value, _ := reflect.Select(cases)
	got, _ := reflect.TypeAssert[arrival](value)
	return chosen - 1, got
}
