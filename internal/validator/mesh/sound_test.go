package mesh

import (
	"slices"
	"testing"
	"time"
)

func TestASeatIsSilentOnlyWhileItsLinkIsDown(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash := newHistory("cash", 0)
		var seats []*validator
		var others []string
		for seat, listed := range cash.set(0).Validators {
			seats, others = append(seats, n.start(cash.seat(0, seat))), append(others, listed.Name)
		}
		stranger := n.start(config("stranger", Roster{Validators: cash.set(0)}))
		wantSilent := func(afterSeconds int, want []string) {
			t.Helper()
			for range afterSeconds {
				time.Sleep(time.Second)
				seats[0].SoundSeats(time.Now().Add(-4 * time.Second))
			}
			if got := seats[0].SilentSeats(time.Now().Add(-10 * time.Second)); !slices.Equal(got, want) {
				t.Fatalf("the silent seats are %q, want %q", got, want)
			}
		}
		wantSilent(0, nil)
		wantSilent(60, nil) // The links are idle.
		n.set(func() { n.swallowing = true })
		wantSilent(11, others[1:])
		if named := stranger.SilentSeats(time.Now()); named != nil {
			t.Errorf("a validator with no seat names %q", named)
		}
		n.set(func() { n.swallowing = false })
		wantSilent(10, nil)
	})
}
