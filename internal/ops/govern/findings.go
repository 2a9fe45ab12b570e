package govern

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// ErrNotInDoubt means that there is nothing to settle.
var ErrNotInDoubt = errors.New("no such tree is in doubt")

// Inquiry is a question about a tree that is in doubt on one ledger.
type Inquiry struct {
	watch.Tree
	Ledger string
	// Known are the ledgers to ask in any case. Without are not asked, though a ledger in the tree names them.
	Known, Without []string
	// Ask returns what a ledger, as a whole, says of the tree.
	Ask func(ledger string, question *wire.FateRequest) (*wire.FateResponse, error)
}

// witnessTime is how long an inquiry waits for a step that has only just been enacted to be acknowledged.
const witnessTime = 5 * time.Second

// NewInquiry asks over the network, and asks every ledger that the client knows.
func NewInquiry(ctx context.Context, c *client.Client, ledger string, tree watch.Tree) Inquiry {
	c.Refresh(ctx)
	ask := func(asked string, question *wire.FateRequest) (*wire.FateResponse, error) {
		if c.Trust().Validators(asked) == nil {
			return nil, fmt.Errorf("this folder does not know the ledger %.80q: put its genesis in %s/", asked, config.LedgersFolder)
		}
		for until := time.Now().Add(witnessTime); ; time.Sleep(witnessTime / 25) {
			fate, err := watch.Fate(ctx, c, asked, question, tree.Serial)
			awaited := slices.Contains(fate.GetAwaited(), ledger) || len(fate.GetWitnesses()) == 0 && len(fate.GetAwaited()) > 0
			if !awaited || asked == ledger || time.Now().After(until) {
				return fate, err
			}
		}
	}
	return Inquiry{Tree: tree, Ledger: ledger, Known: c.Trust().Ledgers(), Ask: ask}
}

// Findings are what the ledgers know of the tree.
type Findings struct {
	Inquiry
	// Here is the word of the ledger on which it is in doubt.
	Here *wire.FateResponse
	// Others has the word of each other ledger that may have taken part, but for those that this one has expelled.
	Others map[string]*wire.FateResponse
	// Silence has why each of the rest gave no answer that can be trusted.
	Silence []error
	// Proof is the root's proof of a commit, if this ledger has found that it counts one of its votes.
	Proof []byte
	// Certificate is the encoded one of a receipt of the commit, if one was given.
	Certificate []byte
	// RootCommitted is set if the root says that it has committed the tree, or a receipt does, or a ledger that holds up the commit.
	RootCommitted bool
}

// Investigate asks the ledger, the root, and every ledger that either the inquiry or a ledger in the tree names.
func (q Inquiry) Investigate() (*Findings, error) {
	here, err := q.Ask(q.Ledger, &wire.FateRequest{Root: q.Root})
	if err != nil {
		return nil, err
	}
	if here.Fate != wire.Fate_FATE_IN_DOUBT || here.StartedMs == 0 {
		return nil, ErrNotInDoubt
	}
	if i := slices.IndexFunc(q.Without, func(ledger string) bool { return slices.Contains(here.Peers, ledger) }); i >= 0 {
		return nil, fmt.Errorf("%s has registered %s, and must expel it to go on without it", q.Ledger, q.Without[i])
	}
	f := &Findings{Inquiry: q, Here: here, Others: map[string]*wire.FateResponse{}}
	passed := slices.Concat(here.Expelled, q.Without, []string{q.Ledger})
	isPassed := func(ledger string) bool { return slices.Contains(passed, ledger) }
	next := append(slices.DeleteFunc(slices.Concat(q.Known, here.Peers, here.Latecomers), isPassed), q.Root)
	for len(next) > 0 {
		next = slices.Compact(slices.Sorted(slices.Values(next)))
		passed = append(passed, next...)
		next = slices.DeleteFunc(f.askAll(next), isPassed)
	}
	words := []*wire.FateResponse{here}
	for _, other := range slices.Sorted(maps.Keys(f.Others)) {
		words = append(words, f.Others[other])
	}
	f.RootCommitted = f.Others[q.Root].GetFate() == wire.Fate_FATE_COMMITTED
	for _, word := range words {
		if err := f.Consider(word.CommitProof); err != nil {
			return nil, err
		}
		f.RootCommitted = f.RootCommitted || word.CommitHeld
	}
	delete(f.Others, q.Root)
	return f, nil
}

// askAll returns the ledgers that the answers name.
func (f *Findings) askAll(ledgers []string) (named []string) {
	fates, errs := make([]*wire.FateResponse, len(ledgers)), make([]error, len(ledgers))
	var asking sync.WaitGroup
	for i, ledger := range ledgers {
		asking.Go(func() { fates[i], errs[i] = f.Ask(ledger, &wire.FateRequest{Root: f.Root, LeaseEnd: f.Here.LeaseEnd}) })
	}
	asking.Wait()
	for i, ledger := range ledgers {
		switch {
		case errs[i] == nil:
			f.Others[ledger] = fates[i]
			if ledger != f.Root && fates[i].Fate != wire.Fate_FATE_UNSPECIFIED {
				named = slices.Concat(named, fates[i].Peers, fates[i].Latecomers)
			}
		case ledger != f.Root:
			f.Silence = append(f.Silence, errs[i])
		}
	}
	return named
}

// Consider has the ledger judge what may be the root's proof of a commit.
func (f *Findings) Consider(proof []byte) error {
	if f.Proof != nil || !slices.Contains(request.LedgersOfProof(proof), f.Ledger) {
		return nil
	}
	judged, err := f.Ask(f.Ledger, &wire.FateRequest{Root: f.Root, CommitProof: proof})
	if judged.GetProved() {
		f.Proof = proof
	}
	return err
}

// With returns the other ledgers on which the tree has a fate, in order.
func (f *Findings) With(fate wire.Fate) []string {
	return f.where(func(_ string, other *wire.FateResponse) bool { return other.Fate == fate })
}

func (f *Findings) where(chosen func(ledger string, other *wire.FateResponse) bool) []string {
	ledgers := slices.Sorted(maps.Keys(f.Others))
	return slices.DeleteFunc(ledgers, func(ledger string) bool { return !chosen(ledger, f.Others[ledger]) })
}
