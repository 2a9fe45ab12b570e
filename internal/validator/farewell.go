package validator

import (
	"math"
	"sync"

	"harbourline.example/calltree/internal/protocol/rule"
)

// farewellSlack is how many blocks before this validator's last a shipper may have stopped, when both were told to at once.
const farewellSlack = 256

// lastSaved has the heights of the last two checkpoints that are on disk.
type lastSaved struct {
	mu               sync.Mutex
	previous, latest uint64
}

func (s *lastSaved) note(height uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.previous, s.latest = s.latest, height
	if s.previous == 0 {
		s.previous = height
	}
}

func (s *lastSaved) last() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest
}

// safelyBefore returns a checkpoint that a backup reaches even if it ends a little before a height.
func (s *lastSaved) safelyBefore(height uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest+farewellSlack <= height {
		return s.latest
	}
	return s.previous
}

// leaveFarewell is called once the driver has stopped for good.
func (r *replica) leaveFarewell() {
	from := r.saved.safelyBefore(r.archive.Highest())
	if from == 0 {
		return
	}
	certificates, _ := r.archivedCertificates(from+1, math.MaxInt)
	if len(certificates) == 0 {
		certificates, _ = r.archivedCertificates(from, 1)
	}
	if !rule.Farewells.In(r.driver.View().Format) || len(certificates) == 0 {
		if err := r.muster.mark.Advance(); err != nil {
			r.Log.Warn("could not raise its mark, so this stop counts as a crash", "error", err)
		}
		return
	}
	err := r.muster.mark.Leave(certificates, func(dir string) error { return r.driver.CopyTail(from, dir) })
	if err != nil {
		r.Log.Warn("could not leave its last votes beside its keys, so a backup alone cannot bring it back", "error", err)
	}
}
