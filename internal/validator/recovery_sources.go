package validator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/internal/validator/recovery"
	"harbourline.example/calltree/wire"
)

// findSources puts the validators' own folders first, so that those are preferred to an equal checkpoint from elsewhere.
func (r *recoverer) findSources(ctx context.Context) {
	storages := slices.Clone(r.Storages)
	for _, p := range r.patients {
		if p.folder != nil {
			r.addOwn(p)
		}
		r.addLineage(p)
		if p.Backup != nil {
			storages = append(storages, p.Backup)
		}
	}
	for _, dir := range r.Folders {
		r.note(dir, r.addOther(dir))
	}
	for _, file := range r.Files {
		r.note(file, r.addFile(file))
	}
	r.addStorages(ctx, storages)
	for _, source := range r.Sources {
		r.handovers = append(r.handovers, source.Handovers...)
	}
	r.noteColdStorages()
}

// addLineage takes the handovers that a validator has noted, and those that its operator has seen as a client.
func (r *recoverer) addLineage(p *patient) {
	for _, handover := range p.notedHandovers() {
		r.handovers = append(r.handovers, handover)
		r.noted = append(r.noted, Evidence{p.noteName(), handover})
	}
	if p.Lineages == nil {
		return
	}
	lineages, _ := p.Lineages() // The sources are enough without them.
	for _, lineage := range lineages {
		if lineage.GetFirst().GetLedger() == p.nameOfLedger() {
			r.handovers = append(r.handovers, lineage.GetHandovers()...)
		}
	}
}

// note records a source that cannot be read at all. Nobody can say how far it would have reached.
func (r *recoverer) note(source string, err error) {
	if errors.Is(err, errInUse) || errors.Is(err, errInterrupted) {
		r.config.Halt(err)
	} else if err != nil {
		r.unread = append(r.unread, recovery.Fault{Source: source, Err: err, Costly: true})
	}
}

// addOwn does without what is damaged, since that may be why the validator is being recovered.
func (r *recoverer) addOwn(p *patient) {
	found, err := p.survey(p.folder, "the folder of "+p.Name)
	found.Owner, found.OwnKey = p.Name, p.key()
	if found.State != "" {
		p.handovers = found.View.Handovers
	}
	own, unlisted := r.add(found)
	if err = errors.Join(err, unlisted); err != nil {
		r.unread = append(r.unread, recovery.Fault{Source: found.Name, Err: err})
	}
	p.own = own
	if p.farewell != nil {
		p.lastVotes = r.addFarewell(p.Name, p.farewell)
	} else if !p.mark.Stale() {
		p.lastVotes = own
	}
	if p.lastVotes != nil {
		r.voters[p.Name] = p.lastVotes
	}
}

func (r *recoverer) addFarewell(whose string, farewell *mark.Farewell) *recovery.Source {
	votes := recovery.Folder{Name: "the last votes of " + whose, Order: farewell.Votes, Certificates: farewell.Certificates}
	source, _ := r.add(votes) // It has no history to list.
	return source
}

// addSetAside takes what each folder that has entered the cut held before, since nothing else in it leads there.
func (r *recoverer) addSetAside() {
	for _, f := range r.locked {
		found, _ := r.Validators[0].survey(f, f.dir) // Its faults have been noted.
		if aside := f.lastAside(); aside != "" && found.State != "" && hasCut(found.View.Handovers, r.Draft) {
			name := fmt.Sprintf("%s in %s", aside, f.dir)
			if err := r.addAside(f, aside, name); err != nil {
				r.unread = append(r.unread, recovery.Fault{Source: name, Err: err})
			}
		}
	}
}

func (r *recoverer) addAside(f *folder, aside, name string) error {
	links, err := os.MkdirTemp(r.config.Scratch, "aside-")
	for _, part := range parts {
		if err == nil {
			target, unknown := filepath.Abs(f.path(part, aside))
			err = errors.Join(unknown, os.Symlink(target, filepath.Join(links, part)))
		}
	}
	if err != nil {
		return err
	}
	found, damage := r.Validators[0].survey(&folder{dir: links}, name)
	_, err = r.add(found)
	return errors.Join(damage, err)
}

func (r *recoverer) addOther(dir string) error {
	if slices.ContainsFunc(r.locked, func(f *folder) bool { return sameFolder(f.dir, dir) }) {
		return nil
	}
	f, err := lockToRead(dir)
	if err != nil {
		return err
	}
	r.locked = append(r.locked, f)
	found, err := r.Validators[0].survey(f, "the folder "+dir)
	return r.addSurvivor(dir, found, err)
}

func sameFolder(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// addSurvivor takes whichever parts of a folder are sound.
func (r *recoverer) addSurvivor(name string, found recovery.Folder, damage error) error {
	source, err := r.add(found)
	if err = errors.Join(damage, err); err != nil && found.Order != "" { // Its log shows whether the others make up for it.
		r.unread, err = append(r.unread, recovery.Fault{Source: found.Name, Err: err}), nil
	}
	if found.Order != "" {
		r.addVoter(name, source)
	}
	return err
}

// addVoter takes a source's votes for a validator's last, unless that validator is here to tell. Any other does so when it is
// asked to sign.
func (r *recoverer) addVoter(name string, source *recovery.Source) {
	if source.Claimed > 0 && !slices.ContainsFunc(r.patients, func(p *patient) bool { return p.Name == name }) {
		r.voters[name] = source
	}
}

func (r *recoverer) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	config := r.Validators[0]
	if config.Dir, err = os.MkdirTemp(r.config.Scratch, "backup-"); err != nil {
		return err
	}
	f := &folder{dir: config.Dir}
	about, cutShort := unpackBackup(config, file)
	if cutShort != nil { // Blocks and history prove themselves, and a state does not.
		if err := os.RemoveAll(f.path(stateDir)); err != nil {
			return err
		}
	}
	whose := fmt.Sprintf("%.80s in %s", about.source, path)
	found, damage := config.survey(f, "the backup of "+whose)
	found.Owner, found.Signer = about.source, about.signer
	err = r.addSurvivor(about.source, found, damage)
	if farewell, none := mark.ReadFarewell(f.path(farewellDir)); none == nil {
		r.addVoter(about.source, r.addFarewell(whose, farewell))
	}
	return errors.Join(cutShort, err)
}

func (r *recoverer) add(found recovery.Folder) (*recovery.Source, error) {
	if found.State != "" {
		r.handovers = append(r.handovers, found.View.Handovers...)
		if r.newest == nil || r.newest.GetEpoch() < found.View.Validators.GetEpoch() {
			r.newest = found.View.Validators
		}
	}
	source, err := r.config.FromFolder(found)
	if found.State != "" || found.Order != "" || found.Archive != "" {
		r.Sources = append(r.Sources, source)
	}
	return source, err
}

// survey says which parts a folder still has. It passes over a damaged state, and all of another ledger's folder.
func (cfg Config) survey(f *folder, name string) (found recovery.Folder, err error) {
	found.Name = name
	last, err := f.peek()
	if last != nil {
		if err := cfg.checkOwner(last); err != nil {
			return found, err
		}
		err = cfg.peekLedger(f, last, func(l *replicated) error {
			found.View, found.Digest = l.View(), bytes.Clone(l.Inspect().GetStateDigest())
			return nil
		})
	}
	if last != nil && err == nil {
		found.State = f.path(stateDir)
	}
	for part, path := range map[string]*string{orderDir: &found.Order, archiveDir: &found.Archive} {
		if held, _ := f.holds(part); held {
			*path = f.path(part)
		}
	}
	return found, err
}

// EvidenceIn returns the latest certificates of another ledger in the checkpoint of a stopped validator.
func EvidenceIn(peer Config, of string) (evidence []Evidence, err error) {
	found, err := peer.survey(&folder{dir: peer.Dir}, peer.Name)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", peer.Dir, err)
	}
	if found.View == nil || found.View.Peers[of] == nil {
		return nil, fmt.Errorf("%s is of ledger %s, and holds nothing of %s", peer.Dir, peer.nameOfLedger(), of)
	}
	seen := found.View.Peers[of]
	for _, certificate := range append([]*wire.Certificate{seen.Latest, seen.Settled}, seen.Handovers...) {
		if certificate != nil {
			evidence = append(evidence, Evidence{peer.Name, certificate})
		}
	}
	return evidence, nil
}

// IsDataFolder reports whether a path holds a validator's data, and not shipped backups.
func IsDataFolder(dir string) bool {
	f, err := readFolder(dir)
	return err != nil && !errors.Is(err, fs.ErrNotExist) || err == nil && f.format != 0
}
