package geography

import (
	"testing"
	"time"
)

func TestALostPacketCostsARoundTripUnlessItIsTheLast(t *testing.T) {
	costs := map[string]int64{"...": 0, "x...": 20, "xx.x..": 40, "..x.": 40, "..xx.": 260, "..xxx.": 700}
	for fates, wantMs := range costs {
		left := fates
		lost := func() (lost bool) {
			lost, left = left[0] == 'x', left[1:]
			return lost
		}
		if got := Resending(3*packetBytes, 20*time.Millisecond, lost); got.Milliseconds() != wantMs || left != "" {
			t.Errorf("%s is %v late, with %q left", fates, got, left)
		}
	}
}
