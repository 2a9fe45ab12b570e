package cuts

import "testing"

func TestAnOutsideSystemsBooksMatchAfterCutsAndRepairs(t *testing.T) {
	t.Parallel()
	total := Tally{}
	for seed := *first; seed < *first+*seeds/2; seed++ {
		tally, err := run(seed, &world{ports: true})
		if err != nil {
			t.Error(err)
		}
		for what, count := range tally {
			total[what] += count
		}
	}
	t.Log(total)
	for _, what := range []string{
		"orphaned holds", "confirms that a cut had lost", "ports that an audit resumed",
		"orders that are BOOKING_BOOKED", "orders that are BOOKING_SPLIT",
	} {
		if total[what] == 0 && *seeds >= 60 {
			t.Errorf("no seed had %s", what)
		}
	}
}
