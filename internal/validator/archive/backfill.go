package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	// leastRest is the least time from one question to the next of its series, which leaves both ends free for their real work.
	leastRest = 50 * time.Millisecond
	// On crowded machines, checking blocks is followed by a rest that is many times as long: once more for each crowdingPerRest,
	// up to mostRests. History is safe meanwhile with those who have it, and deals cannot wait.
	crowdingPerRest = 3 * time.Millisecond
	mostRests       = 40
	// But no rest makes the copy take more than one part in leastSpeed of the time in which its blocks were made. The cost of a
	// copy is then in proportion to the load that the machines have carried, and a seat is never in a race that it loses.
	leastSpeed = 10
	// Work is timed by the clock, so a stall of the disk or of the process counts as work. longestRest keeps a rest from
	// multiplying that.
	longestRest = 5 * time.Second
	// A source is given as long for an answer as it has taken so far, within these bounds. So is the pause after a round in
	// which none had anything.
	firstPatience = time.Second
	lastPatience  = 30 * time.Second
)

// BackfillConfig sets up a Backfill.
type BackfillConfig struct {
	Archive    *Archive
	Consortium []byte
	Verifier   certify.Checker
	Network    order.Network
	// Peers returns the other seats, and Keepers those who once had one. AskKeeper returns nil if it gets no answer.
	Peers, Keepers func() []order.NodeKey
	AskKeeper      func(context.Context, order.NodeKey, *nodepb.Past) *nodepb.Run
	// Validators returns the set of an epoch, or nil. Handovers returns those that are in the log.
	Validators func(epoch uint64) *wire.ValidatorSet
	Handovers  func() []*wire.Certificate
	// Full reports whether the disk has no room for more, and Filled is told of a peer that says so of its own.
	Full   func() bool
	Filled func(order.NodeKey)
	// Shipped, which may be nil, is told what a peer has found in its backup. That has not been checked.
	Shipped func(order.NodeKey, *nodepb.BackupReport)
	// Shown, which may be nil, is given the certificates that a peer has had from a client. Those have not been checked either.
	Shown func(order.NodeKey, []*wire.Certificate)
	// Crowding, which may be nil, is long while the machines are short of CPU.
	Crowding func() time.Duration
	// Replaying, which may be nil, reports whether the validator is still working through blocks that it has missed.
	Replaying func() bool
	Log       *slog.Logger
}

// Backfill copies the blocks that a snapshot passed over or that have been damaged, newest first, while the validator works.
//
// It asks all the other seats at once (prefetch.go), and one after another for whatever that does not bring, and those who have
// left if no seat has the next block. It never concludes that a block is gone: a seat that lacks it may be copying too.
// Liars cannot falsify or thin out a block, since each is checked against its certificate. Nor can they stall the copy, since the
// next turn is always of the source that has taken the least time.
type Backfill struct {
	BackfillConfig
	judge  *judge
	lender Lender
	// thawing counts the peers' questions that wait for storage.
	thawing atomic.Int32
	scrub   scrub
	holding atomic.Pointer[Holding]
	spent   map[order.NodeKey]time.Duration
	// lacks has, for each source that has answered that it does not have a block, the height just after that block.
	lacks map[order.NodeKey]uint64
	// givenUp has the height below which each source has said that it does without history.
	givenUp map[order.NodeKey]uint64
	// asksKeepers is set once the seats have failed it.
	asksKeepers bool
	prefetch    prefetch
	// checkedMs is the time of the last block that was checked, and dueAt is when the copy should have got there at leastSpeed.
	checkedMs int64
	dueAt     time.Time

	mu      sync.Mutex
	awaited map[question]chan *nodepb.Run
}

// Holding says how far back an archive reaches without a gap.
type Holding struct {
	From uint64
	// Whole means that it wants nothing older: it has every block, or as many as its limit allows.
	Whole bool
	// Copying means that it wants more, and that a seat or a keeper that has been silent may have the next block.
	Copying bool
}

type question struct {
	peer   order.NodeKey
	before uint64
	skip   uint32
}

// NewBackfill returns a Backfill that answers peers, and that asks them once it is run.
func NewBackfill(config BackfillConfig) *Backfill {
	b := &Backfill{
		BackfillConfig: config, lender: Lender{Archive: config.Archive},
		spent: map[order.NodeKey]time.Duration{}, lacks: map[order.NodeKey]uint64{}, givenUp: map[order.NodeKey]uint64{},
		awaited: map[question]chan *nodepb.Run{},
	}
	b.prefetch = prefetch{ask: b.askPeer, failedAt: map[order.NodeKey]time.Time{}}
	b.judge = &judge{&b.BackfillConfig}
	if c := config.Archive.cold; c != nil {
		c.judge = b.judge
	}
	b.survey(false)
	return b
}

// survey returns the gap to be filled next, if any.
func (b *Backfill) survey(failed bool) (missing gap, more bool) {
	missing, more = b.Archive.wanted()
	now := new(b.Archive.Holding())
	mayHave := func(seat order.NodeKey) bool { return b.lacks[seat] != missing.end }
	now.Copying = !now.Whole && (!failed || slices.ContainsFunc(b.Peers(), mayHave) || b.awaitsKeepers(missing))
	if err := b.noteCommonFloor(); err != nil {
		b.Log.Warn("could not note what the others have pruned", "error", err)
	}
	if oldest, _ := b.Archive.Span(); now.Whole || !now.Copying && missing.end == oldest {
		if err := errors.Join(b.adoptFloor(), b.Archive.endInheriting()); err != nil {
			b.Log.Warn("could not note that the history has been copied", "error", err)
		}
	}
	if before := b.holding.Swap(now); before == nil || before.Copying != now.Copying {
		b.Log.Info("history", "from_height", now.From, "whole", now.Whole, "copying", now.Copying)
	}
	return missing, more
}

// Holding is the archive's, as of a moment ago. It is cheap.
func (b *Backfill) Holding() Holding { return *b.holding.Load() }

// Run returns when the context ends, or a write fails.
func (b *Backfill) Run(ctx context.Context) error {
	var scrubs sync.WaitGroup
	defer scrubs.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer b.prefetch.drop()
	scrubs.Go(func() { b.runScrubs(ctx) })
	if b.Archive.cold != nil {
		scrubs.Go(func() { b.Archive.runCooling(ctx) })
	}
	for pause := firstPatience; ctx.Err() == nil; {
		missing, more := b.survey(pause > firstPatience)
		yields := b.Replaying != nil && b.Replaying()
		if !more || yields || !b.mayFill(missing) {
			b.prefetch.drop()
			pause = firstPatience
			sleep(ctx, pause)
			continue
		}
		anchors := b.judge.anchors(b.Archive)
		blocks := b.gather(ctx, anchors, missing)
		if len(blocks) == 0 {
			b.prefetch.drop()
			b.survey(true)
			if err := b.fillBelow(ctx, missing); err != nil {
				return err
			}
			sleep(ctx, pause)
			pause = min(2*pause, lastPatience)
			continue
		}
		if err := b.keep(anchors, missing, blocks); err != nil {
			return err
		}
		pause = firstPatience
	}
	return nil
}

func (b *Backfill) mayFill(missing gap) bool {
	return !b.Full() && (missing.end > b.Archive.LocalFrom() || !b.Archive.awaitsStorage())
}

func (b *Backfill) keep(anchors *anchor.Prover, missing gap, blocks []*nodepb.Archived) error {
	if blocks[0].GetHeight() == missing.first {
		if err := b.disownFork(anchors, missing.first); err != nil {
			return err
		}
	}
	return errors.Join(b.Archive.prepend(blocks), b.Archive.trim())
}

// fillBelow copies what it can of the gaps below one that nobody has filled. While it gets blocks, it goes on only until that
// one is due to be asked for again.
func (b *Backfill) fillBelow(ctx context.Context, unfilled gap) error {
	defer func(lacks map[order.NodeKey]uint64) { b.lacks = lacks }(maps.Clone(b.lacks)) // The holding is of the newest gap.
	for until := time.Now().Add(lastPatience); ctx.Err() == nil; {
		missing, more := b.Archive.wantedBelow(unfilled.first)
		if !more || !b.mayFill(missing) {
			break
		}
		anchors := b.judge.anchors(b.Archive)
		if blocks := b.gather(ctx, anchors, missing); len(blocks) == 0 {
			unfilled = missing
		} else if err := b.keep(anchors, missing, blocks); err != nil || time.Now().After(until) {
			return err
		}
	}
	return nil
}

// rest waits some times as long as it has worked, and longer on crowded machines.
func (b *Backfill) rest(ctx context.Context, worked time.Duration, rests float64) {
	sleep(ctx, b.restAfter(worked, rests))
}

func (b *Backfill) restAfter(worked time.Duration, rests float64) time.Duration {
	if b.Crowding != nil {
		rests += min(float64(b.Crowding())/float64(crowdingPerRest), mostRests)
	}
	return min(time.Duration(rests*float64(worked)), longestRest)
}

// pace rests after checking some blocks, the oldest of which is given, unless the copy would then be slower than leastSpeed.
func (b *Backfill) pace(ctx context.Context, worked time.Duration, oldest *nodepb.Archived) {
	var header wire.Header
	_ = untrusted.Unmarshal(oldest.GetCertificate().GetHeader(), &header) // It has been checked.
	rest := b.restAfter(worked, 0)
	if madeInMs := b.checkedMs - header.GetTimeMs(); madeInMs > 0 {
		left := time.Until(b.dueAt.Add(time.Duration(madeInMs) * time.Millisecond / leastSpeed))
		left = min(max(left, -longestRest), longestRest)
		b.dueAt, rest = time.Now().Add(left), min(rest, left)
	}
	b.checkedMs = header.GetTimeMs()
	sleep(ctx, rest)
}

func sleep(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}

// gather returns a segment's worth of the last blocks of a gap, or as many as can be had.
func (b *Backfill) gather(ctx context.Context, anchors *anchor.Prover, missing gap) (blocks []*nodepb.Archived) {
	for size := 0; size < segmentBytes && missing.first < missing.end; {
		older := b.next(ctx, anchors, missing)
		if len(older) == 0 {
			break
		}
		bytes := (&nodepb.Run{Blocks: older}).SizeVT()
		b.prefetch.learn(len(older), bytes)
		size += bytes
		blocks, missing.end = append(older, blocks...), older[0].GetHeight()
	}
	return blocks
}

// next returns the last blocks of a gap, from what has been fetched ahead if that is genuine.
func (b *Backfill) next(ctx context.Context, anchors *anchor.Prover, missing gap) []*nodepb.Archived {
	s := b.prefetch.plan(ctx, missing, b.Peers())
	if s != nil && s.end == missing.end {
		blocks := copier{b, anchors, s.replay}.fetch(ctx, s.gap)
		b.prefetch.advance(len(blocks))
		if len(blocks) > 0 {
			return blocks
		}
		missing.first = s.first
	} else if s != nil {
		missing.first = s.end
	}
	return b.find(ctx, anchors, missing)
}

// find returns the last blocks of a gap, or none once every source has had a turn.
func (b *Backfill) find(ctx context.Context, anchors *anchor.Prover, missing gap) []*nodepb.Archived {
	for tried := map[order.NodeKey]bool{}; ctx.Err() == nil; {
		peers := b.Peers()
		sources := slices.Clone(peers)
		if b.asksKeepers {
			sources = append(sources, b.Keepers()...)
		}
		sources = slices.DeleteFunc(sources, func(source order.NodeKey) bool { return tried[source] })
		if len(sources) == 0 {
			if b.asksKeepers {
				break
			}
			b.asksKeepers = true
			continue
		}
		source := slices.MinFunc(sources, func(x, y order.NodeKey) int { return cmp.Compare(b.spent[x], b.spent[y]) })
		ask := b.AskKeeper
		if slices.Contains(peers, source) {
			ask = b.askPeer
		}
		began := time.Now()
		blocks := copier{b, anchors, func(ctx context.Context, asked *nodepb.Past) *nodepb.Run {
			defer sleep(ctx, leastRest)
			ctx, cancel := context.WithTimeout(ctx, min(firstPatience+b.spent[source], lastPatience))
			defer cancel()
			run := ask(ctx, source, asked)
			b.hear(source, asked, run)
			return run
		}}.fetch(ctx, missing)
		b.spent[source] += time.Since(began)
		if len(blocks) > 0 {
			return blocks
		}
		tried[source] = true
	}
	return nil
}

func (b *Backfill) askPeer(ctx context.Context, peer order.NodeKey, asked *nodepb.Past) *nodepb.Run {
	q, answer := question{peer, asked.GetBefore(), asked.GetSkip()}, make(chan *nodepb.Run, 1)
	b.mu.Lock()
	b.awaited[q] = answer
	b.mu.Unlock()
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.awaited[q] == answer {
			delete(b.awaited, q)
		}
	}()
	b.Network.Send(peer, encode(asked))
	select {
	case <-ctx.Done():
		return nil
	case run := <-answer:
		return run
	}
}

// hear notes what an answer, which may be nil, says of its source.
func (b *Backfill) hear(source order.NodeKey, asked *nodepb.Past, run *nodepb.Run) {
	if run == nil {
		return
	}
	delete(b.lacks, source)
	if len(run.GetBlocks()) == 0 {
		b.lacks[source] = asked.GetBefore()
	}
	b.givenUp[source] = run.GetGivenUpBelow()
}

// Receive takes a message from a validator of this ledger, which may be lying, and returns how many bytes it read in answer.
func (b *Backfill) Receive(from order.NodeKey, message []byte) (read int) {
	var past nodepb.Past
	if untrusted.UnmarshalPeer(message, &past) != nil {
		return 0
	}
	if past.GetDiskFull() {
		b.Filled(from)
		return 0
	}
	if len(past.Shown) > 0 && b.Shown != nil {
		b.Shown(from, proto.CloneOf(&past).Shown)
		return 0
	}
	if past.Backup != nil && b.Shipped != nil {
		b.Shipped(from, proto.CloneOf(past.Backup))
		return 0
	}
	if past.Run == nil && b.Archive.isCold(past.GetBefore()-1) {
		return b.lendCold(from, &past)
	}
	if past.Run == nil {
		return b.lend(from, &past)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	q := question{from, past.GetBefore(), past.GetSkip()}
	if answer := b.awaited[q]; answer != nil {
		answer <- past.GetRun()
		delete(b.awaited, q)
	}
	return 0
}

func (b *Backfill) lend(to order.NodeKey, asked *nodepb.Past) (read int) {
	run, read := b.lender.Answer(asked)
	if run != nil {
		b.Network.Send(to, encode(&nodepb.Past{Before: asked.GetBefore(), Skip: asked.GetSkip(), Run: run}))
	}
	return read
}

// lendCold answers later, since the asker's votes come on the same link and must not wait for storage. It takes as many
// questions at a time as one copy asks, and whoever gets no answer asks again.
func (b *Backfill) lendCold(to order.NodeKey, asked *nodepb.Past) (read int) {
	if b.thawing.Add(1) > stretchesPerSeat {
		b.thawing.Add(-1)
		return 0
	}
	go func() {
		defer b.thawing.Add(-1)
		b.lend(to, asked)
	}()
	return segmentBytes
}
