package validator

import (
	"context"
	"errors"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/store"
)

// export rebuilds the ledger as a cut would keep it, for a consortium that must be founded again.
func (r *recoverer) export(ctx context.Context, show func(*Findings)) error {
	r.config.Uncertified = true
	err := r.rebuildToTheEnd(ctx)
	show(&r.Findings)
	switch {
	case err != nil:
		return err
	case len(r.Missing) > 0 && !r.AcceptDamage:
		return errors.New("blocks are missing: add a source, or export without them with --accept-damage")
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
