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
		reports := backupReports{}
		for i, state := range others {
			if state != 'u' {
				reports[mesh.Key(seats.Validators[i+1].NodeKey)] = &nodepb.BackupReport{Stopping: state == 's'}
			}
		}
		if got := reports.allStop(seats, mesh.Key(seats.Validators[0].NodeKey)); got != want {
			t.Errorf("beside the seats %s, it stops: %v", others, got)
		}
	}
}
