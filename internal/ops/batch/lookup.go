package batch

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A file that is run again begins with lines that have committed. Sending those again is safe, but slow: a ledger takes only a
// few repeats in each block, since anyone could flood it with them. So a run asks about its lines first, many in one query, for
// as long as it keeps finding some that are done. The answers are certified, and any line that they do not settle is sent.

const (
	// askedTogether is the most lines in one query.
	askedTogether = 256
	// askedAtOnce is how many queries of a search among ids may be under way.
	askedAtOnce = 16
)

// lookUp reports those of some lines that have been applied, and sends the rest.
func (s Sender) lookUp(ctx context.Context, lines []*Line, places []int, arrivals chan<- news) {
	byAsker := map[owner][]int{}
	for _, place := range places {
		asker := lines[place].owner()
		byAsker[asker] = append(byAsker[asker], place)
	}
	for asker, places := range byAsker {
		go func() {
			var ids []string
			for _, place := range places {
				ids = append(ids, lines[place].ID)
			}
			// If the question fails, sending the lines finds out what is wrong.
			outcomes, err := s.statuses(ctx, asker, ids...)
			for n, place := range places {
				switch line := lines[place]; {
				case err == nil && line.isDone(outcomes[n]):
					repeat(outcomes[n], place, arrivals)
				case ctx.Err() != nil:
				case s.foresees && err != nil:
					arrivals <- news{place: place, err: unknown(CodeNotSent, err)}
				case s.foresees && (isKnown(outcomes[n]) || mayBeForgotten(line.ID) || s.OnlyOutcomes):
					go s.foresee(ctx, line, place, arrivals)
				default:
					s.start(line, place, arrivals)
				}
			}
		}()
	}
}

func mayBeForgotten(id string) bool {
	_, dated := request.IDDate(id)
	return dated
}

// foresee rehearses a line only if the real run would run it.
func (s Sender) foresee(ctx context.Context, line *Line, place int, arrivals chan<- news) {
	ctx, cancel := s.untilSilence(ctx)
	defer cancel()
	switch outcome, err := view.Foresee(ctx, s.Client, s.callOf(line)); {
	case err != nil:
		arrivals <- news{place: place, err: unknown(CodeNotSent, err)}
	case outcome == nil:
		s.start(line, place, arrivals)
	default:
		repeat(outcome, place, arrivals)
	}
}

// repeat reports a line's earlier outcome, as the client would if the line were sent again.
func repeat(outcome *client.Outcome, place int, arrivals chan<- news) {
	arrivals <- news{place, outcome, outcome.Err(), false}
	switch {
	case outcome.Err() != nil:
	case outcome.Applied:
		arrivals <- news{place, outcome, nil, true}
	default:
		pending := &client.Error{Kind: client.ErrUnknown, Code: client.CodePending, Reason: "some ledger has yet to apply the commit"}
		arrivals <- news{place, outcome, pending, true}
	}
}

func (s Sender) untilSilence(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.Silence > 0 {
		return context.WithTimeout(ctx, s.Silence)
	}
	return context.WithCancel(ctx)
}

// question is one member's on one ledger, about the ids of a submitter there.
type question struct {
	asker owner
	about string
}

func (o owner) own() question { return question{o, o.submitter} }

func idsOf(lines []*Line) map[question][]string {
	ids := map[question][]string{}
	for _, line := range lines {
		q := line.owner().own()
		ids[q] = append(ids[q], line.ID)
	}
	return ids
}

// statuses asks an owner's ledger about some of its ids.
func (s Sender) statuses(ctx context.Context, o owner, ids ...string) ([]*client.Outcome, error) {
	return s.ask(ctx, o.own(), ids)
}

func (s Sender) ask(ctx context.Context, q question, ids []string) ([]*client.Outcome, error) {
	ctx, cancel := s.untilSilence(ctx)
	defer cancel()
	return s.Client.Statuses(ctx, s.Keys[q.asker.submitter], q.asker.ledger, q.about, ids...)
}

// without returns, in their order, the lines whose ids have no outcome of some kind.
func (s Sender) without(ctx context.Context, lines []*Line, is func(*client.Outcome) bool) ([]*Line, error) {
	var found sync.Map
	err := s.askAll(ctx, idsOf(lines), func(q question, id string, outcome *client.Outcome) error {
		if is(outcome) {
			found.Store(idKey{q.about, id}, nil)
		}
		return nil
	})
	return slices.DeleteFunc(slices.Clone(lines), func(line *Line) bool {
		_, has := found.Load(idKey{line.Signers[0], line.ID})
		return has
	}), err
}

// findStatus returns an outcome of some kind, if any of the ids has one.
func (s Sender) findStatus(
	ctx context.Context, ids map[question][]string, is func(*client.Outcome) bool,
) (*client.Outcome, error) {
	var found atomic.Pointer[client.Outcome]
	err := s.askAll(ctx, ids, func(_ question, _ string, outcome *client.Outcome) error {
		if !is(outcome) {
			return nil
		}
		found.Store(outcome)
		return errors.New("found") // That ends the other queries.
	})
	if found.Load() == nil {
		return nil, err
	}
	return found.Load(), nil
}

// askAll gives the outcome of each id to a function, from several goroutines, until that or a query fails.
func (s Sender) askAll(ctx context.Context, ids map[question][]string, take func(question, string, *client.Outcome) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askedAtOnce)
	for q, all := range ids {
		for some := range slices.Chunk(all, askedTogether) {
			group.Go(func() error {
				outcomes, err := s.ask(ctx, q, some)
				for n := 0; n < len(outcomes) && err == nil; n++ {
					err = take(q, some[n], outcomes[n])
				}
				return err
			})
		}
	}
	return group.Wait()
}

func isKnown(outcome *client.Outcome) bool { return outcome.Status != wire.Status_STATUS_UNKNOWN }

// isOpen reports whether an id has no final outcome.
func isOpen(outcome *client.Outcome) bool {
	return outcome.Status != wire.Status_STATUS_COMMITTED && outcome.Status != wire.Status_STATUS_REJECTED
}

// isDone reports whether an outcome shows that this very call has been applied on every ledger.
func (l *Line) isDone(outcome *client.Outcome) bool {
	return outcome.Status == wire.Status_STATUS_COMMITTED && outcome.Applied && len(outcome.DroppedBy) == 0 && l.isOf(outcome)
}

// isOf reports whether an outcome is of this very call.
func (l *Line) isOf(outcome *client.Outcome) bool {
	intent := l.intent()
	return string(outcome.Intent) == string(intent[:])
}
