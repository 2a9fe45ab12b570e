package validator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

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
}

// addLineage takes the handovers that a validator has noted, and those that its operator has seen as a client.
func (r *recoverer) addLineage(p *patient) {
	r.handovers = append(r.handovers, p.notedHandovers()...)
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
	if err != nil {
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
	if p.own = own; p.farewell != nil {
		votes := recovery.Folder{Name: "the last votes of " + p.Name, Order: p.farewell.Votes, Certificates: p.farewell.Certificates}
		p.lastVotes, _ = r.add(votes) // It has no history to list.
	} else if !p.mark.Stale() {
		p.lastVotes = own
	}
	if p.lastVotes != nil {
		r.voters[p.Name] = p.lastVotes
	}
}

func (r *recoverer) addOther(dir string) error {
	if _, err := readFolder(dir); err != nil {
		return err
	}
	if slices.ContainsFunc(r.locked, func(f *folder) bool { return sameFolder(f.dir, dir) }) {
		return nil
	}
	f, err := lockFolder(dir)
	if err != nil {
		return err
	}
	r.locked = append(r.locked, f)
	found, err := r.Validators[0].survey(f, "the folder "+dir)
	return errors.Join(err, r.addSurvivor(dir, found))
}

func sameFolder(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// addSurvivor takes whichever parts of a folder are sound. It takes the votes for their validator's last, unless that validator
// is here to tell. Any other does so when it is asked to sign.
func (r *recoverer) addSurvivor(name string, found recovery.Folder) error {
	source, err := r.add(found)
	if found.Order != "" && source.Claimed > 0 && !slices.ContainsFunc(r.patients, func(p *patient) bool { return p.Name == name }) {
		r.voters[name] = source
	}
	return err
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
	about, err := unpackBackup(config, file)
	if err != nil {
		return err
	}
	found, err := config.survey(&folder{dir: config.Dir}, fmt.Sprintf("the backup of %.80s in %s", about.source, path))
	found.Owner = about.source
	return errors.Join(err, r.addSurvivor(about.source, found))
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
		err = cfg.peekLedger(f, last, func(l *replicated) error { found.View = l.View(); return nil })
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
