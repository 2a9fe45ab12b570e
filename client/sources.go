package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

const (
	// hedgeAfter is how long one validator is waited for before another is asked as well.
	hedgeAfter = time.Second
	// archiveWait is how long the last validators are waited for once five have pruned what is wanted. Saying that is quick,
	// while the one that has kept it must read it from its disk.
	archiveWait = 10 * time.Second
)

// sources are a ledger's validators, for answers that prove themselves, so that any one of them will do.
type sources struct {
	client *Client
	signer Signer
	ledger string
	// failed has the names of those that have failed or been outrun. They are asked last.
	failed []string
	// refuted has the failures that were lies.
	refuted []error
}

func (s *sources) epoch() uint64 { return s.client.Trust().Validators(s.ledger).GetEpoch() }

// prunedError says that blocks below a height are no longer kept.
type prunedError struct{ oldest uint64 }

func (e prunedError) Error() string {
	return fmt.Sprintf("that part of the ledger is no longer kept; it now begins after height %d", e.oldest-1)
}

// prunedBelow returns the height below which five validators, of the five or more that have claimed one, keep nothing.
func prunedBelow(claims []uint64) uint64 {
	slices.Sort(claims)
	return claims[len(claims)-limits.Quorum]
}

// source asks one validator, and checks its answer.
type source[T any] func(context.Context, *Validator, *wire.SignedPermit) (T, error)

// consult returns the first good answer. It goes on through outages, for as long as a read would.
func consult[T any](ctx context.Context, s *sources, method string, ask source[T]) (_ T, err error) {
	for until := deadline(ctx); ; {
		answer, failure := consultEach(ctx, s, method, ask)
		if failure == nil || ctx.Err() == nil || err == nil { // Being stopped says less than the round before did.
			err = failure
		}
		if err == nil || errors.Is(err, ErrRejected) || time.Now().After(until) {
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
	permit, err := validators[0].permit(ctx, s.signer, method)
	if err != nil {
		return none, err
	}
	rand.Shuffle(len(validators), func(i, j int) { validators[i], validators[j] = validators[j], validators[i] })
	slices.SortStableFunc(validators, func(a, b *Validator) int {
		return slices.Index(s.failed, a.Name) - slices.Index(s.failed, b.Name)
	})

	ctx, cancel := context.WithTimeout(ctx, limits.APIWait)
	defer cancel()
	type reply struct {
		answer T
		err    error
	}
	replies, asked := make(chan reply, len(validators)), 0
	var pruned []uint64
	var denied []error
	trouble := error(refused(contract.Unavailable, s.ledger, errNoAnswer))
	askedAt := time.Now()
	for heard := 0; heard < len(validators); {
		if asked < len(validators) {
			go func(v *Validator) {
				answer, err := ask(ctx, v, permit)
				replies <- reply{answer, err}
			}(validators[asked])
			asked, askedAt = asked+1, time.Now()
		}
		select {
		case r := <-replies:
			heard++
			switch gone, isGone := errors.AsType[prunedError](r.err); {
			case r.err == nil:
				return r.answer, nil
			case isGone:
				pruned = append(pruned, gone.oldest)
			case errors.Is(r.err, ErrRejected):
				denied = append(denied, r.err)
			case errors.Is(r.err, ErrOmitted):
				lie, _ := errors.AsType[*Error](r.err)
				s.refuted, trouble = append(s.refuted, lie.cause), lie
			case !errors.Is(trouble, ErrOmitted):
				trouble = r.err
			}
		case <-time.After(hedgeAfter):
			gone := len(pruned) >= limits.Quorum && time.Since(askedAt) >= archiveWait
			if asked == len(validators) && (gone || len(denied) >= limits.Quorum) {
				heard = asked
			}
		}
		name := validators[asked-1].Name
		s.failed = append(slices.DeleteFunc(s.failed, func(other string) bool { return other == name }), name)
	}
	switch {
	case len(denied) >= witnesses:
		return none, denied[0]
	case len(pruned) >= limits.Quorum && ctx.Err() == nil:
		return none, rejected(CodePruned, s.ledger, prunedError{prunedBelow(pruned)})
	}
	return none, trouble
}
