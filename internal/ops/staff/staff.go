// Package staff changes a member's delegates on many ledgers at once, and says what each has done. The command line and the
// gateway both use it.
package staff

import (
	"bytes"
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
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/receipt"
)

// The states of a ledger after a change, besides view.Unknown, view.Refused and view.Invalid for one that lacks it.
const (
	Added   = "added"
	Revoked = "revoked"
	// Skipped is a ledger on which the member can have no delegates or has none to renew, or one that is expelled or passed over.
	Skipped = "skipped"
)

// Staff is one member's delegates.
type Staff struct {
	Client *client.Client
	Member client.Signer
	// Ledgers are those to act on. If there are none, it is every ledger.
	Ledgers []string
	// Without are passed over: they are neither asked nor changed.
	Without []string
	// KeyIsGuessed says that the key given to Revoke is not the member's choice, but only one that the name has had.
	KeyIsGuessed bool
}

func (s Staff) ledgers() []string {
	if len(s.Ledgers) > 0 {
		return s.Ledgers
	}
	return s.Client.Trust().Ledgers()
}

// leftOut is the row of a ledger that has not had to answer. That is a failure only if the member has named it as one to act on.
func (s Staff) leftOut(ledger string) Change {
	change := Change{Ledger: ledger, State: Skipped, Reason: "the other ledgers have expelled it, and it does not answer"}
	if slices.Contains(s.Without, ledger) {
		change.Reason = "it has been passed over"
	}
	if len(s.Ledgers) > 0 {
		return changeOf(ledger, "", receipt.Statement{}, invalid("%s", change.Reason))
	}
	return change
}

// Change is what one ledger has done.
type Change struct {
	Ledger string `json:"ledger"`
	State  string `json:"state"`
	// Height is that of the block which has certified it.
	Height uint64 `json:"height,omitempty"`
	Reason string `json:"reason,omitempty"`

	// cause is any error, and failure one that counts against the change.
	cause   error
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
	if client.KeepsNoDelegates(err) {
		return Change{Ledger: ledger, State: Skipped, Reason: failure.Reason, cause: err}
	}
	return Change{Ledger: ledger, State: view.KindOf(failure), Reason: failure.Reason, cause: err, failure: failure}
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
	found []client.Delegate
	err   error
}

func (s Staff) find(ctx context.Context, ledger, name string, key []byte) (f finding) {
	f.found, _, f.err = s.Client.FindDelegate(ctx, s.Member, ledger, name, key)
	return f
}

// Add adds a delegate, once every ledger has said that it has not revoked its key.
func (s Staff) Add(ctx context.Context, d client.Delegate) ([]Change, error) {
	cleared, err := s.Client.ClearKey(ctx, s.Member, d.PublicKey, s.Without...)
	if err != nil {
		return nil, err
	}
	changes := onEach(s.ledgers(), func(_ int, ledger string) Change { return s.add(ctx, cleared, ledger, d) })
	return changes, verdict(changes, Added)
}

func (s Staff) add(ctx context.Context, cleared *client.ClearedKey, ledger string, d client.Delegate) Change {
	if !cleared.Heard(ledger) && slices.Contains(s.Client.Trust().Ledgers(), ledger) {
		return s.leftOut(ledger)
	}
	answer, err := cleared.Add(ctx, ledger, d)
	return changeOf(ledger, Added, answer, err)
}

// Renew adds a delegate again wherever it is listed, with a new expiry unless that is zero. Each ledger is given the scope that
// it has, so that none can widen another's. The name may have another key on each, and each key is cleared as it is for Add.
func (s Staff) Renew(ctx context.Context, name string, expires time.Time) ([]Change, error) {
	var findings, clearings sync.Map
	roll := s.Client.AskEveryLedger(ctx, s.Member, s.Without, func(ctx context.Context, ledger string) (uint64, error) {
		f := s.find(ctx, ledger, name, nil)
		findings.Store(ledger, f)
		return 0, f.err
	})
	if err := roll.Err("the key is renewed nowhere, since it may have been revoked on"); err != nil {
		return nil, err
	}
	changes := onEach(s.ledgers(), func(_ int, ledger string) Change {
		if !slices.Contains(roll.Answered, ledger) {
			return s.leftOut(ledger)
		}
		stored, _ := findings.Load(ledger)
		f := stored.(finding)
		if f.err != nil {
			return changeOf(ledger, Added, receipt.Statement{}, f.err)
		}
		if len(f.found) == 0 {
			return Change{Ledger: ledger, State: Skipped, Reason: "it has no delegate of that name"}
		}
		d := f.found[0]
		d.Expires = cmp.Or(expires, d.Expires)
		clearing, _ := clearings.LoadOrStore(string(d.PublicKey), sync.OnceValues(func() (*client.ClearedKey, error) {
			return s.Client.ClearKey(ctx, s.Member, d.PublicKey, s.Without...)
		}))
		cleared, err := clearing.(func() (*client.ClearedKey, error))()
		if err != nil {
			return changeOf(ledger, Added, receipt.Statement{}, err)
		}
		return s.add(ctx, cleared, ledger, d)
	})
	return changes, verdict(changes, Added)
}

// Revoke ends the delegate of a name, or a key, or both, wherever it can. Unless the ledgers have been named, it then fails if
// it has missed any that had to answer, even one that the client does not know. A ledger forgets the name of a key that it has
// revoked, so a name that none has may as well be misspelt. That is a failure, and any other says which key to repeat it with.
func (s Staff) Revoke(ctx context.Context, name string, key []byte) (changes []Change, _ error) {
	asked := slices.DeleteFunc(slices.Clone(s.ledgers()), func(ledger string) bool { return slices.Contains(s.Without, ledger) })
	r := s.revocation(name, key, len(asked))
	if len(s.Ledgers) > 0 {
		onEach(asked, func(_ int, ledger string) Change { return r.begin(ctx, ctx, ledger) })
		for _, ledger := range s.Ledgers {
			change := r.await(ledger)
			if !slices.Contains(asked, ledger) {
				change = s.leftOut(ledger)
			}
			changes = append(changes, change)
		}
		return changes, r.verdict(changes)
	}
	roll := s.Client.AskEveryLedger(ctx, s.Member, s.Without, func(asking context.Context, ledger string) (uint64, error) {
		change := r.begin(ctx, asking, ledger)
		return change.Height, change.cause
	})
	all := slices.AppendSeq(s.ledgers(), maps.Keys(roll.Missing))
	for _, ledger := range slices.Compact(slices.Sorted(slices.Values(all))) {
		change := r.await(ledger)
		switch missing := roll.Missing[ledger]; {
		case missing != nil && change.failure == nil:
			change = changeOf(ledger, Revoked, receipt.Statement{}, missing)
		case missing == nil && change.State != Revoked && !slices.Contains(roll.Answered, ledger):
			change = s.leftOut(ledger)
		}
		changes = append(changes, change)
	}
	return changes, r.verdict(changes)
}

// revocation is one call of Revoke. No ledger that has the delegate waits for another. One that lacks the name revokes the key
// that another has under it, since a liar may be holding back its grant.
type revocation struct {
	Staff
	name string
	key  []byte
	// named is sent what each ledger has under the name, and found waits for the first key among those.
	named chan []byte
	found func() []byte
	done  sync.Map
	later sync.WaitGroup
}

func (s Staff) revocation(name string, key []byte, ledgers int) *revocation {
	r := &revocation{Staff: s, name: name, key: key, named: make(chan []byte, ledgers)}
	r.found = sync.OnceValue(func() (first []byte) {
		for n := 0; n < ledgers && first == nil; n++ {
			first = <-r.named
		}
		return first
	})
	return r
}

// begin must be called once for each ledger. It returns nothing for one that lacks the name, whose wait for the others goes on
// in the background: only its word on who is expelled may end the asking, and with it that wait.
func (r *revocation) begin(ctx, asking context.Context, ledger string) (change Change) {
	var own []byte
	f := r.find(asking, ledger, r.name, nil)
	if len(f.found) > 0 {
		own = f.found[0].PublicKey
	}
	r.named <- own
	switch {
	case f.err != nil:
		change = changeOf(ledger, Revoked, receipt.Statement{}, f.err)
	case r.isSuccessor(asking, ledger, own):
		change = r.revoke(asking, ledger, r.key)
		change.Reason = cmp.Or(change.Reason, "that key was revoked before, and the name's present one has been left alone")
	case own != nil || len(r.key) > 0:
		change = r.revoke(asking, ledger, own, r.key)
	default:
		r.later.Go(func() { r.done.Store(ledger, r.forestall(ctx, ledger, r.found())) })
		return change
	}
	r.done.Store(ledger, change)
	return change
}

// isSuccessor reports whether a ledger has another key under the name, and has revoked the chosen one already. The request is
// then a repeat, and is not about the key that has taken the name since.
func (r *revocation) isSuccessor(ctx context.Context, ledger string, own []byte) bool {
	if own == nil || len(r.key) == 0 || r.KeyIsGuessed || bytes.Equal(own, r.key) {
		return false
	}
	_, revoked, err := r.Client.FindDelegate(ctx, r.Member, ledger, "", r.key)
	return err == nil && revoked
}

// await returns what a ledger has done, once begin has returned for all of them.
func (r *revocation) await(ledger string) Change {
	r.later.Wait()
	stored, _ := r.done.Load(ledger)
	change, _ := stored.(Change)
	return change
}

func (r *revocation) verdict(changes []Change) error {
	err := verdict(changes, Revoked)
	failure, failed := errors.AsType[*client.Error](err)
	switch {
	case !failed || len(r.key) > 0:
	case r.found() != nil:
		failure.Reason += fmt.Sprintf(". A revoked key loses its name, so repeat this with the public key %x", r.found())
	case !slices.ContainsFunc(changes, func(c Change) bool { return c.failure != nil }):
		return invalid("no ledger that answered has a delegate named %s. To confirm a revocation, give the public key", r.name)
	}
	return err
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
