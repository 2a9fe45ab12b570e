package validator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

// CheckData refuses a data folder on which the validator would not start, and changes nothing in it. While a validator runs
// there, the error is store.ErrInUse.
func CheckData(cfg Config) error {
	f, err := readFolder(cfg.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if Retired(cfg.Dir) {
		_, err := cfg.readRetirement()
		return err
	}
	if err := f.refuseRollback(); err != nil {
		return err
	}
	last, err := f.peek()
	if err != nil {
		return err
	}
	if last != nil {
		return cmp.Or(cfg.checkOwner(last), f.checkFounding(cfg.founding()))
	}
	if _, err := os.Stat(f.path(lockFile)); err == nil { // A validator may be running, and waiting for its first state.
		lock, err := vfs.Default.Lock(f.path(lockFile))
		if err != nil {
			return store.ErrInUse
		}
		return lock.Close()
	}
	return nil
}

// CheckListeners fails if the validator could not listen at one of its addresses.
func CheckListeners(ctx context.Context, cfg Config) (err error) {
	for _, l := range []struct{ whom, address string }{
		{"other validators", cfg.PeerListen}, {"clients", cfg.APIListen}, {"health and metrics", cfg.AdminListen},
	} {
		if l.address == "" {
			continue
		}
		listener, failure := listen(ctx, l.whom, l.address)
		if failure == nil {
			failure = listener.Close()
		}
		err = errors.Join(err, failure)
	}
	return err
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
