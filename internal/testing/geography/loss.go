package geography

import "time"

const (
	packetBytes = 1460
	// Linux waits for leastTimeout and a round trip before it sends a packet again with nothing to prompt it.
	leastTimeout = 200 * time.Millisecond
	leastTrip    = time.Millisecond
	mostResends  = 8
)

// Resending returns how much later one write to a TCP connection arrives whole, if lost decides the fate of each packet. A
// packet that others follow is sent again after a round trip. The last is probed for after two, and then waits for timeouts that
// double. The sender's window does not shrink, as it would under a congestion control that goes by loss.
func Resending(bytes int, roundTrip time.Duration, lost func() bool) (late time.Duration) {
	roundTrip = max(roundTrip, leastTrip)
	for left := bytes; left > 0; left -= packetBytes {
		var waited time.Duration
		for resends := 0; resends < mostResends && lost(); resends++ {
			switch {
			case left > packetBytes:
				waited += roundTrip
			case resends == 0:
				waited += 2 * roundTrip
			default:
				waited += (leastTimeout + roundTrip) << (resends - 1)
			}
		}
		late = max(late, waited)
	}
	return late
}
