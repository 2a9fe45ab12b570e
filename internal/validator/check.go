package validator

import (
	"bytes"
	"fmt"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

// CheckData refuses a data folder of another consortium or ledger, and changes nothing in it. While a validator runs
// there, the error is store.ErrInUse.
func CheckData(cfg Config) error {
	record, err := store.ReadRecord(filepath.Join(cfg.Dir, stateDir))
	if err != nil || record == nil {
		return err
	}
	last := &nodepb.Checkpoint{}
	if err := proto.Unmarshal(record, last); err != nil {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return cfg.checkOwner(last)
}

func (cfg Config) checkOwner(last *nodepb.Checkpoint) error {
	if ledger := cfg.Ledger.Validators.Ledger; !bytes.Equal(last.GetConsortium(), cfg.Genesis.ID) || last.GetLedger() != ledger {
		return fmt.Errorf("%s holds ledger %s of consortium %x, not ledger %s of consortium %x",
			cfg.Dir, last.GetLedger(), last.GetConsortium(), ledger, cfg.Genesis.ID)
	}
	return nil
}
