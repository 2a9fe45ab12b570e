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

// certificateSegments bounds how much of a folder's history is searched for the certificates after its checkpoint.
const certificateSegments = 64

// Folder is the data of a validator or an observer that is not running. A part that it has lost is empty here.
type Folder struct {
	Name                  string
	State, Order, Archive string
	// View is the ledger at the state's checkpoint.
	View *ledger.View
	// Own says that it belongs to a validator that is being recovered.
	Own bool
	// Certificates are those of its blocks, if it has no archive.
	Certificates []*wire.Certificate
}

// FromFolder returns a folder as a source.
func (c Config) FromFolder(f Folder) (*Source, error) {
	s := &Source{Name: f.Name, certificates: f.Certificates}
	if f.State != "" {
		s.reach = shipment.Point{Epoch: f.View.Validators.GetEpoch(), Height: f.View.Height}
		s.checkpoints = []checkpoint{{s.reach, s, func(_ context.Context, dir string) (vouched, error) {
			return vouched{}, store.Clone(dir, f.State)
		}}}
	}
	if f.Archive != "" {
		if err := s.addArchive(f); err != nil {
			return nil, err
		}
	}
	for _, certificate := range s.certificates {
		if at := pointOf(certificate); at.Compare(s.reach) > 0 {
			s.reach, s.Latest = at, certificate
		}
	}
	s.Claimed = s.reach.Height
	s.blocks = func(_ context.Context, after uint64, set *wire.ValidatorSet) iter.Seq2[*nodepb.CertifiedBlock, error] {
		return func(yield func(*nodepb.CertifiedBlock, error) bool) {
			if f.Order == "" {
				return
			}
			s.anticipated = nil
			err := c.readLog(f.Order, after, set, func(block order.Block) bool {
				if block.Signed != nil {
					s.anticipated = append(s.anticipated, block)
					return true
				}
				return yield(&nodepb.CertifiedBlock{Payload: block.Payload}, nil)
			})
			if err != nil {
				yield(nil, err)
			}
		}
	}
	return s, nil
}

func (s *Source) addArchive(f Folder) error {
	segments, err := archive.List(f.Archive)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	checkpoint, epoch := s.reach.Height, s.reach.Epoch
	for _, file := range slices.Backward(segments[max(len(segments)-certificateSegments, 0):]) {
		contents, _ := os.ReadFile(file.Path) // Another source may have what cannot be read.
		for _, block := range archive.Unpack(contents, file.First) {
			s.certificates, epoch = append(s.certificates, block.Certificate), max(epoch, pointOf(block.Certificate).Epoch)
		}
		if file.First <= checkpoint {
			break
		}
	}
	for _, file := range segments {
		kept := segment{Span: shipment.Span{Epoch: epoch, First: file.First, End: file.End}, source: s}
		kept.read = func(context.Context) ([]byte, error) { return os.ReadFile(file.Path) }
		if f.Own {
			kept.ownPath = file.Path
		}
		s.history = append(s.history, kept)
	}
	return nil
}

// pointOf returns what a certificate's header claims.
func pointOf(certificate *wire.Certificate) shipment.Point {
	var header wire.Header
	_ = proto.Unmarshal(certificate.GetHeader(), &header)
	return shipment.Point{Epoch: header.GetEpoch(), Height: header.GetHeight()}
}

var errEnough = errors.New("no more blocks are wanted")

// readLog reads a copy of an engine's folder, since opening one changes it. An epoch may have ordered blocks
// past its end, so the caller must stop there.
func (c Config) readLog(dir string, after uint64, set *wire.ValidatorSet, yield func(order.Block) bool) error {
	copied, err := os.MkdirTemp(c.Scratch, "order-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(copied)
	if err := store.Clone(copied, dir); err != nil {
		return err
	}
	engine, err := c.Engine(order.Config{
		Dir: copied, Consortium: c.Ledger.Consortium, Height: after, Validators: set, Key: identity.GenerateKey(),
		Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	replayer, able := engine.(order.Replayer)
	if !able {
		return errors.New("its engine cannot read its log by itself")
	}
	_, err = replayer.Replay(func(block order.Block) (sameSet *wire.ValidatorSet, err error) {
		if !yield(block) {
			err = errEnough
		}
		return sameSet, err
	})
	if errors.Is(err, errEnough) || errors.Is(err, order.ErrUnsound) { // Its latest certificate shows any loss.
		return nil
	}
	return err
}
