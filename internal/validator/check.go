package validator

import (
	"bytes"
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

// CheckData refuses a data folder of another consortium or ledger, and changes nothing in it. While a validator runs
// there, the error is store.ErrInUse.
func CheckData(cfg Config) error {
	last, err := (&folder{dir: cfg.Dir}).peek()
	if err != nil || last == nil {
		return err
	}
	return cmp.Or(cfg.checkOwner(last), (&folder{dir: cfg.Dir}).checkFounding(cfg.founding()))
}

// peek returns the last checkpoint without changing the state, or nil if there is none.
func (f *folder) peek() (*nodepb.Checkpoint, error) {
	if present, err := f.hasState(); err != nil || !present {
		return nil, err
	}
	record, err := store.ReadRecord(f.path(stateDir))
	if err != nil || record == nil {
		return nil, err
	}
	last := &nodepb.Checkpoint{}
	if err := proto.Unmarshal(record, last); err != nil {
		return nil, fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return last, nil
}

func (cfg Config) checkOwner(last *nodepb.Checkpoint) error {
	if ledger := cfg.Ledger.Validators.Ledger; !bytes.Equal(last.GetConsortium(), cfg.Genesis.ID) || last.GetLedger() != ledger {
		return fmt.Errorf("%s holds ledger %s of consortium %x, not ledger %s of consortium %x",
			cfg.Dir, last.GetLedger(), last.GetConsortium(), ledger, cfg.Genesis.ID)
	}
	return nil
}
