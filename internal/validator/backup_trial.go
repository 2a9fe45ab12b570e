package validator

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"harbourline.example/calltree/internal/validator/recovery"
)

// ErrUnsoundBackup means that a dry run has rebuilt the ledger, but that a validator's own backup lacks a part of it.
var ErrUnsoundBackup = errors.New("the validator's own backup would not bring everything back by itself")

// Tried is a validator's own backup from which alone the ledger has been rebuilt, up to a height.
type Tried struct {
	Source string
	Height uint64
}

// tryBackups is the rest of a dry run that is given no source, and is therefore asked about the validators' own backups. When
// those are needed, the folders and the other shelves that have just made up for them may be gone.
func (r *recoverer) tryBackups(ctx context.Context) error {
	if !r.DryRun || len(r.Folders)+len(r.Files)+len(r.Storages) > 0 {
		return nil
	}
	faults := r.Faults
	for _, p := range r.patients {
		if p.Backup == nil || slices.Contains(r.Without, p.Name) {
			continue
		}
		shelf, _ := p.shelf().Latest(ctx) // A storage that cannot be listed has given no source, which is reported below.
		name := recovery.NameOf(shelf)
		found, err := r.tryBackup(ctx, p, r.sourceNamed(name))
		if err != nil {
			found = append(found, recovery.Fault{Source: name, Err: err, Costly: true})
		}
		faults = append(slices.DeleteFunc(faults, func(known recovery.Fault) bool {
			isSame := func(f recovery.Fault) bool { return f.Source == known.Source && f.Err.Error() == known.Err.Error() }
			return slices.ContainsFunc(found, isSame)
		}), found...)
	}
	if err := r.takeFaults(ctx, faults); err != nil || r.refuseLoss() == nil {
		return err
	}
	return ErrUnsoundBackup
}

func (r *recoverer) tryBackup(ctx context.Context, p *patient, own *recovery.Source) (_ []recovery.Fault, err error) {
	if own == nil {
		return nil, recovery.ErrNoBackup
	}
	alone := r.rebuilt
	if len(r.Sources) > 1 {
		config, dir := r.config, filepath.Join(r.config.Scratch, "trial")
		config.State, config.Archive = filepath.Join(dir, stateDir), filepath.Join(dir, archiveDir)
		config.Own, config.Chosen, config.Cold, config.ArchiveBytes = [][]byte{p.key()}, nil, nil, 1 // The history is read below.
		if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(config.State, 0o700), os.Mkdir(config.Archive, 0o700)); err != nil {
			return nil, err
		}
		if alone, err = recovery.Rebuild(ctx, config, []*recovery.Source{own}); err != nil {
			return alone.Faults, err
		}
		defer func() { err = errors.Join(err, alone.Close()) }()
	}
	var lenders []*recovery.Source
	if p.LocalHistoryBytes > 0 { // It takes over what others have in its storage, and ships no copy of that.
		lenders = slices.DeleteFunc(slices.Clone(r.Sources), func(other *recovery.Source) bool { return !other.IsBeside(own) })
	}
	faults, err := alone.ReadHistory(ctx, own, lenders)
	r.Tried = append(r.Tried, Tried{own.Name, alone.Reached().Height})
	return slices.Concat(alone.Faults, faults), err
}
