package validator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/firststate"
	"harbourline.example/calltree/internal/validator/driver"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/internal/validator/store"
)

// quickImportBytes is a first state that takes about as long to import as it takes to learn that there is no snapshot.
const quickImportBytes = 128 << 20

// fruitlessTries is how many searches in a row may find no snapshot before none is expected. Each takes 3 s, so a busy ledger
// makes two checkpoints meanwhile.
const fruitlessTries = 10

// replicate keeps a replica running, and finds it a new state whenever the one on disk will not do.
func (n *node) replicate(ctx context.Context) error {
	var missing ledger.MissingContract
	var fetched uint64
	var fruitless int
	tries := map[ledger.MissingContract]int{}
	for ctx.Err() == nil {
		height, err := n.advance(ctx)
		// The first snapshots may have been made before the version was replaced, but a later one is made after they were fetched.
		// A version that it still needs is in use, and its lack is fatal. Its number cannot tell, since a ledger may go back to a
		// lower one, or on to one that is deployed as source.
		if errors.As(err, &missing) && tries[missing] < 2+driver.UnwrittenCheckpoints && fruitless < fruitlessTries {
			n.Log.Warn("this binary lacks a version of a contract, so it looks for a snapshot that does not need it",
				"height", height, "reason", err)
			err = n.install(func(state *store.Store) (*nodepb.Checkpoint, error) {
				checkpoint, err := n.fetcher.Fetch(ctx, max(height, fetched)+1, state)
				// Once the others have answered that they have none, their silence may mean that they have stopped for the same lack.
				if err == nil {
					fetched, fruitless = checkpoint.GetHeight(), 0
				} else if fruitless > 0 || errors.Is(err, snapshot.ErrNoneMade) {
					fruitless++
				}
				if err == nil || !n.hasLater(missing) {
					tries[missing]++
				}
				return checkpoint, err
			})
		}
		if err != nil && !errors.Is(err, snapshot.ErrUnavailable) {
			return err
		}
	}
	return nil
}

// hasLater reports whether a snapshot is worth waiting for. Without a later version, the binary may never have been given the
// missing one.
func (n *node) hasLater(missing ledger.MissingContract) bool {
	return slices.ContainsFunc(n.Contracts, func(d contract.Definition) bool {
		return d.Name == missing.Name && d.Version > missing.Version
	})
}

// advance runs a replica until it needs a new state, and tries once to get that. It returns the last height executed.
func (n *node) advance(ctx context.Context) (uint64, error) {
	present, err := n.folder.hasState()
	if err != nil {
		return 0, err
	}
	noted, err := n.notedEpoch()
	n.forgottenEpoch.Store(noted)
	if err != nil && !present {
		return 0, err
	}
	if !present {
		return 0, n.begin(ctx)
	}
	height, err := n.runReplica(ctx)
	switch {
	case errors.Is(err, errLacksCut):
		err = n.leaveEpoch()
	case errors.Is(err, store.ErrDamaged):
		n.Log.Error("discarding the state, to rebuild it", "error", err)
		err = n.folder.void(stateDir)
	case errors.Is(err, driver.ErrAbandoned):
		n.Log.Warn("going back to the last checkpoint", "height", height, "reason", err)
		n.cautiousUntil, err = time.Now().Add(driver.CautiousFor), nil
	case errors.Is(err, errMarkedAnew):
		n.Log.Warn("it will catch up before it votes", "reason", err)
		err = nil
	case errors.Is(err, errOutpaced):
		n.Log.Info("leaping over the blocks that it has missed", "height", height, "reason", err)
		err = n.leap(ctx, height)
	case driver.Behind(err):
		n.Log.Info("too far behind to replay blocks", "height", height, "reason", err)
		if err = n.leap(ctx, height); err != nil {
			err = n.fetch(ctx, height)
		}
	}
	return height, err
}

// begin gets a first state. A founder can import the genesis and replay from there, but asks for a snapshot first if the
// file is large or gone.
func (n *node) begin(ctx context.Context) error {
	if n.awaitsCut() {
		n.Log.Info("waiting for a snapshot from after the ledger's cut")
		return n.fetch(ctx, n.cuts.latest().GetHeight())
	}
	if !n.mayStartOver() {
		n.Log.Info("waiting to hear from the validators of an epoch that it has been in", "epoch", n.forgottenEpoch.Load(),
			"noted_in", n.EpochFile)
		return n.fetch(ctx, 0)
	}
	needsFile := len(n.Ledger.GetStateHash()) > 0
	if founder := n.Ledger.GetValidators().Seat(n.self[:]) >= 0; !founder || needsFile && n.StateFile == "" {
		n.Log.Info("waiting for a snapshot from the ledger's validators", "founder", founder, "state_file", n.StateFile)
		return n.fetch(ctx, 0)
	}
	if file, err := os.Stat(n.StateFile); needsFile && (err != nil || file.Size() > quickImportBytes) {
		if err := n.fetch(ctx, 0); !errors.Is(err, snapshot.ErrUnavailable) {
			return err
		}
	}
	return n.install(func(state *store.Store) (*nodepb.Checkpoint, error) {
		return &nodepb.Checkpoint{Consortium: n.consortium, Ledger: n.ledgerName}, n.importState(ctx, state)
	})
}

func (n *node) fetch(ctx context.Context, atLeast uint64) error {
	return n.install(func(state *store.Store) (*nodepb.Checkpoint, error) { return n.fetcher.Fetch(ctx, atLeast, state) })
}

// install fills a new store beside the old one, and swaps them once it is whole.
func (n *node) install(fill func(*store.Store) (*nodepb.Checkpoint, error)) error {
	return n.replaceState(func(dir string) (*nodepb.Checkpoint, error) {
		state, err := store.Open(n.storeOptions(dir, n.stop))
		if err != nil {
			return nil, err
		}
		checkpoint, err := fill(state)
		if err == nil {
			err = commit(state, state.Freeze(), checkpoint)
		}
		return checkpoint, errors.Join(err, state.Close())
	})
}

func (n *node) replaceState(fill func(dir string) (*nodepb.Checkpoint, error)) error {
	dir, err := n.folder.stage(stateDir)
	if err != nil {
		return err
	}
	checkpoint, err := fill(dir)
	if err != nil {
		return err
	}
	if err := n.setAsideLost(asideName()); err != nil {
		return err
	}
	n.metrics.installs.Inc()
	n.Log.Info("installed a state", "height", checkpoint.GetHeight())
	return n.folder.adopt(stateDir)
}

func (n *node) storeOptions(dir string, failed func(error)) store.Options {
	return store.Options{Dir: dir, CacheBytes: n.CacheBytes, MemoryBytes: n.MemoryBytes, Log: n.Log, Failed: failed}
}

func commit(state *store.Store, writes *store.Frozen, checkpoint *nodepb.Checkpoint) error {
	return withRecord(checkpoint, func(record ...[]byte) error { return state.Commit(writes, record...) })
}

// withRecord encodes a checkpoint without copying what the ledger had in flight, which may be hundreds of megabytes.
func withRecord(checkpoint *nodepb.Checkpoint, use func(record ...[]byte) error) error {
	saved := checkpoint.GetSaved()
	checkpoint.Saved = nil
	defer func() { checkpoint.Saved = saved }()
	return withParts(checkpoint, [][]byte{saved}, use)
}

// withParts is withRecord for a checkpoint that lacks what was in flight, and the parts of that.
func withParts(checkpoint *nodepb.Checkpoint, saved [][]byte, use func(record ...[]byte) error) error {
	head, err := proto.Marshal(checkpoint)
	if err != nil {
		return err
	}
	if size := store.SizeOf(saved); size > 0 {
		field := checkpoint.ProtoReflect().Descriptor().Fields().ByName("saved").Number()
		head = protowire.AppendVarint(protowire.AppendTag(head, field, protowire.BytesType), uint64(size))
	}
	return use(append([][]byte{head}, saved...)...)
}

func (n *node) importState(ctx context.Context, state *store.Store) error {
	if len(n.Ledger.GetStateHash()) == 0 {
		if n.StateFile != "" {
			return fmt.Errorf("the genesis gives ledger %s no first state, so %s cannot be used", n.ledgerName, n.StateFile)
		}
		return nil
	}
	hash, err := firststate.Import(ctx, n.StateFile, n.ledgerName, state)
	if err != nil {
		return err
	}
	if !bytes.Equal(hash, n.Ledger.GetStateHash()) {
		return fmt.Errorf("%s is not the first state of ledger %s: its SHA-256 is %x, and the genesis names %x",
			n.StateFile, n.ledgerName, hash, n.Ledger.GetStateHash())
	}
	return state.Settle(ctx)
}
