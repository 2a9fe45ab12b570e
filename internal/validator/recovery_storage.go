package validator

import (
	"context"
	"errors"
	"slices"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/recovery"
)

// addStorages takes the backups in those that the operator has named, and in the validators' own.
//
// An own one may be empty, as it is on a new machine. Validators may share a storage and not their keys, so another's backup that
// cannot be opened is passed over. Only a cut could then give up its blocks.
func (r *recoverer) addStorages(ctx context.Context, storages []*storage.Storage) {
	var locked []recovery.Fault
	for i, s := range storages {
		isSame := func(other *storage.Storage) bool {
			return (other.String() == s.String() || slices.Contains(r.Storages, other) && sameFolder(other.String(), s.String())) &&
				other.KeyID() == s.KeyID()
		}
		if slices.ContainsFunc(storages[:i], isSame) {
			continue
		}
		isNamed := i < len(r.Storages)
		shipped, err := r.config.Shipped(ctx, s, r.Without)
		if err != nil {
			costly := isNamed || !errors.Is(err, recovery.ErrNoBackup)
			r.unread = append(r.unread, recovery.Fault{Source: s.String(), Err: err, Costly: costly})
		}
		opensAny := slices.ContainsFunc(shipped, func(source *recovery.Source) bool { return !source.Locked })
		for _, source := range shipped {
			isOwn := slices.ContainsFunc(r.patients, func(p *patient) bool { return p.Name == source.Owner })
			if source.Locked {
				costly := isOwn || r.Cut != nil || isNamed && !opensAny
				locked = append(locked, recovery.Fault{Source: source.Name, Err: storage.ErrKey, Costly: costly})
			} else if r.sourceNamed(source.Name) == nil {
				r.Sources = append(r.Sources, source)
			}
		}
	}
	r.unread = append(r.unread, slices.DeleteFunc(locked, func(f recovery.Fault) bool { return r.sourceNamed(f.Source) != nil })...)
}

// noteColdStorages finds the backups from which each validator with little local history is to serve the rest.
func (r *recoverer) noteColdStorages() {
	for _, p := range r.patients {
		if p.LocalHistoryBytes == 0 || p.Backup == nil {
			continue
		}
		r.config.Cold = append(r.config.Cold, slices.DeleteFunc(slices.Clone(r.Sources), func(source *recovery.Source) bool {
			return source.Storage() != p.Backup.String() && !sameFolder(source.Storage(), p.Backup.String())
		}))
	}
}

func (r *recoverer) sourceNamed(name string) *recovery.Source {
	if i := slices.IndexFunc(r.Sources, func(source *recovery.Source) bool { return source.Name == name }); i >= 0 {
		return r.Sources[i]
	}
	return nil
}
