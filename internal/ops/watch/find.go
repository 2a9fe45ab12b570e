package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/wire"
)

const (
	// stragglerPatience is how long a call that has been found is kept back, so that it can be shown with those of other ledgers.
	stragglerPatience = time.Second
	charterPause      = 500 * time.Millisecond
)

// Findings are the calls that have one id. Each root keeps its own ids, so a call on one says nothing of the others.
type Findings struct {
	// Calls are those that the asker may see, newest first.
	Calls []*client.Outcome
	// Silent names the ledgers that have not answered every question.
	Silent []string
	// Incomplete is nil only if there are no such ledgers. It names them, with the first one's cause.
	Incomplete error
	// TurnedAway names the ledgers that have answered that they do not know the asker's key, if there are any.
	TurnedAway error
}

// Find asks every ledger for an id of the asker's, of any of that ledger's members, or of any of the former members, until all
// have answered or the context ends. If some keep it waiting after it has found a call, it tells soFar all that it has, and
// goes on only if that returns true.
func Find(
	ctx context.Context, c *client.Client, asker client.Signer, former []string, id string, soFar func(Findings) bool,
) Findings {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &search{client: c, asker: asker, id: id, hit: make(chan struct{}, 1), failures: map[string]error{}}
	ledgers := c.Trust().Ledgers()
	for _, ledger := range ledgers {
		s.failures[ledger] = errAwaited
	}
	var asking sync.WaitGroup
	for _, ledger := range ledgers {
		asking.Go(func() { s.end(ledger, s.askLedger(ctx, ledger, append([]string{asker.Name}, former...))) })
	}
	done := make(chan struct{})
	go func() {
		asking.Wait()
		close(done)
	}()
	for due := (<-chan time.Time)(nil); ; {
		select {
		case <-done:
			return s.findings()
		case <-s.hit:
			if due == nil {
				due = time.After(stragglerPatience)
			}
		case <-due:
			due = nil
			if findings := s.findings(); !soFar(findings) {
				return findings
			}
		}
	}
}

var errAwaited = errors.New("it may be down or slow")

type search struct {
	client *client.Client
	asker  client.Signer
	id     string
	hit    chan struct{}

	mu    sync.Mutex
	calls []*client.Outcome
	// failures has each ledger until it has answered in full.
	failures map[string]error
}

// askLedger asks about the known submitters at once, and about the ledger's other members when it has learnt who they are.
func (s *search) askLedger(ctx context.Context, ledger string, known []string) error {
	sound, fail := context.WithCancel(ctx)
	defer fail()
	var (
		asking  sync.WaitGroup
		once    sync.Once
		failure error
		asked   = map[string]bool{}
	)
	ask := func(submitter string) {
		if asked[submitter] {
			return
		}
		asked[submitter] = true
		asking.Go(func() {
			if outcome, err := s.client.Status(ctx, s.asker, ledger, submitter, s.id); err != nil {
				once.Do(func() { failure = err })
				fail()
			} else if outcome.Status != wire.Status_STATUS_UNKNOWN {
				s.add(outcome)
			}
		})
	}
	for _, submitter := range known {
		ask(submitter)
	}
	members, err := s.awaitMembers(sound, ledger)
	for _, member := range members {
		ask(member.Name)
	}
	asking.Wait()
	return cmp.Or(failure, err)
}

// awaitMembers outlasts a restart. It does not give up on a refusal, which may be a single validator's.
func (s *search) awaitMembers(ctx context.Context, ledger string) ([]*wire.Member, error) {
	for {
		charter, err := Charter(ctx, s.client, s.asker, ledger)
		if err == nil {
			return charter.Members, nil
		}
		select {
		case <-ctx.Done():
			return nil, &client.Error{Kind: client.ErrRefused, Code: contract.Unavailable, Ledger: ledger, Reason: err.Error()}
		case <-time.After(charterPause):
		}
	}
}

func (s *search) add(outcome *client.Outcome) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls = append(s.calls, outcome)
	select {
	case s.hit <- struct{}{}:
	default:
	}
}

func (s *search) end(ledger string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failures[ledger] = err; err == nil {
		delete(s.failures, ledger)
	}
}

func (s *search) findings() Findings {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := Findings{Calls: slices.Clone(s.calls)}
	slices.SortFunc(found.Calls, func(a, b *client.Outcome) int { return cmp.Compare(b.StartedMs, a.StartedMs) })
	var closed []string
	for _, ledger := range slices.Sorted(maps.Keys(s.failures)) {
		if failure, ok := errors.AsType[*client.Error](s.failures[ledger]); ok && failure.Code == contract.Unauthorized {
			closed = append(closed, ledger)
		} else {
			found.Silent = append(found.Silent, ledger)
		}
	}
	found.Incomplete, found.TurnedAway = s.leftOut(found.Silent, "no answer from"), s.leftOut(closed, "turned away by")
	return found
}

func (s *search) leftOut(ledgers []string, how string) error {
	if len(ledgers) == 0 {
		return nil
	}
	code, cause := contract.Unavailable, s.failures[ledgers[0]].Error()
	if failure, ok := errors.AsType[*client.Error](s.failures[ledgers[0]]); ok {
		code, cause = failure.Code, failure.Reason
	}
	reason := fmt.Sprintf("%s %s, where a call with this id may have committed: %s", how, strings.Join(ledgers, ", "), cause)
	return &client.Error{Kind: client.ErrUnknown, Code: code, Ledger: ledgers[0], Reason: reason}
}
