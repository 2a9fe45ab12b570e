package fleet

import (
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Each rotation calls for two checkpoints, and a validator stops executing while it has too many that are unwritten.
func TestRotationsInARowDoNotMakeALedgerWaitForItsDisks(t *testing.T) {
	const writing, ledgers, rotations = 600 * time.Millisecond, 16, 4
	var waited time.Duration
	for seed := range uint64(ledgers) {
		s := newSurvivors(t, seed)
		s.makeQuick()
		s.checkpointSyncs = int(writing / (syncUnits * s.unit))
		s.commit(time.Minute)
		s.run(s.upTo(5 * time.Second))
		for range rotations {
			s.rotate(seven.Seats - 1)
		}
		s.commit(time.Minute)
		var waits []time.Duration
		for _, m := range s.seated() {
			waits = append(waits, m.replica.waitedForDisk)
		}
		slices.Sort(waits)
		waited += waits[seven.Quorum-1]
	}
	// A write takes from 0.3 to 0.9 s, so a quorum still waits now and then for a disk that has been slower than the rest.
	if each := waited / (ledgers * rotations); each > writing/30 {
		t.Errorf("a quorum has waited %v for its disks in each rotation", each)
	}
}

func TestANewcomerFindsTheBlocksOfItsHandoverInTheShortestLogs(t *testing.T) {
	const rotations = 4
	for seed := range uint64(32) {
		s := newSurvivors(t, seed)
		s.makeQuick()
		s.keptCheckpoints, s.checkpointSyncs = 1, leastCheckpointSyncs
		s.commit(time.Minute)
		for n := range rotations {
			s.rotate(1 + n)
		}
		s.commit(time.Minute)
		if snapshots := s.Tally["snapshots"]; snapshots != rotations {
			t.Fatalf("seed %d: %d newcomers have needed %d snapshots", seed, rotations, snapshots)
		}
	}
}

// The last seat's validator moves to a seat that is removed, and the first seat then leads.
func TestAChangeOfSizeDoesNotGiveTheLeadToAValidatorThatHasJustJoined(t *testing.T) {
	s := newSurvivors(t, 1)
	s.makeQuick()
	s.commit(time.Minute)
	resize := func(rotation *wire.Rotation) time.Duration {
		epoch, proposal := len(s.sets), &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: rotation}}
		s.Submit(s.name, &wire.Payload{Decrees: [][]byte{s.ledger.Decree(proposal)}})
		s.await("the handover is sealed", 5*time.Second, func() bool { return len(s.tip().View.Handovers) >= epoch })
		return s.Now()
	}
	joined := resize(&wire.Rotation{Seat: seven.Seats, Seats: seven.Seats + 1, Newcomer: testbed.Validator("newcomer")})
	if after := resize(&wire.Rotation{Seats: seven.Seats, Leaver: s.seated()[0].key[:]}) - joined; after < 4*tick {
		t.Errorf("it leads %v after it has joined", after)
	}
}
