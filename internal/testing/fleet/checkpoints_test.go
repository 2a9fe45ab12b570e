package fleet

import (
	"slices"
	"testing"
	"time"
)

func TestDistantValidatorsGoOnPastACheckpointThatIsNotFinal(t *testing.T) {
	s := newSurvivors(t, 1)
	s.makeQuick()
	s.near = 40 * time.Millisecond
	passesCheckpoint := func(m *machine) bool {
		return m.replica != nil && len(m.replica.unfinal) > 1 && m.replica.unfinal[0].state != nil
	}
	var keepBusy func()
	keepBusy = func() {
		s.submit()
		s.After(20*time.Millisecond, keepBusy)
	}
	s.commit(time.Minute)
	keepBusy()
	s.await("a block follows one", 20*time.Second, func() bool { return slices.ContainsFunc(s.up(), passesCheckpoint) })
}
