package validator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// Verified is what a backup was found to hold.
type Verified struct {
	Source string
	// Height is that of its checkpoint, and Keys counts what is stored there.
	Height, Keys uint64
	// Last is the last of the final blocks that follow the checkpoint, or Height if there is none.
	Last uint64
	// Its history is whole from HistoryFrom up to the checkpoint at least.
	HistoryFrom uint64
	// LeftBehind says what an export lacks, and what to do about that.
	LeftBehind []string
}

// Trial says what is wanted of Verify.
type Trial struct {
	// Scratch is an empty folder.
	Scratch string
	// HistoryFrom is a height below which the operator accepts that history is missing.
	HistoryFrom uint64
	// Export, if it is set, is shown a first state for the successor of a sound backup, as of its last block.
	Export func(key string, json []byte) bool
}

// Verify does with a backup what restored validators do. It unpacks it, opens its checkpoint with this binary's contracts,
// and executes the blocks after that. It also reads every key and every archived block against its checksum.
func Verify(config Config, in io.Reader, trial Trial) (found Verified, err error) {
	config.Dir = trial.Scratch
	about, err := unpackBackup(config, in)
	if err != nil {
		return found, err
	}
	found.Source = about.source
	f := &folder{dir: trial.Scratch}
	err = replayFolder(config, f.path(stateDir), func(r *replica) error {
		found.Height = r.ledger.View().Height
		state := r.store.Snapshot()
		defer state.Close()
		if err := state.Walk(nil, func(_, _ []byte) bool { found.Keys++; return true }); err != nil {
			return err
		}
		// An earlier release's backup claims what its archive does, and opening that would turn damage into a gap.
		listed, err := archive.Survey(f.path(archiveDir), 0)
		if err != nil {
			return err
		}
		past, err := archive.Open(f.path(archiveDir), found.Height, 0)
		if err != nil {
			return err
		}
		defer past.Close()
		if found.HistoryFrom, err = readHistory(past); err != nil {
			return err
		}
		signedMore, err := r.replayAgainst(f.path(orderDir), past)
		if claim := max(cmp.Or(about.historyFrom, listed.From), trial.HistoryFrom); claim != 0 && found.HistoryFrom > claim {
			return lacksHistory(claim, found.HistoryFrom, r.ledger.View().Height, err)
		}
		if err != nil {
			return err
		}
		found.Last = r.ledger.View().Height
		if trial.Export == nil {
			return nil
		}
		if signedMore {
			return fmt.Errorf("%w. The backup is sound: export it together with the other operators' files, with "+
				"`calltree recover --export` and a --from for each", undecided(found.Last+1))
		}
		found.LeftBehind, err = exportPresent(r.ledger, r.store, trial.Export)
		return err
	})
	return found, err
}

func (r *replica) exportEstate(yield func(key string, json []byte) bool) (leftBehind []string, err error) {
	defer r.survive(&err)
	estate := r.ledger.Estate()
	estate.Export(yield)
	return estate.LeftBehind(), nil
}

// readHistory reads an archive through, and returns the height from which it is whole.
func readHistory(past *archive.Archive) (from uint64, err error) {
	for {
		from = past.OnDisk().From
		err := past.Read(from, func(*nodepb.Archived) bool { return true })
		if err == nil {
			return from, nil
		}
		if past.OnDisk().From == from { // It has not found a damaged segment, above which there could be more.
			return 0, err
		}
	}
}

// lacksHistory says how far a backup reaches if history is all that it lacks, since it may be the only one with the last blocks.
func lacksHistory(claim, from, last uint64, replay error) error {
	lack := fmt.Errorf("its history should be whole from block %d, but is damaged or missing below block %d: "+
		"use another backup, or accept that with --history-from %[2]d", claim, from)
	if replay != nil {
		return fmt.Errorf("%w. Besides, %w", lack, replay)
	}
	return fmt.Errorf("%w. It is otherwise sound, and its last block is %d: restore no backup that ends before that", lack, last)
}

// replayFolder gives a function a replica that has only its state.
func replayFolder(config Config, dir string, use func(*replica) error) (err error) {
	if config.Keys.Node == nil { // A leaver has erased its own, and a replay signs nothing.
		config.Keys.Node = identity.GenerateKey()
	}
	n, err := newNode(config)
	if err != nil {
		return err
	}
	r := &replica{node: n}
	if r.store, err = store.OpenQuietly(dir, quietCacheBytes); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.store.Close()) }()
	if _, err := r.restore(); err != nil {
		return err
	}
	return use(r)
}

// replayAgainst executes the blocks of a log, which must have all that an archive has after the checkpoint, with the
// same headers. It reports whether the validator has signed a further block, which it did not know to be final.
func (r *replica) replayAgainst(dir string, past *archive.Archive) (signedMore bool, _ error) {
	_, next := past.Span()
	kept, err := r.replayLog(dir, func() { signedMore = true }, func(result *ledger.Result) error {
		if result.View.Height >= next {
			return nil
		}
		header, err := past.Header(result.View.Height)
		if err == nil && !bytes.Equal(header, result.HeaderBytes) {
			err = fmt.Errorf("this binary gives block %d another header than the ledger certified", result.View.Height)
		}
		return err
	})
	if certified := past.Highest(); err == nil && kept < certified {
		err = fmt.Errorf("%w: it ends at block %d, and block %d was certified", order.ErrUnsound, kept, certified)
	}
	if errors.Is(err, order.ErrUnsound) {
		err = fmt.Errorf("%w. A recovery could use it only up to there", err)
	}
	return signedMore, err
}

// replayLog is order.Replayer's Replay, and shows each result to a function. It only tells of a block that was signed before
// it was final, and commits nothing to the store.
func (r *replica) replayLog(dir string, anticipated func(), check func(*ledger.Result) error) (kept uint64, err error) {
	view := r.ledger.View()
	engine, err := r.newEngine(order.Config{
		Dir: dir, Consortium: r.consortium, Cut: view.SignedCut, Height: view.Height, Validators: view.Validators,
		Key: r.Keys.Node, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return 0, err
	}
	replayer, able := engine.(order.Replayer)
	if !able {
		return 0, fmt.Errorf("the %s engine cannot check its log", r.Ledger.GetEngine())
	}
	return replayer.Replay(func(block order.Block) (_ *wire.ValidatorSet, err error) {
		if block.Anticipated { // It may never have become final.
			anticipated()
			return nil, nil //nolint:nilnil // The epoch goes on.
		}
		defer r.survive(&err)
		result, err := r.ledger.Execute(block.Payload, r.Decode(block.Payload, r.verifier))
		if err != nil {
			return nil, fmt.Errorf("executing block %d: %w", block.Height, err)
		}
		return result.Header.GetNext(), check(result)
	})
}
