package govern

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/wire"
)

var (
	// ErrNotInDoubt means that there is nothing to settle.
	ErrNotInDoubt = errors.New("no such tree is in doubt")
	// ErrUnrecorded means that only the other ledgers' own books can tell whether they have applied a tree.
	ErrUnrecorded = errors.New("a ledger may have applied the tree and kept no record")
)

// Findings are what the ledgers know of a tree that is in doubt on one of them.
type Findings struct {
	// Here is the word of the ledger on which it is in doubt.
	Here *wire.FateResponse
	// The other ledgers, by what became of the tree there. Those that this one has expelled are not asked.
	Committed, Aborted, InDoubt []string
	// Unsure have no record of it, but kept none at the time: it is from before format 3, or they had no room.
	Unsure []string
	// Silence has why each of the rest gave no answer that can be trusted.
	Silence []error
	// RootCommitted is set if the root says that it has committed the tree, or a receipt does.
	RootCommitted bool
}

// Investigate asks a ledger, its peers and the root about a tree.
func Investigate(ctx context.Context, c *client.Client, ledger string, tree watch.Tree) (*Findings, error) {
	here, err := watch.Fate(ctx, c, ledger, tree)
	if err != nil {
		return nil, err
	}
	if here.Fate != wire.Fate_FATE_IN_DOUBT || here.StartedMs == 0 {
		return nil, ErrNotInDoubt
	}
	others := append(slices.Clone(here.Peers), tree.Root)
	fates, errs := make([]*wire.FateResponse, len(others)), make([]error, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() { fates[i], errs[i] = watch.Fate(ctx, c, other, tree) })
	}
	asking.Wait()
	f := &Findings{Here: here}
	for i, other := range others {
		switch fate := fates[i].GetFate(); {
		case other == tree.Root:
			f.RootCommitted = fate == wire.Fate_FATE_COMMITTED
		case errs[i] != nil:
			f.Silence = append(f.Silence, errs[i])
		case fate == wire.Fate_FATE_COMMITTED:
			f.Committed = append(f.Committed, other)
		case fate == wire.Fate_FATE_ABORTED:
			f.Aborted = append(f.Aborted, other)
		case fate == wire.Fate_FATE_IN_DOUBT:
			f.InDoubt = append(f.InDoubt, other)
		case here.Unrecorded || here.StartedMs <= fates[i].ForgotMs:
			f.Unsure = append(f.Unsure, other)
		}
	}
	return f, nil
}

// Check refuses a decision that could differ from another ledger's. What healthy ledgers have done counts for more than
// the word of the root, which has been expelled.
func (f *Findings) Check(commit bool) error {
	only := func(right bool, reason string) error {
		switch {
		case commit == right:
			return nil
		case right:
			return fmt.Errorf("%s, so the tree can only be committed", reason)
		}
		return fmt.Errorf("%s, so the tree can only be aborted", reason)
	}
	switch {
	case !f.Here.Voted:
		return only(false, "it never finished on this ledger")
	case len(f.Committed) > 0 && len(f.Aborted) > 0:
		return nil // It is split already, and its holds must still end.
	case len(f.Committed) > 0:
		return only(true, "it has been applied on "+strings.Join(f.Committed, ", "))
	case len(f.Aborted) > 0:
		return only(false, "it has been settled as an abort on "+strings.Join(f.Aborted, ", "))
	case len(f.Silence) > 0:
		return fmt.Errorf("a ledger that may have ended the tree does not answer, so wait for it or expel it too: %w",
			errors.Join(f.Silence...))
	case f.RootCommitted:
		return only(true, "its root has committed it")
	case len(f.Unsure) > 0:
		return fmt.Errorf("%w (%s)", ErrUnrecorded, strings.Join(f.Unsure, ", "))
	}
	return only(false, "no ledger has applied it, and there is no receipt of a commit")
}

// recheckSettlement asks again just before a settlement is enacted, since the root's decision may have reached another ledger
// while approvals were gathered. Whatever evidence is not on a ledger was for the proposer and the approvers to judge.
func (m *Motion) recheckSettlement(ctx context.Context, c *client.Client) error {
	settlement := m.GetSettlement()
	if settlement == nil {
		return nil
	}
	c.Refresh(ctx)
	f, err := Investigate(ctx, c, m.Ledger, watch.Tree{Root: settlement.Root, Serial: settlement.Serial})
	if errors.Is(err, ErrNotInDoubt) {
		return nil // The ledger gives its own answer, which is the first one again if it has enacted this already.
	}
	if err != nil {
		return err
	}
	f.RootCommitted, f.Unsure = f.RootCommitted || settlement.Commit, nil
	return f.Check(settlement.Commit)
}
