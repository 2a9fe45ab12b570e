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
	"harbourline.example/calltree/internal/protocol/request"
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
	// Incomplete is nil only if there are no such ledgers, and none that another has registered but the client does not know.
	// It names them, with the first cause of each kind.
	Incomplete error
	// Unasked is the part of that which is about the ledgers that the client does not know.
	Unasked error
	// TurnedAway names the ledgers that have answered that they do not know the asker's key, if there are any. If the id
	// or a name is malformed, no ledger is asked, and it says so instead.
	TurnedAway error
}

// Find asks every ledger for an id of the asker's, of any of that ledger's members, or of any of the former members, until all
// have answered or the context ends. If some keep it waiting after it has found a call, it tells soFar all that it has, and
// goes on only if that returns true.
func Find(
	ctx context.Context, c *client.Client, asker client.Signer, former []string, id string, soFar func(Findings) bool,
) Findings {
	known := append([]string{asker.Name}, former...)
	for _, submitter := range known {
		if err := request.CheckCallRef(&wire.CallRef{Submitter: submitter, Id: id}); err != nil {
			return Findings{TurnedAway: &client.Error{Kind: client.ErrInvalid, Code: contract.Invalid, Reason: err.Error()}}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ledgers := c.Trust().Ledgers()
	s := &search{
		client: c, asker: asker, id: id, ledgers: ledgers, hit: make(chan struct{}, 1),
		failures: map[string]error{}, lacking: map[string]error{},
	}
	for _, ledger := range ledgers {
		s.failures[ledger] = errAwaited
	}
	var asking sync.WaitGroup
	for _, ledger := range ledgers {
		asking.Go(func() { s.end(ledger, s.askLedger(ctx, ledger, known)) })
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
	client  *client.Client
	asker   client.Signer
	id      string
	ledgers []string
	hit     chan struct{}

	mu    sync.Mutex
	calls []*client.Outcome
	// failures has each ledger until it has answered in full.
	failures map[string]error
	// lacking has the ledgers that cannot be asked, since the client does not know them.
	lacking map[string]error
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
	charter, err := s.awaitCharter(sound, ledger)
	s.lack(Lacking(charter, s.ledgers))
	for _, member := range charter.GetMembers() {
		ask(member.Name)
	}
	if strings.HasPrefix(s.id, request.TimerIDPrefix) {
		for _, active := range charter.GetContracts() {
			ask(request.ContractSigner(ledger, active.Name))
		}
	}
	asking.Wait()
	return cmp.Or(failure, err)
}

// awaitCharter outlasts a restart. It does not give up on a refusal, which may be a single validator's.
func (s *search) awaitCharter(ctx context.Context, ledger string) (*wire.Inspection, error) {
	for {
		charter, err := Charter(ctx, s.client, s.asker, ledger)
		if err == nil {
			return charter, nil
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

func (s *search) lack(ledgers map[string]error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(s.lacking, ledgers)
}

func (s *search) end(ledger string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failures[ledger] = err
	if err == nil {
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
	found.Unasked = leftOut("could not ask", slices.Sorted(maps.Keys(s.lacking)), s.lacking)
	found.Incomplete = errors.Join(leftOut("no answer from", found.Silent, s.failures), found.Unasked)
	found.TurnedAway = leftOut("turned away by", closed, s.failures)
	return found
}

func leftOut(how string, ledgers []string, causes map[string]error) error {
	if len(ledgers) == 0 {
		return nil
	}
	code, cause := contract.Unavailable, causes[ledgers[0]].Error()
	if failure, ok := errors.AsType[*client.Error](causes[ledgers[0]]); ok {
		code, cause = failure.Code, failure.Reason
	}
	reason := fmt.Sprintf("%s %s, where a call with this id may have committed: %s", how, strings.Join(ledgers, ", "), cause)
	return &client.Error{Kind: client.ErrUnknown, Code: code, Ledger: ledgers[0], Reason: reason}
}
