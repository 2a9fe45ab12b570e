package replica

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

func TestTheRoundTripIsThatOfTheSeatsWhichVote(t *testing.T) {
	const near, ocean = 16 * time.Millisecond, 96 * time.Millisecond
	for name, c := range map[string]struct {
		liars, dead []int
		want        time.Duration
	}{
		"all are up":                      {nil, nil, near},
		"a near site is silent":           {nil, []int{3, 4}, ocean},
		"liars draw out their pings":      {[]int{5, 6}, nil, near},
		"a liar is needed for the quorum": {[]int{6}, []int{3, 4}, greatestTrip},
	} {
		play(t, settledWorld(1, c.liars...), func(w *world) {
			w.delay, w.latePings = near/2, true
			w.seats[5].distance, w.seats[6].distance = (ocean-near)/2, (ocean-near)/2
			var dead []*node
			for _, seat := range c.dead {
				dead = append(dead, w.seats[seat])
			}
			w.filter = apart(dead...)
			w.load()
			if w.run(time.Second); w.seats[1].replica.roundTrip() != c.want {
				t.Errorf("when %s, it is %v", name, w.seats[1].replica.roundTrip())
			}
			w.heal()
			if w.run(2*time.Second + leastProbation); w.seats[1].replica.roundTrip() != near {
				t.Errorf("after %s, it stays at %v", name, w.seats[1].replica.roundTrip())
			}
		})
	}
}

// The far seats have missed the last blocks, and are needed for every quorum from then on.
func TestALeaderThatFallsSilentWithItsSiteIsReplacedAtTheNearPace(t *testing.T) {
	const near, ocean = 16 * time.Millisecond, 96 * time.Millisecond
	for offset := range 10 {
		play(t, settledWorld(1), func(w *world) {
			w.delay = near / 2
			site, far := w.seats[:2], w.seats[5:]
			far[0].distance, far[1].distance = (ocean-near)/2, (ocean-near)/2
			w.load()
			w.run(time.Second + time.Duration(2*offset)*time.Millisecond)
			w.filter = func(from, to *node, m *Message) *Message {
				if slices.Contains(site, from) && slices.Contains(far, to) {
					return nil
				}
				return m
			}
			w.run(ocean / 2)
			w.filter = apart(site...)
			began, input, timeout := w.now, w.input, w.seats[3].replica.timeout()
			w.await("a new block", func() bool { return w.seats[3].state.input > input })
			if w.now-began > timeout+6*ocean { // for the wishes, two fetches, the skips and the block
				t.Errorf("it took %v, where the timeout was %v", w.now-began, timeout)
			}
		})
	}
}

func TestASeatWhoseVotesToFinalizeAreUselessDoesNotCountAsNear(t *testing.T) {
	const near, ocean = 16 * time.Millisecond, 96 * time.Millisecond
	play(t, settledWorld(1, 4), func(w *world) {
		w.delay = near / 2
		w.seats[5].distance, w.seats[6].distance = (ocean-near)/2, (ocean-near)/2
		w.filter = func(from, _ *node, m *Message) *Message {
			if from.liar {
				m = &Message{proto.CloneOf(m.Message), m.hash}
				m.Finalize = nil
			}
			return m
		}
		w.load()
		if w.run(time.Second); w.seats[1].replica.roundTrip() != ocean {
			t.Errorf("the round trip is %v", w.seats[1].replica.roundTrip())
		}
	})
}
