package validator

import (
	"testing"
	"time"
)

func TestOnlyASilentLedgerWhoseBatchesStillArriveShowsAValidatorCutOff(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		leads                  bool
		speaksFor, deliversFor time.Duration
		from, until            time.Duration
	}{
		"a leader that is cut off":   {leads: true, deliversFor: never, from: 1500 * time.Millisecond, until: never},
		"a follower that is cut off": {deliversFor: never, from: 12250 * time.Millisecond, until: never},
		"a healthy ledger":           {leads: true, speaksFor: never, deliversFor: never},
		"a ledger that has died":     {leads: true, deliversFor: time.Second},
		"a stream that has ended": {
			leads: true, deliversFor: 5 * time.Second, from: 1500 * time.Millisecond, until: 35 * time.Second,
		},
	} {
		var known reach
		began, seen := time.Unix(1e9, 0), sighting{seats: 7}
		for at := time.Duration(0); at < time.Minute; at += reachTick {
			seen.now = began.Add(at)
			if at <= c.speaksFor {
				seen.heard = seen.now
			}
			if at <= c.deliversFor {
				seen.received++
			}
			known.follow(seen)
			if c.leads && known.worthHailing(seen.now) {
				known.answerBy = seen.now.Add(answerWithin)
			}
			if want := c.from <= at && at < c.until; known.cutOff(seen.now) != want {
				t.Fatalf("%s: after %v, want cut off to be %t", name, at, want)
			}
		}
	}
}
