package recovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/migrate"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

const (
	cacheBytes   = 512 << 20
	hashRunBytes = 1 << 20
)

// Config says which ledger is rebuilt, and where.
type Config struct {
	// Ledger has no store and no verifier yet.
	Ledger ledger.Config
	Engine order.Factory
	// State and Archive are empty folders, which are filled. Scratch is a folder for copies.
	State, Archive, Scratch string
	// ArchiveBytes is how much history is wanted, or zero for all.
	ArchiveBytes int64
	// Cold has the sources in the storage of each validator that serves the rest from there, and does not give it up. Whatever one
	// of those storages lacks is wanted too.
	Cold [][]*Source
	// Trusted are node keys whose checkpoints are believed although they have no seat, such as observers'.
	Trusted [][]byte
	// Own are the node keys of the validators that are being recovered. They are trusted too.
	Own [][]byte
	// Chosen, if it is not nil, is the hash of the checkpoint that the operator believes, whatever the other sources say.
	Chosen []byte
	// Evidence are certificates from elsewhere, such as receipts.
	Evidence []*wire.Certificate
	// Halt is told of an outage of storage, and must end the context.
	Halt func(outage error)
	// Uncertified lets the rebuilding go on through final blocks whose certificates are lost.
	Uncertified bool
	// Anticipated also takes the last blocks that were signed before they were final. They may have been certified, or given up.
	Anticipated bool
	// AnticipatedUpTo takes such blocks only up to a height.
	AnticipatedUpTo uint64
	// Founding names the ledger's folder in storage, as in shipment.ShelfOf.
	Founding []byte
	// UpTo, if it is not zero, is the last block that is wanted.
	UpTo uint64
	// Last is that block with the epoch that a cut keeps. If it is a handover, it is executed as an ordinary block.
	Last shipment.Point
	// Settled is the hash of the state at that block, if a cut's signers have agreed on it.
	Settled []byte
}

func (c Config) name() string { return c.Ledger.Ledger.GetValidators().GetLedger() }

// Rebuilt is a ledger as of the last block that the sources have. Its store has been committed up to the last checkpoint.
type Rebuilt struct {
	Config
	Store    *store.Store
	Archived *archive.Archive
	Machine  *migrate.Ledger
	// Base names the source of the checkpoint from which it began, which was at height Began.
	Base  string
	Began uint64
	// Checkpoint is the height of the last one that has been committed.
	Checkpoint uint64
	// Headers are those of the blocks from the first that has no certificate on.
	Headers [][]byte
	// Presumed says that the last block was taken as Anticipated, with no certificate.
	Presumed bool
	// HistoryFrom is the height from which the history has no gap.
	HistoryFrom uint64
	Faults      []Fault
	// States are all that the sources give, with the newest first.
	States []*State
	// Doubt says why the state from which it began may not be used. It is rebuilt all the same, to compare the histories.
	Doubt error
	// Unsound is how many of the first faults are those of checkpoints, and were found before any state was taken.
	Unsound int

	sources  []*Source
	verifier *certify.Verifier
	lineage  lineage
	// base is the checkpoint that is open, and agreeing are all of the state that was taken.
	base     examined
	agreeing []examined
	// began is the place of the base.
	began place
	// loose are the certificates that come apart from blocks, by height. They include those of the searched segments.
	loose    map[uint64][]*wire.Certificate
	shown    map[uint64][]*wire.Certificate // Those of the evidence are kept apart.
	searched map[*segment]bool
	// unstored is the first block of history that a source has and a Cold storage lacks.
	unstored uint64
	// lastFinal is the ledger as it was before any anticipated block was taken.
	lastFinal *ledger.View
	// trail has the blocks that were executed, here or on the way from an agreeing checkpoint, by height.
	trail map[uint64]trace
	// misfits are the blocks that could not be kept when they were executed on the base, with the reasons.
	misfits map[misfit]error
}

// Rebuild returns the faults and the states that it has found even if it fails. Otherwise the result must be closed.
func Rebuild(ctx context.Context, config Config, sources []*Source) (*Rebuilt, error) {
	r := &Rebuilt{
		Config: config, sources: sources, verifier: certify.NewVerifier(),
		loose: map[uint64][]*wire.Certificate{}, searched: map[*segment]bool{},
	}
	r.addLoose(config.Evidence...)
	r.shown, r.loose = r.loose, map[uint64][]*wire.Certificate{}
	for _, source := range sources {
		r.addLoose(source.certificates...)
	}
	if err := r.rebuild(ctx); err != nil {
		return r, errors.Join(err, r.Close())
	}
	r.weighFaults()
	return r, nil
}

func (r *Rebuilt) rebuild(ctx context.Context) error {
	if err := r.compare(ctx, r.candidates()); err != nil {
		return err
	}
	if r.Settled != nil {
		return r.takeSettled(ctx)
	}
	state, doubt := r.choose()
	r.Doubt, r.Unsound = doubt, len(r.Faults)
	return r.take(ctx, cmp.Or(state, r.States[0]))
}

// rebuildFrom opens a checkpoint, unless it is open and unused, and gathers all that comes before and after it.
func (r *Rebuilt) rebuildFrom(ctx context.Context, from checkpoint) error {
	if r.Store == nil || r.Archived != nil || r.base.source != from.source {
		if err := r.begin(ctx, from); err != nil {
			return err
		}
	}
	return r.replayAround(ctx, r.gather)
}

func (r *Rebuilt) gather(ctx context.Context) error {
	if err := r.gatherHistory(ctx); err != nil {
		return err
	}
	return r.replay(ctx)
}

// Close leaves the folders as they are, and syncs the history but not the state. It may be called twice.
func (r *Rebuilt) Close() (err error) {
	if r.Archived != nil {
		err = errors.Join(r.Archived.Seal()(), r.Archived.Close())
	}
	if r.Store != nil {
		err = errors.Join(err, r.Store.Close())
	}
	r.Archived, r.Store = nil, nil
	return err
}

// Reached is the place of the last block.
func (r *Rebuilt) Reached() shipment.Point {
	view := r.Machine.View()
	return shipment.Point{Epoch: view.Validators.GetEpoch(), Height: view.Height}
}

func (r *Rebuilt) fault(source *Source, needed shipment.Point, err error) {
	r.Faults = append(r.Faults, Fault{Source: source.Name, Err: err, needed: needed})
}

func (r *Rebuilt) weighFaults() {
	defer func() { r.Faults = slices.DeleteFunc(r.Faults, func(f Fault) bool { return f.isMoot }) }()
	reached := r.Reached()
	if r.UpTo != 0 && reached.Height == r.UpTo {
		return
	}
	for _, source := range r.sources {
		blamed := slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Source == source.Name && f.needed.Compare(reached) > 0 })
		// A sound folder may have certificates of blocks that its log has dropped.
		mayLack := source.storage == "" && pointOf(source.Latest).Height >= source.reach.Height
		if source.reach.Compare(reached) > 0 && !mayLack && !blamed {
			r.fault(source, source.reach, fmt.Errorf("it goes up to block %d, but lacks block %d", source.reach.Height, reached.Height+1))
		}
	}
	for i := range r.Faults {
		r.Faults[i].Costly = r.Faults[i].Costly || r.Faults[i].needed.Compare(reached) > 0
	}
}

// candidates puts the newest checkpoints first. Of several at one height, that of the earliest source leads.
func (r *Rebuilt) candidates() (all []checkpoint) {
	for _, source := range r.sources {
		all = append(all, source.checkpoints...)
	}
	slices.SortStableFunc(all, func(a, b checkpoint) int { return b.Compare(a.Point) })
	return slices.DeleteFunc(all, func(c checkpoint) bool { return r.UpTo != 0 && c.Height > r.UpTo })
}

var errNoCheckpoint = errors.New("no source has a sound checkpoint")

// begin discards what has been rebuilt, and opens a checkpoint. If that is not sound, it notes why and returns errNoCheckpoint.
func (r *Rebuilt) begin(ctx context.Context, from checkpoint) error {
	if err := errors.Join(r.Close(), store.Empty(r.State), store.Empty(r.Archive)); err != nil {
		return err
	}
	r.Base, r.Began, r.Checkpoint, r.Headers, r.misfits = from.source.Name, from.Height, from.Height, nil, map[misfit]error{}
	r.Presumed, r.trail = false, map[uint64]trace{}
	err := r.open(ctx, from)
	if err == nil {
		return nil
	}
	r.fault(from.source, from.Point, fmt.Errorf("its checkpoint of block %d: %w", from.Height, err))
	_ = r.Close() // A damaged store fails in this too.
	return cmp.Or(context.Cause(ctx), errNoCheckpoint)
}

// believes reports whether a key's shipped checkpoints count.
func (r *Rebuilt) believes(signer []byte, set *wire.ValidatorSet) bool {
	return set.Seat(signer) >= 0 || hasKey(r.Trusted, signer) || hasKey(r.Own, signer)
}

func hasKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(listed []byte) bool { return bytes.Equal(listed, key) })
}

func (r *Rebuilt) open(ctx context.Context, from checkpoint) error {
	claim, err := from.load(ctx, r.State)
	if err != nil {
		return err
	}
	if r.Store, err = store.OpenScratch(r.State, cacheBytes); err != nil {
		return err
	}
	r.base = examined{checkpoint: from, signer: claim.signer}
	if r.base.hash, err = r.StateHash(); err != nil {
		return err
	}
	if err := r.openLedger(); err != nil {
		return err
	}
	view := r.Machine.View()
	if r.Reached() != from.Point {
		return fmt.Errorf("it is forged: it holds block %d of epoch %d", view.Height, view.Validators.GetEpoch())
	}
	if r.lineage, err = r.follow(view); err != nil {
		return fmt.Errorf("it is forged, or of another ledger: %w", err)
	}
	r.began = placeOfState(view, r.Machine.Inspect().GetStateDigest())
	r.trail[view.Height] = trace{digest: r.began.digest}
	if claim.signer != nil && !r.believes(claim.signer, view.Validators) {
		return fmt.Errorf("it is signed by %x, which has no seat: if that is an observer's key, give its public file with --trust",
			claim.signer)
	}
	if claim.certificate == nil {
		r.searchHistory(ctx, from.Height, from.Height+1)
	} else {
		r.addLoose(claim.certificate)
	}
	return r.matchCertificate(view, claim.certificate)
}

func (r *Rebuilt) openLedger() (err error) {
	defer r.survive(&err)
	record, err := r.Store.Record()
	var saved nodepb.Checkpoint
	if err = errors.Join(err, proto.Unmarshal(record, &saved)); err != nil {
		return err
	}
	if !bytes.Equal(saved.Consortium, r.Ledger.Consortium) || saved.Ledger != r.name() {
		return fmt.Errorf("it is of ledger %.80q of consortium %x", saved.Ledger, saved.Consortium)
	}
	config := r.Ledger
	config.Store, config.Verifier = r.Store, r.verifier
	r.Machine, err = migrate.Open(config, saved.Saved)
	return err
}

// matchCertificate finds the certificate of a checkpoint's block. A folder that has just taken a snapshot may have none.
func (r *Rebuilt) matchCertificate(view *ledger.View, claimed *wire.Certificate) error {
	for _, certificate := range slices.Concat(r.loose[view.Height], r.shown[view.Height]) {
		if header := r.lineage.own(certificate, view.Height); header != nil && header.GetTimeMs() == view.TimeMs {
			return nil
		}
	}
	if r.looseCertificate(view.Height) != nil {
		return errors.New("it is forged: it is not the block that was certified")
	}
	if claimed != nil {
		return errors.New("it is forged: its certificate is not the ledger's")
	}
	return nil
}

// survive turns the store's failure into an error.
func (r *Rebuilt) survive(err *error) {
	if failure := r.Store.Err(); failure != nil {
		_ = recover()
		*err = failure
	}
}

// StateHash is the SHA-256 of the last checkpoint that has been committed. It is the same on every honest validator.
func (r *Rebuilt) StateHash() ([]byte, error) {
	state := r.Store.Snapshot()
	defer state.Close()
	record, err := state.Record()
	var saved nodepb.Checkpoint
	err = errors.Join(err, proto.Unmarshal(record, &saved))
	inFlight, hash := sha256.Sum256(saved.Saved), sha256.New()
	for run, after := inFlight[:], []byte(nil); err == nil && len(run) > 0; {
		hash.Write(run)
		run, after, err = state.ReadRun(after, run, hashRunBytes)
	}
	return hash.Sum(nil), err
}

// Commit saves the ledger as it is now.
func (r *Rebuilt) Commit() error {
	height := r.Machine.View().Height
	record, err := proto.Marshal(&nodepb.Checkpoint{
		Consortium: r.Ledger.Consortium, Ledger: r.name(), Height: height, Saved: r.Machine.Save(),
	})
	if err != nil {
		return err
	}
	r.Checkpoint = height
	return r.Store.Commit(r.Store.Freeze(), record)
}
