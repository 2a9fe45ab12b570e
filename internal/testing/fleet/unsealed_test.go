package fleet

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func (s *survivors) keepDown(machines ...*machine) {
	for _, m := range machines {
		m.retired = true
		m.kill(true)
	}
}

func (s *survivors) bringBack(machines ...*machine) {
	for _, m := range machines {
		m.retired = false
		m.boot()
	}
}

// cutAllUnsynced is a power cut that leaves no certificate which was not synced.
func (m *machine) cutAllUnsynced() {
	m.cutPower(0)
	m.disk.archivedThrough = min(m.disk.archivedThrough, max(m.disk.checkpoint, m.disk.archiveSynced))
}

// beginHandover gives away the first seat, and returns the newcomer as soon as a block has ended the epoch.
func (s *survivors) beginHandover() *machine {
	newcomer := testbed.Validator("newcomer")
	rotation := &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Newcomer: newcomer}}}
	s.Submit(s.name, &wire.Payload{Decrees: [][]byte{s.ledger.Decree(rotation)}})
	s.await("the epoch has ended", time.Minute, func() bool { return s.tip().View.Unsealed != nil })
	return s.find(newcomer)
}

// Two seats are down, and the newcomer crashes, so the handover is certified and cannot be sealed. Then the leaver and two others
// are lost, and the first two and the newcomer return. Only two of the five have seen the certificate.
func TestFiveOfTheNewSetSealACertifiedHandover(t *testing.T) {
	for name, c := range map[string]struct{ powerCut, pruned bool }{
		"after a power cut": {powerCut: true}, "when two need a snapshot": {pruned: true}, "both": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
				s := newSurvivors(t, seed)
				s.makeQuick()
				s.commit(time.Minute)
				old := s.seated()
				s.keepDown(old[seven.Quorum:]...)
				if c.pruned {
					s.keptCheckpoints = 3
					s.age()
					s.run(20 * time.Second)
				}
				newcomer := s.beginHandover()
				s.keepDown(newcomer)
				s.run(5 * time.Second)
				if s.tip().View.Unsealed == nil {
					t.Fatal("the handover was sealed")
				}
				s.keepDown(old[:3]...)
				if c.powerCut {
					for _, m := range old[3:seven.Quorum] {
						m.cutAllUnsynced()
					}
					s.run(5 * time.Second)
				}
				s.bringBack(old[5], old[6], newcomer)
				s.commit(time.Minute)
			}
		})
	}
}

// The power fails before any sync that began after the handover has ended. The log has the handover's own certificate.
func TestASealedHandoverDoesNotOutliveTheCertificatesBeforeIt(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		s := newSurvivors(t, seed)
		s.makeQuick()
		s.commit(time.Minute)
		old := s.seated()
		for _, m := range old {
			m.disk.slowArchive = time.Second
		}
		s.keepDown(old[0])
		newcomer := s.rotate(0)
		s.keepDown(old[seven.Quorum:]...)
		for _, m := range append(old[1:seven.Quorum], newcomer) {
			m.cutAllUnsynced()
		}
		s.commit(time.Minute)
	}
}

func TestANewcomerIsNotReadyUntilItsHandoverIsCertified(t *testing.T) {
	s := newSurvivors(t, 1)
	s.makeQuick()
	s.commit(time.Minute)
	old := s.seated()
	s.keepDown(old[seven.Quorum:]...)
	newcomer := s.beginHandover()
	s.sharesLost = true
	d := newcomer.replica.driver
	s.await("it has its seat", time.Second, func() bool { return d.Seat() >= 0 })
	for end := s.Now() + 2*time.Second; s.Now() < end; s.Next()() {
		if !d.KeepsUp() || d.Stalled() == "" {
			t.Fatalf("%v, and gives this reason not to be ready: %q", newcomer, d.Stalled())
		}
	}
	s.sharesLost = false
	s.commit(time.Minute)
	if why := d.Stalled(); why != "" {
		t.Fatal(why)
	}
}
