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
	return exportPresent(r.rebuilt.Machine, r.rebuilt.Store, r.Export)
}

// exportPresent shows a function the used ids and the committed state of a ledger, as of its last block.
func exportPresent(l *replicated, state *store.Store, yield func(key string, json []byte) bool) error {
	if err := (&replica{ledger: l, store: state}).exportUsed(yield); err != nil {
		return err
	}
	present := exported{snapshot: state.Present()}
	defer present.snapshot.Close()
	ledger.Export(&present, yield)
	return present.err
}
