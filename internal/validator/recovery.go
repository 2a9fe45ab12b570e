package validator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/internal/validator/recovery"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// Recovery says which validators of one ledger are to be brought back, and from what.
type Recovery struct {
	// Validators are stopped. Their own folders and the storage to which they ship are always among the sources.
	Validators []Config
	// Folders are other validators' or observers' data, and Files are what Backup has written.
	Folders, Files []string
	Storages       []*storage.Storage
	// Without names validators and observers whose shipped backups are left out.
	Without []string
	// Chosen, Trusted and Evidence are as in package recovery.
	Chosen   []byte
	Trusted  [][]byte
	Evidence []Evidence
	// Keep is the name of a History, if the operators have chosen one.
	Keep string
	// Cut is nil unless the operators ask for one.
	Cut *CutRequest
	// AcceptDamage goes on without what a damaged source would have given.
	AcceptDamage bool
	// Export, in a dry run, is shown a first state for the ledger's successor, as of the last block. No validator is then judged.
	Export func(key string, json []byte) bool
	// LeftBehind, if it is set, is then told what that state lacks, as in Verified.
	LeftBehind func([]string)
	// DryRun changes nothing, and allows the validators to be running. Scratch is then an empty folder for all its work.
	DryRun  bool
	Scratch string
}

// Evidence is a certificate of the ledger that somebody else holds.
type Evidence struct {
	Holder      string
	Certificate *wire.Certificate
}

// Findings is what a recovery has found, and what follows for each validator.
type Findings struct {
	Sources []*recovery.Source
	Faults  []recovery.Fault
	States  []*recovery.State
	Tried   []Tried
	// Histories are those among which the operators must choose, and LeftOut names what is not of the one that they have chosen.
	Histories []History
	LeftOut   []string
	// Base names the source of the checkpoint of block Began.
	Base  string
	Began uint64
	// Height and TimeMs are those of the last block. StateHash is that of the checkpoint of block Checkpoint.
	Height, Checkpoint uint64
	TimeMs             int64
	StateHash          []byte
	HistoryFrom        uint64
	// Quorum is how many of the ledger's validators it takes to go on.
	Quorum int
	// Missing says why blocks are known to be missing.
	Missing  []string
	Verdicts []Verdict
	// Draft is the cut, if there is one, with the signatures that these validators add.
	Draft *cut.Draft
}

// Verdict is what becomes of one validator.
type Verdict struct {
	Validator string
	Fate      Fate
	// Why explains a validator that is Forgetful. Signs says that it signs a cut.
	Why   string
	Signs bool
	// Aside is set if what its folder held has been moved, to a folder of this name within each part.
	Aside string
}

// Fate says whether a validator can go on as if it had only been restarted.
type Fate string

// The fates.
const (
	Running   Fate = "running"
	Intact    Fate = "intact"    // Its folder is as it left it, reaches the rebuilt state, and is not touched.
	Restored  Fate = "restored"  // It gets the rebuilt state, and it still has its last votes.
	Forgetful Fate = "forgetful" // It may have signed blocks that the sources lack.
	Awaiting  Fate = "awaiting"  // The cut lacks signatures.
	Entering  Fate = "entering"  // It gets the state with which the cut's epoch begins.
)

// patient is a validator that is being recovered.
type patient struct {
	Config
	// folder is nil if the validator is running.
	folder   *folder
	mark     *mark.Mark
	farewell *mark.Farewell
	// own is its folder as a source, and lastVotes is the source that has its last votes. Either may be nil.
	own, lastVotes *recovery.Source
	// cutOff says that its last votes are of an epoch that a cut has ended.
	cutOff bool
	// handovers are those in its own state.
	handovers []*wire.Certificate
}

// recoverer is one run of Recover.
type recoverer struct {
	Recovery
	Findings
	config   recovery.Config
	patients []*patient
	rebuilt  *recovery.Rebuilt
	// unread are the faults of sources that could not be read at all.
	unread []recovery.Fault
	// voters are the sources that seem to have a validator's last votes, by its name.
	voters map[string]*recovery.Source
	// logs says how each source's log stands to the rebuilt ledger.
	logs map[*recovery.Source]recovery.LogEnd
	// handovers are all that the sources' checkpoints have, and newest is the latest of their sets.
	handovers []*wire.Certificate
	newest    *wire.ValidatorSet
	// noted are the handovers in the notes beside the validators' keys.
	noted []Evidence
	// leftOut are the sources that are not of the chosen history. forks names what has other blocks since that one's last cut.
	leftOut map[*recovery.Source]bool
	forks   []string
	// parted is the first height at which a fork that has been left out may differ, or zero.
	parted uint64
	// unwritten says that the cut's file lacks something.
	unwritten bool
	// locked are the folders that must be closed.
	locked []*folder
}

// Recover rebuilds a ledger, and gives it to each validator that can go on from there without contradicting itself. It shows its
// findings before it changes anything, and also if it fails. It deletes nothing that a folder held.
func Recover(ctx context.Context, request Recovery, show func(*Findings)) (err error) {
	r := &recoverer{Recovery: request, voters: map[string]*recovery.Source{}}
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.admit(); err != nil {
		return err
	}
	ctx, cancel := r.haltOnOutage(ctx)
	defer cancel(nil)
	r.findSources(ctx)
	r.config.Evidence = append(r.config.Evidence, r.handovers...)
	if r.Export != nil {
		return r.export(ctx, show)
	}
	if r.Cut != nil {
		err = r.recoverByCut(ctx, show)
	} else {
		err = r.restore(ctx, show)
	}
	if err != nil || r.rebuilt == nil {
		return err
	}
	return r.rebuilt.Doubt // Only a dry run gets this far with one.
}

// restore is a recovery without a cut.
func (r *recoverer) restore(ctx context.Context, show func(*Findings)) error {
	err := r.rebuild(ctx)
	if err == nil {
		r.judge()
		err = r.tryBackups(ctx)
	}
	show(&r.Findings)
	if err != nil || r.DryRun {
		return err
	}
	return r.installAll(Restored, (*patient).votes)
}

// admit takes the validators' folders, and makes room for the work in that of the first.
func (r *recoverer) admit() (err error) {
	first := r.Validators[0]
	r.config = recovery.Config{
		Ledger: first.ledgerConfig(nil), Engine: first.Engines[first.Ledger.GetEngine()], Trusted: r.Trusted,
		ArchiveBytes: first.historyOnDisk(), Chosen: r.Chosen, Founding: first.shelvedUnder(),
	}
	for _, config := range r.Validators {
		if !slices.Equal(config.Genesis.ID, first.Genesis.ID) || config.nameOfLedger() != first.nameOfLedger() {
			return fmt.Errorf("%s and %s are not of one ledger", first.Name, config.Name)
		}
		p, err := r.admitOne(config)
		if err != nil {
			return err
		}
		if p.Keys.Node == nil && r.Export != nil { // An export signs nothing, so a key that has no seat will do.
			p.Keys.Node = identity.GenerateKey()
		}
		r.patients, r.config.Own = append(r.patients, p), append(r.config.Own, p.key())
		if wanted := config.historyOnDisk(); wanted == 0 || r.config.ArchiveBytes != 0 && wanted > r.config.ArchiveBytes {
			r.config.ArchiveBytes = wanted
		}
	}
	for _, evidence := range r.Evidence {
		r.config.Evidence = append(r.config.Evidence, evidence.Certificate)
	}
	return r.makeRoom()
}

func (r *recoverer) admitOne(config Config) (p *patient, err error) {
	if Retired(config.Dir) {
		return nil, fmt.Errorf("%s has been replaced: give its folder with --from", config.Name)
	}
	p = &patient{Config: config}
	p.folder, err = lockFolder(config.Dir)
	switch {
	case errors.Is(err, errInUse) && r.DryRun:
		return p, nil
	case errors.Is(err, errInUse):
		return nil, fmt.Errorf("%w. Stop it first", err)
	case err != nil:
		return nil, fmt.Errorf("%w. If the folder cannot be written, give the validator a new one, and this one with --from", err)
	}
	r.locked = append(r.locked, p.folder)
	if !r.DryRun {
		err = p.folder.finishSwap()
	}
	if err = cmp.Or(err, p.folder.refuseSwap(clearingNote, fillingNote)); err != nil {
		return nil, err
	}
	if p.mark, err = config.readMark(p.folder); err != nil {
		return nil, err
	}
	if p.mark.Stale() {
		p.farewell, err = p.mark.Farewell()
	}
	return p, err
}

func (r *recoverer) makeRoom() (err error) {
	room := &folder{dir: r.Scratch}
	if !r.DryRun {
		room = r.patients[0].folder
	}
	r.config.Scratch = room.path(scratchDir)
	err = errors.Join(os.RemoveAll(r.config.Scratch), os.Mkdir(r.config.Scratch, 0o700), room.makeParts())
	if err == nil {
		r.config.State, err = room.stage(stateDir)
	}
	if err == nil {
		r.config.Archive, err = room.stage(archiveDir)
	}
	return err
}

func (r *recoverer) close() (err error) {
	if r.rebuilt != nil {
		err = r.rebuilt.Close()
	}
	err = errors.Join(err, os.RemoveAll(r.config.Scratch))
	if len(r.locked) == 0 || r.locked[0].refuseSwap(clearingNote, fillingNote) == nil { // Or the next run needs them.
		err = errors.Join(err, os.RemoveAll(r.config.State), os.RemoveAll(r.config.Archive))
	}
	for _, f := range r.locked {
		f.close()
	}
	return err
}

// rebuildFrom discards what has been rebuilt.
func (r *recoverer) rebuildFrom(ctx context.Context, config recovery.Config, sources []*recovery.Source) (err error) {
	if r.rebuilt != nil {
		if err := errors.Join(r.rebuilt.Close(), store.Empty(config.State), store.Empty(config.Archive)); err != nil {
			return err
		}
	}
	r.rebuilt, err = recovery.Rebuild(ctx, config, sources)
	r.States = r.rebuilt.States
	return cmp.Or(r.takeFaults(ctx, slices.Concat(r.unread, r.rebuilt.Faults)), err)
}

func (r *recoverer) rebuild(ctx context.Context) (err error) {
	if r.rebuilt == nil {
		err = r.rebuildOneHistory(ctx)
	} else {
		err = r.rebuildFrom(ctx, r.config, r.Sources)
	}
	if err != nil {
		return err
	}
	if err := r.refuseDoubt(); err != nil {
		return err
	}
	view := r.rebuilt.Machine.View()
	if r.rebuilt.Checkpoint == 0 {
		return errors.New("no source has a block of this ledger")
	}
	r.Base, r.Began, r.Checkpoint, r.HistoryFrom = r.rebuilt.Base, r.rebuilt.Began, r.rebuilt.Checkpoint, r.rebuilt.HistoryFrom
	r.Height, r.TimeMs, r.Quorum = view.Height, view.TimeMs, view.Validators.Quorum()
	if r.StateHash, err = r.rebuilt.StateHash(); err != nil {
		return err
	}
	if err := r.refuseLoss(); err != nil {
		return err
	}
	r.weighEvidence()
	return nil
}

// weighEvidence collects all that shows a later block than the last: certificates, handovers, and logs that go on past a gap.
func (r *recoverer) weighEvidence() {
	r.Missing, r.logs = nil, map[*recovery.Source]recovery.LogEnd{}
	for _, name := range r.forks {
		r.Missing = append(r.Missing, name+" has blocks of another history, which only a cut can give up")
	}
	shown := slices.Clone(r.Evidence)
	for _, source := range r.Sources {
		shown = append(shown, Evidence{source.Name, source.Latest})
	}
	for _, evidence := range shown {
		if err := r.rebuilt.Lacks(evidence.Certificate); err != nil {
			r.Missing = append(r.Missing, fmt.Sprintf("%s shows that %v", evidence.Holder, err))
		}
	}
	if r.config.Settled != nil { // The rest matters only to those who sign.
		return
	}
	if err := r.rebuilt.Outlived(r.handovers); err != nil {
		r.Missing = append(r.Missing, fmt.Sprintf("a handover shows that %v", err))
	}
	for _, source := range r.Sources {
		r.logs[source] = r.rebuilt.EndOf(source)
		if r.logs[source] == recovery.LogBeyond {
			r.Missing = append(r.Missing, fmt.Sprintf("%s has later blocks, but none has block %d", source.Name, r.Height+1))
		}
	}
	for _, p := range r.patients {
		if p.lastVotes != nil && r.rebuilt.IsPutBack(p.lastVotes, p.key()) {
			r.logs[p.lastVotes] = recovery.LogPutBack
		}
	}
}

// judge gives nothing to anybody while blocks are missing, since a folder that has been filled no longer shows that.
func (r *recoverer) judge() {
	for _, p := range r.patients {
		verdict := Verdict{Validator: p.Name}
		if p.folder != nil {
			verdict.Why = r.whyForgetful(p)
		}
		switch {
		case p.folder == nil:
			verdict.Fate = Running
		case verdict.Why != "":
			verdict.Fate = Forgetful
		case !p.mark.Stale() && r.rebuilt.Suffices(p.own) && !r.rebuilt.AddsHistory(p.own, p.LocalHistoryBytes > 0):
			verdict.Fate = Intact
		default:
			verdict.Fate, verdict.Aside, p.cutOff = Restored, p.aside(), r.rebuilt.CutOff(p.lastVotes)
		}
		r.Verdicts = append(r.Verdicts, verdict)
	}
}

// whyForgetful returns "" if a validator can start on the rebuilt ledger with its last votes.
func (r *recoverer) whyForgetful(p *patient) string {
	ended, signed, _ := p.signedCut() // A note that cannot be read stops the validator itself.
	hasLog, _ := p.folder.holds(orderDir)
	switch {
	case p.mark.Stale() && p.farewell == nil && p.mark.Found() != mark.Old:
		return "no mark shows that its folder is the latest. If it is, say so with `calltree validator mark-latest`"
	case p.mark.Stale() && p.farewell == nil:
		return "it did not stop cleanly, or has lost the mark beside its key"
	case len(r.Missing) > 0:
		return "blocks are missing"
	case r.leftOut[p.own] || r.leftOut[p.lastVotes]:
		return "its blocks are not shown to be of the history that is kept"
	case r.logs[p.lastVotes] == recovery.LogPutBack:
		return "it has been put back with its mark: its key has signed a block that its log lacks"
	case (hasLog || p.farewell != nil) && r.logs[p.lastVotes] == recovery.LogUnknown:
		return "its log of blocks is damaged"
	case signed && ended >= r.rebuilt.Reached().Epoch:
		return "it has signed a cut that ends this epoch"
	case p.folder.refuseRollback() != nil:
		return "another ledger has shown it a block that it lacks"
	case p.folder.refuseUnconfirmed() != nil:
		return "an earlier release has restored it from a backup that may lack blocks"
	case p.farewell != nil && !r.rebuilt.Has(p.farewell.Certificates[len(p.farewell.Certificates)-1]): // A cut has given it up.
		return "its last block is not among these"
	}
	return ""
}
