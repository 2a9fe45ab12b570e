package contract

import (
	"testing"
	"time"
)

// Most machines that run tests are in UTC, where no time with an offset would be put in the machine's zone.
func TestATimeIsNotInTheZoneOfAMachineEastOfGreenwich(t *testing.T) {
	own := time.Local
	t.Cleanup(func() { time.Local = own })
	time.Local = time.FixedZone("CET", 3600)
	got, err := parse[time.Time]([]byte(`"2027-03-27T12:00:00+01:00"`), fromCaller)
	if name, offset := got.Zone(); err != nil || name != "" || offset != 3600 {
		t.Errorf("got %v, %v", got, err)
	}
}
