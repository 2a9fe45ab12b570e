package mesh

import (
	"testing"
	"time"
)

// talk has one validator write to another, and ask for the round trip, as at every block. It returns the longest answer.
func talk(a, b *validator, lasts time.Duration) (longest time.Duration) {
	for began := time.Now(); time.Since(began) < lasts; time.Sleep(20 * time.Millisecond) {
		a.Send(b.self, Order, nil)
		longest = max(longest, a.RoundTrip(b.self))
	}
	return longest
}

func TestALongerRouteShowsSoonAndABusyMomentDoesNot(t *testing.T) {
	const near, far = time.Millisecond, 40 * time.Millisecond
	eachWay(t, func(t *testing.T, n *network, first, second Config) {
		n.delay = near
		a, b := n.start(first), n.start(second)
		talk(a, b, tripsLast)
		for range 40 {
			n.set(func() { n.delay = far })
			longest := talk(a, b, lengthenedAfter/2)
			n.set(func() { n.delay = near })
			if longest = max(longest, talk(a, b, lengthenedAfter)); longest != 2*near {
				t.Fatalf("a busy moment made the round trip %v", longest)
			}
		}
		n.set(func() { n.delay = far })
		if got := talk(a, b, pingAfter+lengthenedAfter+4*far); got != 2*far {
			t.Errorf("the round trip is still %v", got)
		}
	})
}
