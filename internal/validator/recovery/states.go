package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/wire"
)

// No certificate covers a state, so the sources' checkpoints are checked against each other. Each is carried forward by final
// blocks to the heights of the newer ones, and stops at the first whose hash it then has. So if all agree, each block is executed
// once.
//
// A state is taken if more operators give it than may lie, as a snapshot is. Failing that, an operator may take its own word: its
// validator's folder, or a backup that its key has signed. Any other state is somebody else's word, and must be named.

// ErrDisputed means that the sources leave it open which state is the ledger's.
var ErrDisputed = errors.New("the sources do not settle which state is the ledger's")

// ErrUnvouched is the ErrDisputed of a state that nothing contradicts.
var ErrUnvouched = fmt.Errorf("%w: no certificate covers a state, and too few operators give the newest", ErrDisputed)

// State is one account of the ledger, on which some sources agree.
type State struct {
	// Height and Hash are those of its newest checkpoint.
	Height uint64
	Hash   []byte
	// Operators is how many, at least, are behind its sources.
	Operators int
	// Taken says that the ledger is rebuilt from it.
	Taken bool

	// checkpoints has one for each source, with the newest first.
	checkpoints []examined
	// contradicted are the states that have another hash at some height.
	contradicted []*State
	// set is as of the newest checkpoint.
	set *wire.ValidatorSet
	// trail has the blocks that lead from each of its checkpoints to a newer one.
	trail map[uint64]trace
}

// examined is a checkpoint that has been read through.
type examined struct {
	checkpoint
	hash, signer []byte
	state        *State
}

// Sources names those that give it.
func (s *State) Sources() (names []string) {
	for _, c := range s.checkpoints {
		names = append(names, c.source.Name)
	}
	return names
}

// compare divides the sources among States, by the newest sound checkpoint of each.
func (r *Rebuilt) compare(ctx context.Context, candidates []checkpoint) error {
	var newer []examined
	for len(candidates) > 0 {
		err := r.begin(ctx, candidates[0])
		candidates = candidates[1:]
		if errors.Is(err, errNoCheckpoint) {
			continue
		} else if err != nil {
			return err
		}
		found := r.base
		found.source.at = r.began
		candidates = slices.DeleteFunc(candidates, func(c checkpoint) bool { return c.source == found.source })
		if found.state, err = r.carry(ctx, newer); err != nil {
			return err
		}
		found.state.checkpoints, newer = append(found.state.checkpoints, found), append(newer, found)
	}
	if len(r.States) == 0 {
		return errNoCheckpoint
	}
	for _, state := range r.States {
		state.Operators = r.countOperators(state)
	}
	return nil
}

// carry returns the state to which the checkpoint that has just been opened leads, which may be a new one. It leaves the faults
// of the sources' blocks to the rebuilding itself, which may not need those.
func (r *Rebuilt) carry(ctx context.Context, newer []examined) (*State, error) {
	config, faults := r.Config, r.Faults
	defer func() { r.Config, r.Faults = config, faults }()
	r.Uncertified, r.Anticipated, r.AnticipatedUpTo = true, false, 0
	own := &State{Height: r.Began, Hash: r.base.hash, set: r.Machine.View().Validators, trail: maps.Clone(r.trail)}
	hash, joined := own.Hash, own
	for _, next := range slices.Backward(newer) {
		r.UpTo = next.Height
		if r.Reached() != next.Point {
			err := r.replayAround(ctx, r.replay)
			if errors.Is(err, errCannotExecute) || err == nil && r.Reached().Height < next.Height {
				break
			}
			if err == nil {
				hash, err = r.hashPresent()
			}
			if err != nil {
				return nil, err
			}
		}
		if bytes.Equal(hash, next.hash) {
			joined = next.state
			maps.Copy(joined.trail, r.trail)
			break
		} else if r.Reached() == next.Point {
			own.contradicted = append(own.contradicted, next.state)
		}
	}
	for _, other := range own.contradicted {
		joined.contradicted, other.contradicted = append(joined.contradicted, other), append(other.contradicted, joined)
	}
	if joined == own {
		r.States = append(r.States, own)
	}
	return joined, nil
}

// countOperators never counts one operator twice, provided that each has handed in at most one file and one folder. A folder or
// an unsigned file does not prove whose it is, so those are not added to each other, or to the keys that have signed backups.
func (r *Rebuilt) countOperators(state *State) int {
	keys, files, folders := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, c := range state.checkpoints {
		switch source := c.source; {
		case source.ownKey != nil:
			keys[string(source.ownKey)], files[source.Owner], folders[source.Name] = true, true, true
		case c.signer != nil:
			if r.believes(c.signer, r.States[0].set) { // An operator may have kept the keys of its earlier seats.
				keys[string(c.signer)] = true
			}
		case source.Owner != "":
			files[source.Owner] = true
			if source.signer != nil && r.believes(source.signer, r.States[0].set) {
				keys[string(source.signer)] = true
			}
		default:
			folders[source.Name] = true
		}
	}
	return max(len(keys), len(files), len(folders))
}

// choose returns the state that the operator has named, or else the one that the sources settle on.
func (r *Rebuilt) choose() (*State, error) {
	if r.Chosen != nil {
		for _, state := range r.States {
			if slices.ContainsFunc(state.checkpoints, func(c examined) bool { return bytes.Equal(c.hash, r.Chosen) }) {
				return state, nil
			}
		}
		return nil, fmt.Errorf("%w: none has a checkpoint with the hash %x", ErrDisputed, r.Chosen)
	}
	chosen := r.States[0]
	enough := chosen.set.Witnesses()
	if len(chosen.contradicted) > 0 {
		backed := slices.DeleteFunc(slices.Clone(r.States), func(s *State) bool {
			return s.Operators < enough || s != chosen && !slices.Contains(chosen.contradicted, s)
		})
		if len(backed) != 1 {
			return nil, fmt.Errorf("%w: they contradict each other, so one is forged or damaged, and it takes %d operators on "+
				"one side alone to tell which", ErrDisputed, enough)
		}
		return backed[0], nil
	}
	if chosen.Operators < enough && !slices.ContainsFunc(chosen.checkpoints, r.isOwn) {
		return nil, ErrUnvouched
	}
	return chosen, nil
}

// isOwn reports whether a checkpoint is the word of a validator that is being recovered, or of a key that its operator trusts.
func (r *Rebuilt) isOwn(c examined) bool {
	keys := slices.Concat(r.Own, r.Trusted)
	return c.source.ownKey != nil || hasKey(keys, c.signer) || hasKey(keys, c.source.signer)
}

// take rebuilds the ledger from a state, and names the sources that contradict it.
func (r *Rebuilt) take(ctx context.Context, state *State) error {
	for _, other := range r.States {
		other.Taken = other == state
		if !slices.Contains(state.contradicted, other) {
			continue
		}
		for _, c := range other.checkpoints {
			r.fault(c.source, shipment.Point{}, fmt.Errorf("its checkpoint of block %d contradicts the state that is taken", c.Height))
		}
	}
	r.agreeing = state.checkpoints
	err := r.rebuildFromBest(ctx, state.checkpoints[0].checkpoint, state.checkpoints[len(state.checkpoints)-1].checkpoint)
	for height, earlier := range state.trail {
		if r.trail[height].mark == nil {
			r.trail[height] = earlier
		}
	}
	return err
}

// rebuildFromBest begins from a state's newest checkpoint, unless the blocks after the oldest make history that no source has.
func (r *Rebuilt) rebuildFromBest(ctx context.Context, newest, oldest checkpoint) error {
	faults := slices.Clip(r.Faults)
	if err := r.rebuildFrom(ctx, newest); err != nil || r.HistoryFrom <= oldest.Height+1 {
		return err
	}
	if r.ArchiveBytes > 0 && len(r.Faults) == len(faults) { // It is the limit that has ended the history.
		return nil
	}
	reached, saved, bare := r.Reached(), r.Checkpoint, len(r.Headers)
	r.Faults = faults
	if r.rebuildFrom(ctx, oldest) == nil && r.Reached() == reached && r.Checkpoint == saved && len(r.Headers) == bare {
		return nil
	}
	r.Faults = faults
	return errors.Join(context.Cause(ctx), r.Close(), r.rebuildFrom(ctx, newest))
}

// takeSettled looks for the state on which a cut's signers have agreed. Failing that, it takes the newest.
func (r *Rebuilt) takeSettled(ctx context.Context) error {
	faults := slices.Clip(r.Faults)
	for _, state := range r.States {
		err := r.take(ctx, state)
		var hash []byte
		if err == nil {
			hash, err = r.hashPresent()
		}
		if err != nil && !errors.Is(err, errCannotExecute) || len(r.States) == 1 || bytes.Equal(hash, r.Settled) {
			return err
		}
		r.Faults = faults
	}
	return r.take(ctx, r.States[0])
}
