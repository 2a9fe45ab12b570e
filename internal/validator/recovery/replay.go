package recovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/wire"
)

const (
	// The signatures of a run of blocks are checked on all cores, in batches, while its first blocks are executed.
	runBlocks, runBytes = 2048, 64 << 20
	batchBlocks         = 16
)

// misfit names a payload at a height. If it is only one certificate that does not fit, it names that one's header too.
type misfit struct {
	height  uint64
	payload [sha256.Size]byte
	header  string
}

func isMisfit(err error) bool {
	return errors.Is(err, errOtherHeader) || errors.Is(err, errOtherBlock) || errors.Is(err, errBareHandover)
}

func (r *Rebuilt) whyMisfit(height uint64, payload []byte) error {
	if len(r.misfits) == 0 {
		return nil
	}
	return r.misfits[misfit{height: height, payload: sha256.Sum256(payload)}]
}

func (r *Rebuilt) noteMisfit(height uint64, payload []byte, certificate *wire.Certificate, why error) {
	found := misfit{height: height, payload: sha256.Sum256(payload)}
	if errors.Is(why, errOtherBlock) {
		found.header = string(certificate.Header)
	}
	if isMisfit(why) {
		r.misfits[found] = why
	}
}

// replayAround runs some work that replays blocks on the base. A false payload shows only once it has changed the state, so the
// work then begins again, and passes over that one.
func (r *Rebuilt) replayAround(ctx context.Context, work func(context.Context) error) error {
	for faults, misfits := slices.Clip(r.Faults), r.misfits; ; r.Faults, r.misfits = faults, misfits {
		if err := work(ctx); !isMisfit(err) {
			return err
		}
		if err := r.begin(ctx, r.base.checkpoint); err != nil {
			return err
		}
	}
}

// replay takes blocks from each source in turn, until none has the next. It takes one with no certificate only once no source has
// a certified one: machines that were put back may have ordered another block there, which nobody has signed.
func (r *Rebuilt) replay(ctx context.Context) (err error) {
	if r.Archived == nil {
		if r.Archived, err = archive.Open(r.Archive, r.Began, 0); err != nil {
			return err
		}
	}
	failed := map[*Source]bool{}
	for bare := false; !r.hasEnough(); {
		before := r.Reached()
		if err := r.replayRound(ctx, bare, failed); err != nil {
			return err
		}
		stuck := r.Reached() == before
		if stuck && (bare || !r.Uncertified) {
			return r.replayAnticipated(ctx)
		}
		bare = stuck
	}
	return nil
}

func (r *Rebuilt) hasEnough() bool { return r.UpTo != 0 && r.Reached().Height >= r.UpTo }

// replayRound gives each source a turn. If it takes bare blocks, which have no certificates, it ends with the first that has any.
func (r *Rebuilt) replayRound(ctx context.Context, bare bool, failed map[*Source]bool) error {
	before := r.Reached()
	for _, source := range r.sources {
		if r.hasEnough() || bare && r.Reached() != before {
			break
		}
		flaw, err := r.replayFrom(ctx, source, bare)
		if err = errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		if flaw != nil && !failed[source] {
			failed[source] = true
			needed := source.reach
			if errors.Is(flaw, errOtherHeader) && needed.Compare(r.Reached()) <= 0 {
				needed = r.next()
			}
			r.fault(source, needed, flaw)
			if errors.Is(flaw, errOtherHeader) {
				_, r.Faults[len(r.Faults)-1].isMoot = r.Revives(r.Evidence)
			}
		}
	}
	return nil
}

// replayAnticipated takes the blocks that no source knows to be final, but that may have been certified since a validator signed
// them. Only those that lead to the latest notarization can have been, so no source is believed against one that proves a later.
func (r *Rebuilt) replayAnticipated(ctx context.Context) error {
	r.lastFinal = r.Machine.View()
	first := r.lastFinal.Height + 1
	sources := slices.DeleteFunc(slices.Clone(r.sources), func(s *Source) bool { return s.notarized.Height != first })
	slices.SortStableFunc(sources, func(a, b *Source) int { return cmp.Compare(b.notarized.Slot, a.notarized.Slot) })
	for {
		height := r.Reached().Height + 1
		taken, more, err := r.takeAnticipated(ctx, sources, height)
		if !more {
			return err
		}
		if r.Presumed { // No certificate will show whether the next block was ordered after this one.
			sources = slices.DeleteFunc(sources, func(s *Source) bool { return s.notarized.At(height) != taken })
		}
	}
}

// EndsUndecided reports whether a source has signed the next block before that was final, and such blocks have not been weighed.
func (r *Rebuilt) EndsUndecided() bool {
	isNext := func(block order.Block) bool { return block.Height == r.Reached().Height+1 }
	hasNext := func(source *Source) bool { return slices.ContainsFunc(source.anticipated, isNext) }
	return !r.Anticipated && !r.hasEnough() && slices.ContainsFunc(r.sources, hasNext)
}

// takeAnticipated returns the ID of the block that it has taken at a height, if another may follow that.
func (r *Rebuilt) takeAnticipated(ctx context.Context, sources []*Source, height uint64) (id [32]byte, more bool, err error) {
	wanted := r.Anticipated || height <= r.AnticipatedUpTo
	for _, source := range sources {
		n := slices.IndexFunc(source.anticipated, func(b order.Block) bool { return b.Height == height })
		if n < 0 {
			continue
		}
		early := source.anticipated[n]
		block := &nodepb.CertifiedBlock{Payload: early.Payload}
		certificate, _ := r.certificateOf(block, height)
		digest := certify.HeaderDigest(certificate.GetHeader())
		id = source.notarized.At(height)
		passedOver := id != sources[0].notarized.At(height) && r.Settled == nil
		fits := (wanted && r.looseCertificate(height) == nil || certificate != nil) && !passedOver
		if certificate != nil && early.Signed != nil {
			fits = bytes.Equal(digest[:], early.Signed)
		}
		if !fits {
			continue
		}
		more, _, err = r.execute(ctx, source, []*nodepb.CertifiedBlock{block}, r.Uncertified)
		if err != nil || r.Reached().Height == height {
			r.Presumed = certificate == nil
			return id, more, err
		}
	}
	return id, false, nil
}

// replayFrom goes as far as a source's blocks of the present epoch do. A flaw leaves the ledger as it was before the bad block.
// After an error it is of no use.
func (r *Rebuilt) replayFrom(ctx context.Context, source *Source, bare bool) (flaw, err error) {
	view := r.Machine.View()
	var run []*nodepb.CertifiedBlock
	var bytes int
	var unread error
	for block, failure := range source.blocks(ctx, view.Height, voters{view.Validators, view.SignedCut}) {
		if failure != nil {
			unread = failure
			break
		}
		run, bytes = append(run, block), bytes+len(block.Payload)
		if len(run) < runBlocks && bytes < runBytes {
			continue
		}
		if more, flaw, err := r.execute(ctx, source, run, bare); !more {
			return flaw, err
		}
		run, bytes = nil, 0
	}
	_, flaw, err = r.execute(ctx, source, run, bare)
	return errors.Join(flaw, unread), err
}

// prepared is a block whose checks that need no state have been made.
type prepared struct {
	*nodepb.CertifiedBlock
	decoded *ledger.Block
}

// execute reports whether the source's next blocks are wanted.
func (r *Rebuilt) execute(
	ctx context.Context, source *Source, run []*nodepb.CertifiedBlock, bare bool,
) (more bool, flaw, err error) {
	first, known := r.Reached().Height+1, r.lineage
	if len(run) > 0 && run[0].Certificate == nil {
		r.searchHistory(ctx, first, first+uint64(len(run)))
	}
	batches := slices.Collect(slices.Chunk(run, batchBlocks))
	prepare := func(_ context.Context, n int) ([]prepared, error) {
		return r.prepare(known, first+uint64(n*batchBlocks), batches[n]), nil
	}
	for batch, err := range shipment.Ahead(ctx, len(batches), runtime.GOMAXPROCS(0), prepare) {
		if err != nil {
			return false, nil, err
		}
		for _, block := range batch {
			height := r.Reached().Height + 1
			if r.UpTo != 0 && height > r.UpTo || ctx.Err() != nil {
				return false, nil, nil
			}
			certificate, flaw := r.certificateOf(block.CertifiedBlock, height)
			if flaw != nil || certificate == nil && !bare {
				return false, flaw, nil
			}
			if why := r.whyMisfit(height, block.Payload); errors.Is(why, errOtherHeader) {
				return false, fmt.Errorf("its block %d, on the checkpoint of %s: %w", height, r.Base, why), nil
			} else if why != nil && certificate == nil {
				return false, nil, nil
			}
			ended, err := r.executeOne(block, certificate)
			if err != nil {
				r.noteMisfit(height, block.Payload, certificate, err)
				return false, nil, fmt.Errorf("executing block %d of %s on the checkpoint of %s: %w", height, source.Name, r.Base, err)
			}
			if ended {
				return false, nil, nil
			}
		}
	}
	return true, nil, nil
}

func (r *Rebuilt) prepare(known lineage, first uint64, blocks []*nodepb.CertifiedBlock) (batch []prepared) {
	var certificates []*wire.Certificate
	for n, block := range blocks {
		batch = append(batch, prepared{block, ledger.Decode(r.Ledger.Consortium, r.name(), block.Payload, r.verifier)})
		certificate := block.Certificate
		if loose := r.loose[first+uint64(n)]; certificate == nil && len(loose) > 0 {
			certificate = loose[0]
		}
		certificates = append(certificates, certificate)
	}
	known.check(first, certificates)
	return batch
}

// certificateOf returns nil for a block from a folder if no source has its certificate.
func (r *Rebuilt) certificateOf(block *nodepb.CertifiedBlock, height uint64) (*wire.Certificate, error) {
	if block.Certificate != nil {
		if _, err := r.lineage.open(block.Certificate, height); err != nil {
			return nil, fmt.Errorf("its block %d is forged: %w", height, err)
		}
		return block.Certificate, nil
	}
	return r.certificateFor(height, block.Payload), nil
}

var (
	errOtherHeader = errors.New("it does not give the header that was certified, so one of the two is forged, or this binary has " +
		"other contracts")
	errOtherBlock    = errors.New("the certificate that was tried is of another block")
	errBareHandover  = errors.New("it is a handover with no certificate, which nobody could follow")
	errCannotExecute = errors.New("this binary cannot execute it")
)

// executeOne reports whether the block has ended its epoch.
func (r *Rebuilt) executeOne(block prepared, certificate *wire.Certificate) (ended bool, err error) {
	defer r.survive(&err)
	execute := r.Machine.Execute
	if r.next() == r.Last {
		execute = r.Machine.ExecuteBeforeCut
		if isHandover(certificate) { // The cut's signers did not have it.
			certificate = nil
		}
	}
	result, err := execute(block.Payload, block.decoded)
	if err != nil {
		return false, fmt.Errorf("%w: %w", errCannotExecute, err)
	}
	switch {
	case certificate == nil && result.Header.GetNext() != nil:
		return false, errBareHandover
	case certificate == nil:
		certificate = &wire.Certificate{Header: result.HeaderBytes}
	case bytes.Equal(result.HeaderBytes, certificate.GetHeader()):
	case block.Certificate == nil && isOfOtherPayload(certificate, block.Payload, result.Header):
		return false, errOtherBlock
	default:
		return false, errOtherHeader
	}
	if err := r.addToHistory(result, certificate); err != nil {
		return false, err
	}
	r.trail[result.Header.Height] = trace{traceOf(result.Header).digest, block.decoded.Mark()}
	ended = result.Header.GetNext() != nil
	if ended {
		r.lineage.extend(certificate)
	}
	if result.Checkpoint && len(r.Headers) == 0 {
		return ended, errors.Join(r.Archived.Seal()(), r.Commit())
	}
	return ended, nil
}

func (r *Rebuilt) addToHistory(result *ledger.Result, certificate *wire.Certificate) error {
	if len(certificate.Signature) == 0 || len(r.Headers) > 0 {
		r.Headers = append(r.Headers, result.HeaderBytes)
	}
	return r.Archived.AppendExecuted(result, certificate)
}
