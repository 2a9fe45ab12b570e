package validator

import (
	"sync"
	"testing"
	"testing/synctest"
)

// If they were filled in turn, the first would wait for ever, which synctest reports as a deadlock.
func TestNoFolderWaitsForAnotherToBeFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		patients := []*patient{{}, {}, {}}
		var begun sync.WaitGroup
		begun.Add(len(patients))
		err := fillTogether(patients, make([]Verdict, len(patients)), func(*patient, Verdict) error {
			begun.Done()
			begun.Wait()
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
