// Package staff changes a member's delegates on many ledgers at once, and says what each has done. The command line and the
// gateway both use it.
package staff

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/receipt"
)

// The states of a ledger after a change, besides view.Unknown, view.Refused and view.Invalid for one that lacks it.
const (
	Added   = "added"
	Revoked = "revoked"
	// Skipped is a ledger on which the member can have no delegates, or has none to renew.
	Skipped = "skipped"
)

// searchWait is how long a silent ledger holds up a key's being added to the others.
const searchWait = 5 * time.Second

// Staff is one member's delegates on some ledgers.
type Staff struct {
	Client  *client.Client
	Member  client.Signer
	Ledgers []string
}

// Change is what one ledger has done.
type Change struct {
	Ledger string `json:"ledger"`
	State  string `json:"state"`
	// Height is that of the block which has certified it.
	Height uint64 `json:"height,omitempty"`
	Reason string `json:"reason,omitempty"`

	failure *client.Error
}

func changeOf(ledger, state string, answer receipt.Statement, err error) Change {
	if err == nil {
		return Change{Ledger: ledger, State: state, Height: answer.Header().Height}
	}
	failure, ok := errors.AsType[*client.Error](err)
	if !ok {
		failure = &client.Error{Kind: client.ErrUnknown, Code: contract.Failed, Reason: err.Error()}
	}
	if errors.Is(failure.Kind, client.ErrRejected) { // That is a verdict on a call.
		failure.Kind = client.ErrInvalid
	}
	if hasNone(err) {
		return Change{Ledger: ledger, State: Skipped, Reason: failure.Reason}
	}
	return Change{Ledger: ledger, State: view.KindOf(failure), Reason: failure.Reason, failure: failure}
}

// hasNone reports whether a ledger has said that it does not know the member, or knows no delegates. It says so only in words.
func hasNone(err error) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && (failure.Code == contract.Unauthorized && strings.HasSuffix(failure.Reason, " is not a member") ||
		failure.Code == contract.Invalid && strings.Contains(failure.Reason, released.NeedsFormat))
}

func invalid(format string, args ...any) error {
	return &client.Error{Kind: client.ErrInvalid, Code: contract.Invalid, Reason: fmt.Sprintf(format, args...)}
}

// verdict is nil if some ledger has made a change, and none that could has failed to.
func verdict(changes []Change, state string) error {
	var first *client.Error
	var lacking []string
	for _, change := range changes {
		if change.failure != nil {
			first, lacking = cmp.Or(first, change.failure), append(lacking, change.Ledger)
		}
	}
	switch {
	case first != nil:
		reason := fmt.Sprintf("the key is not known to be %s on %s: %s", state, strings.Join(lacking, ", "), first.Reason)
		return &client.Error{Kind: first.Kind, Code: first.Code, Reason: reason}
	case !slices.ContainsFunc(changes, func(c Change) bool { return c.State == state }):
		return invalid("the key was %s on no ledger", state)
	}
	return nil
}

// onEach asks the ledgers side by side.
func onEach[T any](ledgers []string, ask func(n int, ledger string) T) []T {
	answers := make([]T, len(ledgers))
	var asking sync.WaitGroup
	for n, ledger := range ledgers {
		asking.Go(func() { answers[n] = ask(n, ledger) })
	}
	asking.Wait()
	return answers
}

// finding is what one ledger has under a name or a key.
type finding struct {
	found   []client.Delegate
	revoked bool
	err     error
}

func (s Staff) find(ctx context.Context, ledger, name string, key []byte) (f finding) {
	f.found, f.revoked, f.err = s.Client.FindDelegate(ctx, s.Member, ledger, name, key)
	return f
}

// checkUnrevoked keeps a key from coming back on a ledger that has missed its revocation, or has lost that in a cut.
func (s Staff) checkUnrevoked(ctx context.Context, key []byte) error {
	ctx, cancel := context.WithTimeout(ctx, searchWait)
	defer cancel()
	all := s.Client.Trust().Ledgers()
	for n, f := range onEach(all, func(_ int, ledger string) finding { return s.find(ctx, ledger, "", key) }) {
		if f.revoked {
			return invalid("%s has revoked that key on %s, so it is added nowhere: revoke it again, and make a new one",
				s.Member.Name, all[n])
		}
	}
	return nil
}

// Add adds a delegate, unless any ledger that answers has revoked its key.
func (s Staff) Add(ctx context.Context, d client.Delegate) ([]Change, error) {
	if err := s.checkUnrevoked(ctx, d.PublicKey); err != nil {
		return nil, err
	}
	changes := onEach(s.Ledgers, func(_ int, ledger string) Change { return s.add(ctx, ledger, d) })
	return changes, verdict(changes, Added)
}

func (s Staff) add(ctx context.Context, ledger string, d client.Delegate) Change {
	answer, err := s.Client.AddDelegate(ctx, s.Member, ledger, d)
	return changeOf(ledger, Added, answer, err)
}

// Renew adds a delegate again wherever it is listed, with a new expiry unless that is zero. Each ledger is given the scope that
// it has, so that none can widen another's.
func (s Staff) Renew(ctx context.Context, name string, expires time.Time) ([]Change, error) {
	changes := onEach(s.Ledgers, func(_ int, ledger string) Change {
		f := s.find(ctx, ledger, name, nil)
		if f.err == nil && len(f.found) == 0 {
			return Change{Ledger: ledger, State: Skipped, Reason: "it has no delegate of that name"}
		}
		if f.err == nil && f.found[0].Suspended {
			f.err = s.checkUnrevoked(ctx, f.found[0].PublicKey)
		}
		if f.err != nil {
			return changeOf(ledger, Added, receipt.Statement{}, f.err)
		}
		f.found[0].Expires = cmp.Or(expires, f.found[0].Expires)
		return s.add(ctx, ledger, f.found[0])
	})
	return changes, verdict(changes, Added)
}

// Revoke ends the delegate of a name, or a key, or both. No ledger that has it waits for another. One that lacks the name revokes
// the key that another has under it, since a liar may be holding back its grant.
func (s Staff) Revoke(ctx context.Context, name string, key []byte) ([]Change, error) {
	named := make(chan []byte, len(s.Ledgers))
	elsewhere := sync.OnceValue(func() (first []byte) {
		for n := 0; n < len(s.Ledgers) && first == nil; n++ {
			first = <-named
		}
		return first
	})
	changes := onEach(s.Ledgers, func(_ int, ledger string) Change {
		var own []byte
		f := s.find(ctx, ledger, name, nil)
		if len(f.found) > 0 {
			own = f.found[0].PublicKey
		}
		named <- own
		switch {
		case f.err != nil:
			return changeOf(ledger, Revoked, receipt.Statement{}, f.err)
		case own != nil || len(key) > 0:
			return s.revoke(ctx, ledger, own, key)
		}
		return s.forestall(ctx, ledger, elsewhere())
	})
	return changes, verdict(changes, Revoked)
}

// forestall revokes a key on another ledger's word, unless this one has it under another name.
func (s Staff) forestall(ctx context.Context, ledger string, key []byte) Change {
	if key == nil || len(s.find(ctx, ledger, "", key).found) > 0 {
		return Change{Ledger: ledger, State: Skipped, Reason: "it has no delegate of that name"}
	}
	return s.revoke(ctx, ledger, key)
}

func (s Staff) revoke(ctx context.Context, ledger string, keys ...[]byte) (change Change) {
	for _, key := range slices.CompactFunc(keys, bytes.Equal) {
		if len(key) > 0 && change.failure == nil {
			answer, err := s.Client.RevokeDelegate(ctx, s.Member, ledger, key)
			change = changeOf(ledger, Revoked, answer, err)
		}
	}
	return change
}
