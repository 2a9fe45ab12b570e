package archive

import (
	"context"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// Blocks must be checked newest first, since those of a past epoch are anchored by later ones. They need not be fetched in that
// order. So the end of a gap is cut into stretches, each of which is asked of one seat, and all at once. The answers wait
// unchecked until the copy gets to them, and are then treated exactly as if they had just come.
//
// A seat whose stretch is late, empty or false is left out for a while. That bounds what a liar can cost. On links that are too
// slow for so many answers at once, every seat is soon left out, and the copy goes on with one question at a time.
const (
	// A stretch is planned to have stretchBytes, and is broken off at twice that. What its last answer has below it is wasted.
	stretchBytes = 4 * runBytes
	// stretchesPerSeat keeps a seat's votes from waiting behind more than that many answers, and mostStretches bounds the memory.
	stretchesPerSeat, mostStretches = 2, 12
	stretchPatience                 = 3 * time.Second
	leftOutFor                      = time.Minute
)

// prefetch is used only by the goroutine that copies.
type prefetch struct {
	ask func(context.Context, order.NodeKey, *nodepb.Past) *nodepb.Run
	// stretches are newest first, and do not overlap.
	stretches []*stretch
	failedAt  map[order.NodeKey]time.Time
	// The last few runs that were checked had so many blocks and bytes.
	blocks, bytes int
}

type stretch struct {
	// gap is what the copy has yet to take of it.
	gap
	source order.NodeKey
	stop   context.CancelFunc
	// Once done is closed, answers are in the order in which a copier would have asked for them. failed means that the source did
	// not give the next.
	done    chan struct{}
	answers []*nodepb.Run
	failed  bool
}

func (p *prefetch) learn(blocks, bytes int) {
	p.blocks, p.bytes = p.blocks/2+blocks, p.bytes/2+bytes
}

// plan covers the end of a gap with stretches, as far as there are seats to ask, and returns the newest or nil.
func (p *prefetch) plan(ctx context.Context, missing gap, peers []order.NodeKey) *stretch {
	if n := len(p.stretches); n > 0 && (p.stretches[0].end > missing.end || p.stretches[n-1].first < missing.first) {
		p.drop()
	}
	end := missing.end
	for n := 0; n < mostStretches && end > missing.first && p.blocks > 0; n++ {
		first := missing.first
		if n < len(p.stretches) {
			first = p.stretches[n].end
		}
		if first < end {
			source, ok := p.idlest(peers)
			if !ok {
				break
			}
			length := uint64(max(int64(p.blocks)*stretchBytes/int64(p.bytes), 1))
			p.stretches = slices.Insert(p.stretches, n, p.begin(ctx, source, gap{end - min(length, end-first), end}))
		}
		end = p.stretches[n].first
	}
	p.keepOnly(min(len(p.stretches), mostStretches))
	if len(p.stretches) == 0 {
		return nil
	}
	return p.stretches[0]
}

// idlest returns the seat that is being asked for the fewest stretches, if it may be asked for one more.
func (p *prefetch) idlest(peers []order.NodeKey) (source order.NodeKey, ok bool) {
	busy := map[order.NodeKey]int{}
	for _, s := range p.stretches {
		select {
		case <-s.done:
			if s.failed {
				p.failedAt[s.source] = time.Now()
			}
		default:
			busy[s.source]++
		}
	}
	least := stretchesPerSeat
	for _, peer := range peers {
		if busy[peer] < least && time.Since(p.failedAt[peer]) >= leftOutFor {
			source, least, ok = peer, busy[peer], true
		}
	}
	return source, ok
}

func (p *prefetch) begin(ctx context.Context, source order.NodeKey, wanted gap) *stretch {
	ctx, stop := context.WithTimeout(ctx, stretchPatience)
	s := &stretch{gap: wanted, source: source, stop: stop, done: make(chan struct{})}
	go func() {
		defer close(s.done)
		defer stop()
		asked, next := &nodepb.Past{Before: wanted.end}, time.Now()
		for bytes := 0; asked.Before > wanted.first && bytes < 2*stretchBytes; {
			sleep(ctx, time.Until(next))
			next = time.Now().Add(leastRest)
			run := p.ask(ctx, source, asked)
			if len(run.GetBlocks()) == 0 {
				s.failed = true
				return
			}
			s.answers, bytes = append(s.answers, run), bytes+run.SizeVT()
			if run.GetMore() {
				asked = &nodepb.Past{Before: asked.Before, Skip: asked.Skip + uint32(len(run.Blocks[0].GetLeaves()))}
			} else {
				asked = &nodepb.Past{Before: asked.Before - min(uint64(len(run.Blocks)), asked.Before)}
			}
		}
	}()
	return s
}

// replay gives a copier the next answer, or nil.
func (s *stretch) replay(context.Context, *nodepb.Past) (run *nodepb.Run) {
	<-s.done
	if len(s.answers) > 0 {
		run, s.answers[0] = s.answers[0], nil
		s.answers = s.answers[1:]
	}
	return run
}

// advance follows the copy, which has taken some blocks of the newest stretch, or none if they were not genuine.
func (p *prefetch) advance(blocks int) {
	s := p.stretches[0]
	s.end -= uint64(blocks)
	if blocks == 0 || s.failed {
		p.failedAt[s.source] = time.Now()
	}
	if blocks == 0 || len(s.answers) == 0 || s.end == s.first {
		p.stretches = slices.Delete(p.stretches, 0, 1)
	}
}

// drop gives up all that has been fetched, and what it has learnt of the blocks' sizes.
func (p *prefetch) drop() {
	p.keepOnly(0)
	p.blocks, p.bytes = 0, 0
}

func (p *prefetch) keepOnly(newest int) {
	for _, s := range p.stretches[newest:] {
		s.stop()
		<-s.done
	}
	p.stretches = slices.Delete(p.stretches, newest, len(p.stretches))
}
