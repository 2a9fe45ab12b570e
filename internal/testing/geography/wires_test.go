package geography

import (
	"testing"
	"time"

	"harbourline.example/calltree/wire"
)

func TestAHopOnTheWires(t *testing.T) {
	set := &wire.ValidatorSet{Ledger: "cash", Validators: make([]*wire.Validator, 7)}
	four := FourSites([]string{"cash"})
	for _, c := range []struct {
		layout   *Layout
		from, to string
		wantMs   float64
	}{
		{Apart([]string{"cash", "fx"}, 7, 80), "cash-0", "fx-0", 3 * 40},
		{four, London, London, 7.5 + 7 + 8.5}, // Frankfurt hears Amsterdam's vote, and then sends its share.
		{four.Without(London), Frankfurt, Frankfurt, 7 + 43 + 47.5},
	} {
		if got := c.layout.Hop(set, c.from, c.to); got != time.Duration(c.wantMs*float64(time.Millisecond)) {
			t.Errorf("from %s to %s takes %v, want %v ms", c.from, c.to, got, c.wantMs)
		}
	}
}
