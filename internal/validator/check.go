package validator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/migrate"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

// CheckData refuses a data folder on which the validator would not start, or whose contracts it lacks, and changes nothing in
// it. While a validator runs there, the error is store.ErrInUse.
func CheckData(cfg Config) error {
	f, err := readFolder(cfg.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		_, err := cfg.openMark(&folder{dir: cfg.Dir})
		return errors.Join(err, cfg.checkFirstContracts())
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
	if _, err := cfg.openMark(f); err != nil {
		return err
	}
	last, err := f.peek()
	if err != nil {
		return err
	}
	if last != nil {
		if err := cmp.Or(cfg.checkOwner(last), f.checkFounding(cfg.founding())); err != nil {
			return err
		}
	}
	if last.GetHeight() > 0 {
		return cfg.checkContracts(f, last)
	}
	if _, err := os.Stat(f.path(lockFile)); err == nil { // A validator may be running, and waiting for its first state.
		lock, err := vfs.Default.Lock(f.path(lockFile))
		if err != nil {
			return store.ErrInUse
		}
		return errors.Join(lock.Close(), cfg.checkFirstContracts())
	}
	return cfg.checkFirstContracts()
}

// checkFirstContracts allows a later version in place of the genesis's, since the validator then asks for a snapshot.
func (cfg Config) checkFirstContracts() error {
	for _, first := range cfg.Ledger.GetContracts() {
		if !slices.ContainsFunc(cfg.Contracts, func(d contract.Definition) bool {
			return d.Name == first.Name && d.Version >= first.Version
		}) {
			return fmt.Errorf("this program does not have version %d of contract %s", first.Version, first.Name)
		}
	}
	return nil
}

// peeked is all of a store that is needed to open a ledger.
type peeked struct {
	hold.Store
	get func(string) []byte
}

func (p peeked) Get(key string) []byte { return p.get(key) }

// Scan finds nothing, which makes no difference to a ledger that runs no block.
func (peeked) Scan(_, _ string, _ func(string, []byte) bool) {}

// checkContracts opens the ledger as a start would, and tries the versions that are scheduled too.
func (cfg Config) checkContracts(f *folder, last *nodepb.Checkpoint) error {
	return cfg.peekLedger(f, last, (*replicated).CheckScheduled)
}

// peekLedger shows a function the ledger of a folder's last checkpoint, which cannot run a block.
func (cfg Config) peekLedger(f *folder, last *nodepb.Checkpoint, look func(*replicated) error) (err error) {
	unread := store.Peek(f.path(stateDir), func(_ []byte, get func(string) []byte) {
		var l *replicated
		if l, err = migrate.Open(cfg.ledgerConfig(peeked{get: get}), last.GetSaved()); err == nil {
			err = look(l)
		}
	})
	if unread == nil && err != nil {
		return fmt.Errorf("as of block %d, %w", last.GetHeight(), err)
	}
	return unread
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
