package shipment

import (
	"context"
	"fmt"
	"slices"
)

// Machines that are put back to just before a cut have every block of their epoch, so no tip shows what they have lost. The cut
// does. A checkpoint has it, but a shipper with a public key may be unable to open one, so each cut is also kept beside the tips.

const cutPrefix = tipDir + "/cut-"

func cutName(endedEpoch uint64) string { return fmt.Sprintf(cutPrefix+"%06d", endedEpoch) }

func (s *Shipper) shipCuts(ctx context.Context) error {
	if len(s.unshippedCuts()) == 0 {
		return nil
	}
	s.labelling.Lock() // Otherwise a survey might miss one, and a bucket may refuse to take it twice.
	defer s.labelling.Unlock()
	for _, epoch := range s.unshippedCuts() {
		if err := s.Shelf.putCertificate(ctx, cutName(epoch), s.Handovers()[epoch]); err != nil {
			return err
		}
		s.mu.Lock()
		s.contents.cuts = append(s.contents.cuts, cutName(epoch))
		s.mu.Unlock()
	}
	return nil
}

// unshippedCuts returns the epochs that they end. A cut waits until it is on the validator's disk, so that a mere restart never
// looks like a put-back.
func (s *Shipper) unshippedCuts() (ended []uint64) {
	cuts := cutsOf(s.Handovers())
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, cut := range cuts {
		if s.contents != nil && cut.Epoch <= s.saved.Epoch && !slices.Contains(s.contents.cuts, cutName(cut.Epoch-1)) {
			ended = append(ended, cut.Epoch-1)
		}
	}
	return ended
}
