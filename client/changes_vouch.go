package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

// A page of changes is taken once f + 1 seats have given it: one in full, and the others as its digest. One of them is honest.
//
// A liar could still send slowly, or a block at a time. So senders take turns, and one that is slow is joined by the next ones.
// Whoever has failed or been overtaken goes to the back of the line for a while.

const (
	// raceAfter is the least time that a sender or a witness has before others are asked too.
	raceAfter = 500 * time.Millisecond
	benchTime = 10 * time.Second
)

var errUnvouched = errors.New("too few validators agree with its page of changes")

// changesRound is the search for one page.
type changesRound struct {
	asked *wire.ChangesRequest
	// seats are those whose word counts. The observer, if there is one, only sends.
	seats    []*Validator
	observer *Validator
	// patience is how long anyone has before others are asked too.
	patience time.Duration
}

type vouchedPage struct {
	*wire.ChangePage
	full bool
}

// leg is how one sender has fared.
type leg struct {
	sender *Validator
	page   *vouchedPage
	// unfit are the leader, and those who were asked to vouch for the page at once and did not.
	unfit  []*Validator
	took   time.Duration
	oldest uint64
	err    error
}

// relay is what one reader remembers from round to round.
type relay struct {
	turn      int
	benchedAt map[string]time.Time
	size      pageSize
	// lastFull is how long the last page took, if it was full.
	lastFull time.Duration
}

func newRelay() relay {
	return relay{turn: rand.IntN(1 << 16), benchedAt: map[string]time.Time{}, size: firstSheetBytes}
}

// lineUp puts the seats in the order in which they are asked, and returns the senders in theirs.
func (r *relay) lineUp(round *changesRound) []*Validator {
	benched := func(v *Validator) bool { return time.Since(r.benchedAt[v.Name]) < benchTime }
	fit := slices.DeleteFunc(slices.Clone(round.seats), benched)
	resting := slices.DeleteFunc(slices.Clone(round.seats), func(v *Validator) bool { return slices.Contains(fit, v) })
	slices.SortFunc(resting, func(a, b *Validator) int { return r.benchedAt[a.Name].Compare(r.benchedAt[b.Name]) })
	r.turn++
	first := r.turn % max(len(fit), 1)
	round.seats = slices.Concat(fit[first:], fit[:first], resting)
	if witnesses := round.seats[0].set.Witnesses(); len(fit) < witnesses { // Otherwise liars could have every turn.
		round.seats[0], round.seats[r.turn%witnesses] = round.seats[r.turn%witnesses], round.seats[0]
	}
	if round.observer == nil || benched(round.observer) {
		return round.seats
	}
	return append([]*Validator{round.observer}, round.seats...)
}

// race returns the first page that is vouched for, or else what the seats have said. Those that had no block count as covered.
func (r *relay) race(ctx context.Context, round *changesRound) (_ *vouchedPage, failures tally) {
	ctx, cancel := context.WithTimeout(ctx, slowPollTime)
	defer cancel()
	senders, set := r.lineUp(round), round.seats[0].set
	round.asked.PageBytes, round.asked.WaitMs = uint32(r.size), uint32(pageWait.Milliseconds())
	round.patience = max(raceAfter, 2*r.lastFull)
	legs, started, ended := make(chan leg, len(senders)), 0, 0
	start := func(n int) {
		for _, sender := range senders[started:min(started+n, len(senders))] {
			started++
			go func() { legs <- round.run(ctx, sender) }()
		}
	}
	start(1)
	join, stalled, before := time.Tick(round.patience), time.Tick(pollTime), received(senders)
	for ended < len(senders) && max(len(failures.denied), failures.unlike) < set.Witnesses() && len(failures.pruned) < set.Quorum() {
		select {
		case <-join:
			start(started)
		case <-stalled:
			arrived := received(senders) - before
			if arrived < firstPageBytes {
				return nil, failures
			}
			before += arrived
		case l := <-legs:
			if l.page != nil {
				r.learn(l, senders[:slices.Index(senders, l.sender)])
				return l.page, failures
			}
			if l.err != nil {
				r.benchedAt[l.sender.Name] = time.Now()
			}
			if l.sender != round.observer {
				failures.addLeg(l, round.asked.From.Height)
			}
			if l.err == nil && l.oldest == 0 && l.took > pageWait/2 { // The ledger is idle, and the others may never answer.
				go func() { legs <- round.run(ctx, l.sender) }()
				continue
			}
			ended++
			start(1)
		}
	}
	return nil, failures
}

func (r *relay) learn(winner leg, overtaken []*Validator) {
	for _, v := range slices.Concat(overtaken, winner.unfit) {
		r.benchedAt[v.Name] = time.Now()
	}
	r.lastFull = 0
	if winner.page.full {
		r.lastFull = min(winner.took, pageWait)
		r.size.keepWithin(winner.took, 2*time.Second)
	}
}

func (t *tally) addLeg(l leg, from uint64) {
	if l.err == nil && l.oldest <= from {
		t.covered = append(t.covered, page{})
	} else {
		t.add(page{oldest: l.oldest, err: l.err}, Cursor{Height: from}, from)
	}
}

// run asks a sender for a page, and then others for its digest.
func (round *changesRound) run(ctx context.Context, sender *Validator) leg {
	began := time.Now()
	reply, err := unary(ctx, sender, sender.conn.Wary.Changes, round.asked)
	if err != nil || len(reply.Page) == 0 {
		return leg{sender: sender, took: time.Since(began), oldest: reply.GetOldest(), err: err}
	}
	unfit, ok := round.vouch(ctx, sender, reply)
	page := &vouchedPage{new(wire.ChangePage), len(reply.Page) >= int(round.asked.PageBytes)/2}
	if !ok || page.UnmarshalVT(reply.Page) != nil || page.Next == nil {
		return leg{sender: sender, err: sender.failure(errUnvouched)}
	}
	if reply.Leads {
		unfit = append(unfit, sender)
	}
	return leg{sender: sender, page: page, unfit: unfit, took: time.Since(began)}
}

// vouch asks as few as will do, and everyone if any of those is slow or disagrees.
func (round *changesRound) vouch(
	ctx context.Context, sender *Validator, sent *wire.ChangesResponse,
) (unfit []*Validator, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, pollTime)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(round.seats), func(v *Validator) bool { return v == sender })
	needed := round.seats[0].set.Witnesses() - (len(round.seats) - len(others))
	asked, digest := proto.CloneOf(round.asked), sha256.Sum256(sent.Page)
	asked.DigestUntil = &wire.Position{Height: sent.Next.GetHeight(), Index: sent.Next.GetIndex()}
	type word struct {
		of *Validator
		*wire.ChangesResponse
	}
	words := make(chan word, len(others))
	ask := func(some []*Validator) {
		for _, v := range some {
			go func() {
				reply, _ := unary(ctx, v, v.conn.Wary.Changes, asked) // To fail is to disagree.
				words <- word{v, reply}
			}()
		}
	}
	unfit, spare := slices.Clone(others[:needed]), others[needed:]
	ask(others[:needed])
	for left, late := len(others), time.After(round.patience); needed > 0 && needed <= left; {
		select {
		case w := <-words:
			left--
			if bytes.Equal(w.GetDigest(), digest[:]) {
				needed, unfit = needed-1, slices.DeleteFunc(unfit, func(v *Validator) bool { return v == w.of && !w.Leads })
				continue
			}
		case <-late:
		}
		ask(spare)
		spare = nil
	}
	return unfit, needed == 0
}
