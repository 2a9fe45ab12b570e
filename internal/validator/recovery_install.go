package validator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/durable/unsynced"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/store"
)

// scratchDir holds a recovery's copies of its sources. The next recovery removes any that a kill has left.
const scratchDir = "recovering"

func asideName() string {
	return filepath.Join(store.Replaced, time.Now().UTC().Format("20060102-150405.000"))
}

// lastAside returns the latest name under which any part's contents were set aside, or "".
func (f *folder) lastAside() (last string) {
	for _, part := range parts {
		names, _ := store.Contents(f.path(part, store.Replaced))
		for _, name := range names {
			last = max(last, filepath.Join(store.Replaced, name))
		}
	}
	return last
}

// aside returns where the folder's contents are to be moved, or "" if it has none.
func (p *patient) aside() string {
	for _, part := range parts {
		if held, _ := p.folder.holds(part); held {
			return asideName()
		}
	}
	return ""
}

func (p *patient) votes() string {
	switch {
	case p.cutOff:
		return noVotes
	case p.farewell != nil:
		return p.farewell.Votes
	}
	return keepVotes
}

func (p *patient) noteRestored() error {
	if p.cutOff {
		return p.mark.Renew()
	}
	return p.mark.Restamp()
}

// installAll fills the folder of each validator that has a fate. It ends with the first, in which the ledger has been rebuilt.
func (r *recoverer) installAll(fate Fate, votes func(*patient) string) error {
	format := r.rebuilt.Machine.View().Format
	if err := r.rebuilt.Close(); err != nil {
		return err
	}
	install := func(p *patient, verdict Verdict) error {
		if verdict.Fate != fate || fate == Entering && p.isFilledWith(r.Draft) {
			return nil
		}
		return r.install(p, votes(p), format, verdict.Aside)
	}
	if err := fillTogether(r.patients[1:], r.Verdicts[1:], install); err != nil {
		return err
	}
	if err := unsynced.SyncAll(r.config.State); err != nil { // The others' copies have been synced, and the first gets this one.
		return err
	}
	if err := fillTogether(r.patients[:1], r.Verdicts, install); err != nil {
		return err
	}
	return r.concludeAll()
}

// fillTogether works on some validators at once. Each folder takes a long row of syncs, and none depends on another's.
func fillTogether(patients []*patient, verdicts []Verdict, fill func(*patient, Verdict) error) error {
	var group errgroup.Group
	for i, p := range patients {
		group.Go(func() error {
			if err := fill(p, verdicts[i]); err != nil {
				return fmt.Errorf("filling %s: %w", p.Dir, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// concludeAll writes the notes beside the keys. It comes last, since that ends the farewells, which may be sources.
func (r *recoverer) concludeAll() error {
	return fillTogether(r.patients, r.Verdicts, func(p *patient, verdict Verdict) (err error) {
		switch verdict.Fate {
		case Restored:
			err = p.noteRestored()
		case Entering:
			err = r.noteEntered(p)
		case Intact, Forgetful:
		case Running, Awaiting:
			return nil
		}
		if err != nil {
			return err
		}
		return p.folder.endSwap()
	})
}

// What install may be given in the place of a folder of votes.
const (
	keepVotes = "keep"
	noVotes   = ""
)

// install gives a validator the rebuilt state and history, once that has been closed.
func (r *recoverer) install(p *patient, votes string, format uint32, aside string) error {
	f, contents := p.folder, map[string]string{archiveDir: r.config.Archive, stateDir: r.config.State, orderDir: votes}
	if votes == keepVotes {
		delete(contents, orderDir)
	}
	if err := f.makeParts(); err != nil {
		return err
	}
	for part, from := range contents {
		if from == f.path(part, stagingDir) {
			continue
		}
		staged, err := f.stage(part)
		if err == nil && from != noVotes {
			err = store.Clone(staged, from)
		}
		if err != nil {
			return err
		}
	}
	if err := archive.NoteFloor(f.path(archiveDir, stagingDir), r.rebuilt.FloorFor(p.Name)); err != nil {
		return err
	}
	if err := errors.Join(f.markFormat(limits.SharedFormat), f.noteFormat(format)); err != nil {
		return err
	}
	return f.swap(cmp.Or(aside, asideName()), slices.Sorted(maps.Keys(contents)))
}

// setAside moves a part's contents to a folder within it, where nothing takes them for its contents.
func (f *folder) setAside(part, aside string) error {
	names, err := store.Contents(f.path(part), stagingDir, voidFile)
	if err != nil || len(names) == 0 {
		return err
	}
	err = errors.Join(os.MkdirAll(f.path(part, aside), 0o700), f.markVoid(part))
	for _, name := range names {
		if err == nil {
			err = os.Rename(f.path(part, name), f.path(part, aside, name))
		}
	}
	return errors.Join(err, store.SyncDir(f.path(part, aside)), store.SyncDir(f.path(part, store.Replaced)))
}
