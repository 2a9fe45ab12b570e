package recovery

import (
	"bytes"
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
	// Cold says that the rest is to be served from storage, and is not given up.
	Cold bool
	// Trusted are node keys whose checkpoints are believed although they have no seat, such as observers'.
	Trusted [][]byte
	// Evidence are certificates from elsewhere, such as receipts.
	Evidence []*wire.Certificate
	// Uncertified lets the rebuilding go on through final blocks whose certificates are lost.
	Uncertified bool
	// UpTo, if it is not zero, is the last block that is wanted.
	UpTo uint64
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
	// HistoryFrom is the height from which the history has no gap.
	HistoryFrom uint64
	Faults      []Fault

	sources  []*Source
	verifier *certify.Verifier
	lineage  lineage
	// loose are the certificates that come apart from blocks, by height.
	loose map[uint64][]*wire.Certificate
}

// Rebuild returns the faults that it has found even if it fails. Otherwise the result must be closed.
func Rebuild(ctx context.Context, config Config, sources []*Source) (r *Rebuilt, err error) {
	r = &Rebuilt{Config: config, sources: sources, verifier: certify.NewVerifier(), loose: map[uint64][]*wire.Certificate{}}
	loose := slices.Clone(config.Evidence)
	for _, source := range sources {
		loose = append(loose, source.certificates...)
	}
	for _, certificate := range loose {
		height := pointOf(certificate).Height
		r.loose[height] = append(r.loose[height], certificate)
	}
	for _, step := range []func(context.Context) error{r.begin, r.gatherHistory, r.replay} {
		if err := step(ctx); err != nil {
			return r, errors.Join(err, r.Close())
		}
	}
	r.weighFaults()
	return r, nil
}

// Close leaves the folders as they are, and syncs the history. It may be called twice.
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
	reached := r.Reached()
	if r.UpTo != 0 && reached.Height == r.UpTo {
		return
	}
	for _, source := range r.sources {
		blamed := slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Source == source.Name && f.needed.Compare(reached) > 0 })
		if source.reach.Compare(reached) > 0 && source.Latest == nil && !blamed {
			r.fault(source, source.reach, fmt.Errorf("it goes up to block %d, but lacks block %d", source.reach.Height, reached.Height+1))
		}
	}
	for i := range r.Faults {
		r.Faults[i].Costly = r.Faults[i].Costly || r.Faults[i].needed.Compare(reached) > 0
	}
}

// begin opens the newest checkpoint that is sound. Of several at one height, it takes that of the earliest source.
func (r *Rebuilt) begin(ctx context.Context) error {
	var candidates []checkpoint
	for _, source := range r.sources {
		candidates = append(candidates, source.checkpoints...)
	}
	slices.SortStableFunc(candidates, func(a, b checkpoint) int { return b.Compare(a.Point) })
	for _, candidate := range candidates {
		if r.UpTo != 0 && candidate.Height > r.UpTo {
			continue
		}
		err := r.open(ctx, candidate)
		if err == nil {
			r.Base, r.Began, r.Checkpoint = candidate.source.Name, candidate.Height, candidate.Height
			return nil
		}
		r.fault(candidate.source, candidate.Point, fmt.Errorf("its checkpoint of block %d: %w", candidate.Height, err))
		if err := errors.Join(context.Cause(ctx), r.Close(), store.Empty(r.State)); err != nil {
			return err
		}
	}
	return errors.New("no source has a sound checkpoint")
}

func (r *Rebuilt) open(ctx context.Context, from checkpoint) error {
	claim, err := from.load(ctx, r.State)
	if err != nil {
		return err
	}
	if r.Store, err = store.OpenQuietly(r.State, cacheBytes); err != nil {
		return err
	}
	if claim.signer == nil { // Nothing has read a folder's state through yet.
		if _, err := r.StateHash(); err != nil {
			return err
		}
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
	isSigner := func(key []byte) bool { return bytes.Equal(key, claim.signer) }
	if claim.signer != nil && view.Validators.Seat(claim.signer) < 0 && !slices.ContainsFunc(r.Trusted, isSigner) {
		return fmt.Errorf("it is signed by %x, which has no seat: if that is an observer's key, give its public file with --trust",
			claim.signer)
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
	for _, certificate := range append(r.loose[view.Height], claimed) {
		header, err := r.lineage.open(certificate, view.Height)
		if err != nil {
			continue
		}
		if header.GetTimeMs() != view.TimeMs {
			return errors.New("it is forged: it is not the block that was certified")
		}
		return nil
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
