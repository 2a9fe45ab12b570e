package blockpath

import (
	"testing"
	"time"
)

// Six copies of 120 kB take 58 ms at 100 Mbit/s.
func TestALargeProposalsOwnSendingIsNoFaultOfTheLinks(t *testing.T) {
	const late = 40 * time.Millisecond
	for bytes, want := range map[int]time.Duration{2000: late, 120_000: 0} {
		if got := unexplained(Block{Packed: bytes, Overtaken: late}); got != want {
			t.Errorf("of a proposal of %d bytes, %v are held against the links", bytes, got)
		}
	}
}
