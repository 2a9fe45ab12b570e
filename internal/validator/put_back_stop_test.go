package validator

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

func TestAValidatorThatMustStopWaitsForAQuorumAndForEachSeatThatItHasHeard(t *testing.T) {
	seats := certifytest.New("main", wire.Scheme_SCHEME_ED25519).Set
	// A letter stands for each seat after its own: one that is stopping, running or unheard.
	for others, want := range map[string]bool{
		"uuuuuu": false, "sssuuu": false, "ssssuu": true, "ssssru": false, "sssssr": false, "ssssss": true,
	} {
		if got := heardFrom(seats, others).allStop(seats, mesh.Key(seats.Validators[0].NodeKey)); got != want {
			t.Errorf("beside the seats %s, it stops: %v", others, got)
		}
	}
}

func TestAShipperOutwaitsAQuorumAndTheOthersOutwaitItsLostAnswers(t *testing.T) {
	seats := certifytest.New("main", wire.Scheme_SCHEME_ED25519).Set
	// A letter stands for each other seat, as above. A capital one has a backup.
	for _, c := range []struct {
		others                 string
		ships, patient, mayEnd bool
	}{
		{"uuuuuu", true, false, false}, {"sssrrr", true, false, false}, {"ssssrr", true, true, false}, {"ssssrr", true, false, true},
		{"Ssssuu", true, true, true}, {"Ssssss", false, true, false}, {"Suuuuu", false, false, true}, {"ssssuu", false, true, true},
	} {
		self := mesh.Key(seats.Validators[0].NodeKey)
		if got := heardFrom(seats, c.others).letStop(seats, self, c.ships, c.patient); got != c.mayEnd {
			t.Errorf("%+v: it stops: %v", c, got)
		}
	}
}

func heardFrom(seats *wire.ValidatorSet, others string) backupReports {
	reports := backupReports{}
	for i, state := range others {
		if state != 'u' {
			reports[mesh.Key(seats.Validators[i+1].NodeKey)] = &nodepb.BackupReport{Stopping: state != 'r', Readable: state == 'S'}
		}
	}
	return reports
}

func TestAReportTellsOnlyAReleaseThatKnowsTheFieldOfAStop(t *testing.T) {
	for format, want := range map[uint32]bool{6: false, 7: false, 8: true} {
		sent := reportIn(format, &nodepb.BackupReport{Stopping: true, Last: &wire.Certificate{}})
		if sent.Stopping != want || sent.Last == nil {
			t.Errorf("format %d is sent %v", format, sent)
		}
	}
}
