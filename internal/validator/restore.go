package validator

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/migrate"
	"harbourline.example/calltree/internal/validator/crew"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/prefetch"
	"harbourline.example/calltree/internal/validator/store"
)

// replicated is the state machine that a replica runs.
type replicated = migrate.Ledger

// restore rebuilds the ledger from the last checkpoint.
func (r *replica) restore() (last *nodepb.Checkpoint, err error) {
	defer r.survive(&err)
	record, err := r.store.Record()
	if err != nil {
		return nil, err
	}
	last = &nodepb.Checkpoint{}
	if record == nil || proto.Unmarshal(record, last) != nil {
		return nil, fmt.Errorf("%w: it has no checkpoint", store.ErrDamaged)
	}
	if err := r.checkOwner(last); err != nil {
		return nil, err
	}
	r.ahead = prefetch.New(r.store, time.Now)
	config := r.ledgerConfig(r.store)
	r.crew = crew.New(r.Threads)
	config.Verifier, config.Sampled, config.Crew = r.verifier, r.ahead.Sampled, r.crew
	r.ledger, err = migrate.Open(config, last.GetSaved())
	return last, err
}

func (cfg Config) ledgerConfig(state hold.Store) ledger.Config {
	return ledger.Config{
		Consortium: cfg.Genesis.ID, Genesis: cfg.Genesis.Genesis, Ledger: cfg.Ledger,
		Store: state, Contracts: cfg.Contracts, Compile: cfg.Compile,
	}
}

// survive turns the store's failure into an error, whether its panic got here or a contract's guard caught it.
func (r *replica) survive(err *error) {
	if failure := r.store.Err(); failure != nil {
		_ = recover()
		*err = failure
	}
}
