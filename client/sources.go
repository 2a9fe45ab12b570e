package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

const (
	// hedgeAfter is how long one validator is waited for before another is asked as well.
	hedgeAfter = time.Second
	// A reply is arriving while each such wait brings arrivingBytes of it. Copies would then only fill a slow link, so for up to
	// arrivalWait nobody else is asked.
	arrivingBytes = 2 << 10
	arrivalWait   = 10 * time.Second
	// archiveWait is how long the last validators are waited for once five have pruned what is wanted. Saying that is quick,
	// while the one that has kept it must read it from its disk.
	archiveWait = 10 * time.Second
)

// sources are a ledger's validators, for answers that prove themselves, so that any one of them will do.
type sources struct {
	// located, if set, is given the certificate of each header that is found.
	located *atomic.Pointer[wire.Certificate]
	client  *Client
	signer  Signer
	ledger  string
	// failed has the names of those that have failed or been outrun. They are asked last.
	failed []string
	// refuted has the failures that were lies.
	refuted []error
	// followed counts how often each validator's word on where its history begins has been followed.
	followed map[string]int
	// headAt is when a statement got the head that it shows to validators. It is zero if there is none.
	headAt time.Time
}

func (s *sources) headIsStale() bool { return !s.headAt.IsZero() && s.client.now.stale(s.headAt) }

func (s *sources) epoch() uint64 { return s.client.Trust().Validators(s.ledger).GetEpoch() }

// prunedError says that blocks below a height are no longer kept.
type prunedError struct{ oldest uint64 }

func (e prunedError) Error() string {
	return fmt.Sprintf("that part of the ledger is no longer kept; it now begins after height %d", e.oldest-1)
}

// beside adds why an observer, which may have those blocks, was of no use.
func (e prunedError) beside(observerFailure error) error {
	if failure, ok := errors.AsType[*Error](observerFailure); ok {
		return fmt.Errorf("%w. The observer may have it, but failed: %s", e, failure.Reason)
	}
	return e
}

// prunedBelow returns the height below which a quorum keeps nothing, of at least as many claims.
func prunedBelow(claims []uint64, quorum int) uint64 {
	slices.Sort(claims)
	return claims[len(claims)-quorum]
}

// timesFollowed allows for a retention that moves on between two questions. Without a bound, a liar could lead a reader
// through the past one block at a time.
const timesFollowed = 2

// keptFrom returns the lowest height from which some validator says that it keeps history, since any one of them will do.
// It is given the height below which a quorum keeps none.
func (s *sources) keptFrom(oldest uint64, claims map[string]uint64) uint64 {
	for name, claim := range claims {
		if s.followed[name] < timesFollowed {
			oldest = min(oldest, claim)
		}
	}
	if s.followed == nil {
		s.followed = map[string]int{}
	}
	for name, claim := range claims {
		if claim == oldest {
			s.followed[name]++
		}
	}
	return oldest
}

// source asks one validator, and checks its answer.
type source[T any] func(context.Context, *Validator, *wire.SignedPermit) (T, error)

// consult returns the first good answer. It goes on through outages, for as long as a read would.
func consult[T any](ctx context.Context, s *sources, method string, ask source[T]) (none T, err error) {
	for wait := s.client.patience(ctx); ; {
		if err := s.client.unaccepted(s.ledger); err != nil {
			return none, err
		}
		answer, failure := consultEach(ctx, s, method, ask)
		if failure == nil || ctx.Err() == nil || err == nil { // Being stopped says less than the round before did.
			err = failure
		}
		if err == nil || errors.Is(err, ErrRejected) || !wait.lasts(time.Now()) || s.headIsStale() {
			return answer, err
		}
		s.client.discover(ctx, s.ledger)
		select {
		case <-time.After(pagePause):
		case <-ctx.Done():
			return answer, err
		case <-s.client.ctx.Done():
			return answer, refused(contract.Unavailable, s.ledger, errClosed)
		}
	}
}

// consultEach asks one validator after another. The order is drawn each time, so that one who answers slowly or briefly is
// seldom first. A refusal counts only if an honest validator is among those who give it.
func consultEach[T any](ctx context.Context, s *sources, method string, ask source[T]) (none T, err error) {
	validators, err := s.client.Validators(s.ledger)
	if err != nil {
		return none, err
	}
	signedAt := s.client.now()
	permit, err := validators[0].permit(ctx, s.signer, method)
	if err != nil {
		return none, err
	}
	set, observer := validators[0].set, s.client.readyObserver(ctx, s.ledger)
	rand.Shuffle(len(validators), func(i, j int) { validators[i], validators[j] = validators[j], validators[i] })
	if observer != nil {
		validators = slices.Insert(validators, 0, observer)
	}
	slices.SortStableFunc(validators, func(a, b *Validator) int {
		return slices.Index(s.failed, a.Name) - slices.Index(s.failed, b.Name)
	})

	ctx, cancel := context.WithTimeout(ctx, limits.APIWait)
	defer cancel()
	type reply struct {
		from   *Validator
		answer T
		err    error
	}
	replies, asked := make(chan reply, len(validators)), 0
	pruned, quorum := map[string]uint64{}, set.Quorum()
	// kept also has the observer's word, which may lead to older history but counts toward nothing.
	kept := map[string]uint64{}
	var denied []error
	var observerFailure error
	trouble := error(refused(contract.Unavailable, s.ledger, errNoAnswer))
	began, askedAt, arriving := s.client.watchFromNow(), time.Now(), false
	for heard := 0; heard < len(validators); {
		if asked < len(validators) && !arriving {
			go func(v *Validator) {
				answer, err := ask(ctx, v, permit)
				replies <- reply{v, answer, err}
			}(validators[asked])
			asked, askedAt = asked+1, time.Now()
		}
		before := received(validators[:asked])
		select {
		case r := <-replies:
			heard, arriving = heard+1, false
			switch gone, isGone := errors.AsType[prunedError](r.err); {
			case r.err == nil:
				return r.answer, nil
			case isGone:
				kept[r.from.Name] = gone.oldest
				if r.from != observer {
					pruned[r.from.Name] = gone.oldest
				}
			case errors.Is(r.err, ErrRejected) && r.from == observer:
			case errors.Is(r.err, ErrRejected):
				denied = append(denied, r.err)
			case r.from == observer && !errors.Is(r.err, ErrOmitted):
				observerFailure = r.err
			case errors.Is(r.err, ErrOmitted):
				lie, _ := errors.AsType[*Error](r.err)
				s.refuted, trouble = append(s.refuted, lie.cause), lie
			case !errors.Is(trouble, ErrOmitted):
				trouble = r.err
			}
		case <-time.After(hedgeAfter):
			arriving = received(validators[:asked])-before >= arrivingBytes && time.Since(began) < arrivalWait
			gone := len(pruned) >= quorum && time.Since(askedAt) >= archiveWait
			if asked == len(validators) && (gone || len(denied) >= quorum) {
				heard = asked
			}
		}
		name := validators[asked-1].Name
		s.failed = append(slices.DeleteFunc(s.failed, func(other string) bool { return other == name }), name)
	}
	switch {
	case len(denied) >= set.Witnesses() && !s.client.now.stale(signedAt):
		return none, denied[0]
	case len(pruned) >= quorum && ctx.Err() == nil && !s.client.vigil.stoodStillSince(began):
		// A standstill may have cost it the answer of one that has kept the history.
		oldest := prunedBelow(slices.Collect(maps.Values(pruned)), quorum)
		return none, rejected(CodePruned, s.ledger, prunedError{s.keptFrom(oldest, kept)}.beside(observerFailure))
	}
	return none, trouble
}
