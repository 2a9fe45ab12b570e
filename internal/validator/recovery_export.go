package validator

import (
	"context"
	"errors"
	"fmt"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/store"
)

// ErrUndecidedBlock refuses an export that may lack confirmed calls. Distant validators sign a block before it is final, and only
// the logs of more of them than a quorum can avoid show whether it became so.
var ErrUndecidedBlock = errors.New("too few validators' logs are here to show whether its calls were confirmed")

func undecided(height uint64) error {
	return fmt.Errorf("a validator has signed block %d before that was final, and %w", height, ErrUndecidedBlock)
}

// export rebuilds the ledger as a cut would keep it, for a consortium that must be founded again.
func (r *recoverer) export(ctx context.Context, show func(*Findings)) error {
	_, err := r.rebuildWhatIsKept(ctx)
	show(&r.Findings)
	switch {
	case err != nil:
		return err
	case len(r.Missing) > 0 && !r.AcceptDamage:
		return errors.New("blocks are missing: add a source, or export without them with --accept-damage")
	case r.rebuilt.EndsUndecided() && !r.AcceptDamage:
		return fmt.Errorf("%w. Add the files of other operators, or export without it with --accept-damage", undecided(r.Height+1))
	}
	leftBehind, err := exportPresent(r.rebuilt.Machine, r.rebuilt.Store, r.Export)
	if r.LeftBehind != nil {
		r.LeftBehind(leftBehind)
	}
	return err
}

// exportPresent shows a function a first state for a ledger's successor, as of its last block, and says what that lacks.
func exportPresent(l *replicated, state *store.Store, yield func(key string, json []byte) bool) (leftBehind []string, err error) {
	leftBehind, err = (&replica{ledger: l, store: state}).exportEstate(yield)
	if err != nil {
		return nil, err
	}
	present := exported{snapshot: state.Present()}
	defer present.snapshot.Close()
	ledger.Export(&present, yield)
	return leftBehind, present.err
}
