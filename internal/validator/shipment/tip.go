package shipment

import (
	"context"
	"encoding/binary"
	"fmt"
	"path"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

const (
	tipName = tipDir + "/" + pointName + "-%016x"
	// keptTips leaves one to fall back on.
	keptTips = 2
)

// tip is the last block that a shipper had when it added to its shelf, with a short hash of that block's header. It is written
// before the log or the checkpoint, so it is never behind them.
//
// Its name lets a shipper recognise its own history from a list alone. Its object is the block's certificate, which shows a
// put-back to the other validators. The public half of the backup key reads that, and damage to the log does not touch it.
type tip struct {
	Point
	header uint64
}

func tipOf(at Point, header []byte) tip {
	digest := certify.HeaderDigest(header)
	return tip{at, binary.BigEndian.Uint64(digest[:])}
}

func (t tip) name() string { return fmt.Sprintf(tipName, t.Epoch, t.Height, t.header) }

func parseTip(name string) (t tip, ok bool) {
	ok = scans(name, tipDir+"/%d-%d-%x", &t.Epoch, &t.Height, &t.header) && name == t.name()
	return t, ok
}

// lastTip returns the zero one for a shelf that only earlier releases have filled.
func (c *Contents) lastTip() tip {
	if len(c.tips) == 0 {
		return tip{}
	}
	return c.tips[len(c.tips)-1]
}

// spentTips spares the last of each epoch, since a ledger that is put back can check only a certificate of the epoch it is in.
func (c *Contents) spentTips() (names []string) {
	for i, t := range c.tips[:max(len(c.tips)-keptTips, 0)] {
		if c.tips[i+1].Epoch == t.Epoch {
			names = append(names, t.name())
		}
	}
	return names
}

// shipTip ships any cuts first. It writes no tip if the shelf is known to have one that is no earlier.
func (s *Shipper) shipTip(ctx context.Context, at Point, certificate *wire.Certificate) error {
	if err := s.shipCuts(ctx); err != nil {
		return err
	}
	if !s.isPastTip(at) {
		return nil
	}
	next := tipOf(at, certificate.GetHeader())
	err := s.Shelf.putCertificate(ctx, next.name(), certificate)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.contents != nil && s.contents.lastTip().Compare(at) < 0 {
		s.contents.tips = append(s.contents.tips, next)
	}
	return err
}

func (s *Shipper) isPastTip(at Point) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.contents == nil || s.contents.lastTip().Compare(at) < 0
}

// renewTips stores the cuts and the tips again under the present key. A tip that it cannot read stays as it is.
func (s *Shipper) renewTips(ctx context.Context) error {
	listed, err := s.Shelf.listWritten(ctx, tipDir)
	if err != nil {
		return err
	}
	known := map[string]*wire.Certificate{}
	for epoch, handover := range s.Handovers() {
		known[cutName(uint64(epoch))] = handover
	}
	names := listed.cuts
	for _, t := range listed.tips {
		names = append(names, t.name())
	}
	for _, name := range names {
		done, err := s.Shelf.Storage.HasPresentKey(ctx, path.Join(s.Shelf.Dir, name))
		certificate := known[name]
		if !done && err == nil && certificate == nil {
			certificate, err = s.Shelf.getCertificate(ctx, name)
		}
		if !done && err == nil {
			err = s.Shelf.putCertificate(ctx, name, certificate)
		}
		if err != nil && !isSpoilt(err) {
			return err
		}
	}
	return nil
}

func (s Shelf) putCertificate(ctx context.Context, name string, certificate *wire.Certificate) error {
	encoded, err := proto.Marshal(certificate)
	if err != nil {
		return err
	}
	return s.whileMounted(ctx, func() error { return s.Storage.PutForWriters(ctx, path.Join(s.Dir, name), encoded) })
}

func (s Shelf) getCertificate(ctx context.Context, name string) (*wire.Certificate, error) {
	encoded, err := s.get(ctx, name)
	if err != nil {
		return nil, err
	}
	var certificate wire.Certificate
	if proto.Unmarshal(encoded, &certificate) != nil || len(certificate.Header) == 0 {
		return nil, s.damaged(name)
	}
	return &certificate, nil
}

func (s Shelf) tipCertificate(ctx context.Context, t tip) (*wire.Certificate, error) {
	certificate, err := s.getCertificate(ctx, t.name())
	if err == nil && tipOf(t.Point, certificate.Header) != t {
		return nil, s.damaged(t.name())
	}
	return certificate, err
}
