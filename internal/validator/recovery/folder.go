package recovery

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"log/slog"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// Folder is the data of a validator or an observer that is not running. A part that it has lost is empty here.
type Folder struct {
	// Name and Owner are as in Source.
	Name, Owner           string
	State, Order, Archive string
	// View is the ledger at the state's checkpoint.
	View *ledger.View
	// Digest is the running digest of its blocks up to there.
	Digest []byte
	// OwnKey is the node key of its validator, if that is being recovered.
	OwnKey []byte
	// Signer is the node key that has signed the file from which it was unpacked.
	Signer []byte
	// Certificates are those of its blocks, if it has no archive.
	Certificates []*wire.Certificate
}

// FromFolder returns a folder as a source. After an error, that lacks only the history.
func (c Config) FromFolder(f Folder) (s *Source, err error) {
	s = &Source{Name: f.Name, Owner: f.Owner, ownKey: f.OwnKey, signer: f.Signer, log: f.Order, certificates: f.Certificates}
	if f.State != "" {
		s.reach = shipment.Point{Epoch: f.View.Validators.GetEpoch(), Height: f.View.Height}
		s.at = placeOfState(f.View, f.Digest)
		s.checkpoints = []checkpoint{{s.reach, s, func(_ context.Context, dir string) (vouched, error) {
			return vouched{}, store.CloneScratch(dir, f.State)
		}}}
	}
	if f.Archive != "" {
		err = s.addArchive(f.Archive)
	}
	for _, certificate := range s.certificates {
		s.noteLatest(certificate)
	}
	s.Claimed, s.Shown = s.reach.Height, s.reach
	s.blocks = func(_ context.Context, after uint64, set voters) iter.Seq2[*nodepb.CertifiedBlock, error] {
		return func(yield func(*nodepb.CertifiedBlock, error) bool) {
			if f.Order == "" {
				return
			}
			s.anticipated = nil
			end, err := c.readLog(f.Order, after, set, func(block order.Block) bool {
				if block.Anticipated {
					s.anticipated = append(s.anticipated, block)
					return true
				}
				return yield(&nodepb.CertifiedBlock{Payload: block.Payload}, nil)
			})
			s.notarized = end.next
			if err != nil && !errors.Is(err, errEnough) && !errors.Is(err, order.ErrUnsound) { // EndOf shows any loss.
				yield(nil, err)
			}
		}
	}
	return s, err
}

func (s *Source) noteLatest(certificate *wire.Certificate) {
	at := pointOf(certificate)
	if at.Compare(pointOf(s.Latest)) > 0 {
		s.Latest = certificate
	}
	if at.Compare(s.reach) > 0 {
		s.reach = at
	}
}

func (s *Source) addArchive(dir string) error {
	segments, err := archive.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(segments) > 0 {
		if s.floors, err = archive.FloorsOf(dir); err != nil {
			return err
		}
	}
	for _, file := range slices.Backward(segments) {
		contents, _ := os.ReadFile(file.Path) // Another source may have what cannot be read.
		if blocks := archive.Unpack(contents, file.First); len(blocks) > 0 {
			s.noteLatest(blocks[len(blocks)-1].Certificate)
			break
		}
	}
	for _, file := range segments {
		kept := segment{Span: shipment.Span{Epoch: s.reach.Epoch, First: file.First, End: file.End}, source: s}
		if end := file.ReadableEnd(); end > file.First {
			kept.End = end
		} else {
			kept.unreadable = true
		}
		kept.read = func(context.Context) ([]byte, error) { return os.ReadFile(file.Path) }
		if s.ownKey != nil {
			kept.ownPath = file.Path
		}
		s.history = append(s.history, kept)
	}
	return nil
}

// LogEnd says how an engine's log stands to the last block that has been rebuilt.
type LogEnd int

// The ends of a log.
const (
	LogUnknown LogEnd = iota // It is lost or damaged.
	LogWithin                // It shows that its validator has signed no later block, except in anticipation.
	LogLeadsOn               // It proves the next block final.
	LogBeyond                // It has later blocks, but not the next.
	LogPutBack               // It lacks a block that its validator has signed, so it shows nothing of that one's last votes.
)

// EndOf reads a source's log, and says where it ends.
func (r *Rebuilt) EndOf(s *Source) LogEnd {
	if s == nil || s.log == "" {
		return LogUnknown
	}
	if r.CutOff(s) {
		return LogWithin
	}
	view := r.Machine.View()
	isAnticipated := func(block order.Block) bool { return block.Anticipated }
	switch _, err := r.readLog(s.log, view.Height, voters{view.Validators, view.SignedCut}, isAnticipated); {
	case errors.Is(err, errEnough):
		return LogLeadsOn
	case errors.Is(err, order.ErrGap):
		return LogBeyond
	case err == nil || errors.Is(err, order.ErrUnsound) && !errors.Is(err, order.ErrDamaged):
		return LogWithin
	}
	return LogUnknown
}

// CutOff reports whether a source is from before the last cut, which has given up any later blocks and votes that it has.
func (r *Rebuilt) CutOff(s *Source) bool {
	epoch := r.lineage.cutEpoch()
	if s.Claimed == 0 || s.reach.Epoch >= epoch || proto.Equal(s.Latest, r.lineage.handovers[epoch-1]) {
		return false
	}
	// Its log may be on a disk of its own, and newer than the rest.
	_, err := r.readLog(s.log, s.reach.Height, r.lineage.votersOf(s.reach.Epoch), func(order.Block) bool { return true })
	return !errors.Is(err, order.ErrGap)
}

// Suffices reports whether a folder has the state that was taken, and reaches the last checkpoint by its own log.
func (r *Rebuilt) Suffices(s *Source) bool {
	if !slices.ContainsFunc(r.agreeing, func(c examined) bool { return c.source == s }) {
		return false
	}
	at := s.checkpoints[0].Point
	if at.Height < r.Checkpoint && at.Epoch == r.lineage.epochs.At(r.Checkpoint) && s.log != "" {
		_, _ = r.readLog(s.log, at.Height, r.lineage.votersOf(at.Epoch), func(block order.Block) bool { // The height shows any fault.
			at.Height = block.Height
			return at.Height < r.Checkpoint
		})
	}
	return at.Height >= r.Checkpoint
}

// pointOf returns what a certificate's header claims.
func pointOf(certificate *wire.Certificate) shipment.Point {
	var header wire.Header
	_ = proto.Unmarshal(certificate.GetHeader(), &header)
	return shipment.Point{Epoch: header.GetEpoch(), Height: header.GetHeight()}
}

var errEnough = errors.New("no more blocks are wanted")

// logTail is what a log says once it has been read to its end. The first field is as in order.Replayer.
type logTail struct {
	kept uint64
	next order.Notarized
}

// readLog reads a copy of an engine's folder, since opening one changes it. An epoch may have ordered blocks
// past its end, so the caller must stop there.
func (c Config) readLog(
	dir string, after uint64, set voters, yield func(order.Block) bool,
) (end logTail, err error) {
	copied, err := os.MkdirTemp(c.Scratch, "order-")
	if err != nil {
		return end, err
	}
	defer os.RemoveAll(copied)
	if err := store.CloneScratch(copied, dir); err != nil {
		return end, err
	}
	engine, err := c.Engine(order.Config{
		Dir: copied, Consortium: c.Ledger.Consortium, Cut: set.cut, Height: after, Validators: set.ValidatorSet,
		Key: identity.GenerateKey(), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return end, err
	}
	replayer, able := engine.(order.Replayer)
	if !able {
		return end, errors.New("its engine cannot read its log by itself")
	}
	end.kept, err = replayer.Replay(func(block order.Block) (sameSet *wire.ValidatorSet, err error) {
		if !yield(block) {
			err = errEnough
		}
		return sameSet, err
	})
	if notarizer, is := engine.(order.Notarizer); is {
		end.next = notarizer.Notarized()
	}
	return end, err
}
