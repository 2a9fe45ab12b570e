package snapshot_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/wire"
)

func TestTheKeptKeysOfAPastEpochAreNotBelieved(t *testing.T) {
	for name, test := range map[string]struct {
		kept, empty int
		seated      bool
		within      time.Duration
	}{
		"three, by one that had a seat":                         {3, 0, true, time.Minute},
		"four, by a newcomer":                                   {4, 0, false, time.Minute},
		"four, by one that the present set has not yet dialled": {4, 0, true, 4 * time.Second},
		"four, by one of two that it has not yet dialled":       {4, 1, true, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := &ledger{t: t}
				for seat := 1; seat <= test.kept; seat++ {
					l.serve(seat, height, "bad", nil)
				}
				for seat := range test.empty {
					l.attend(test.kept + 1 + seat)
				}
				set := committee.Set
				if !test.seated {
					set = &wire.ValidatorSet{Validators: set.GetValidators()[1:]}
				}
				fetcher := snapshot.NewFetcher(l.config(asker, nil), func() *wire.ValidatorSet { return set })
				l.nodes.Store(key(asker), fetcher)
				ctx, cancel := context.WithTimeout(t.Context(), test.within)
				defer cancel()
				if _, err := fetcher.Fetch(ctx, 0, l.store()); !errors.Is(err, context.DeadlineExceeded) {
					t.Fatalf("got %v", err)
				}
			})
		})
	}
}

// Two is as many as may lie at one time.
func TestTwoKeptKeysDeceiveNoNumberOfEmptyValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{t: t}
		l.serve(1, height, "bad", nil)
		l.serve(2, height, "bad", nil)
		for seat := 3; seat < 7; seat++ {
			l.attend(seat)
		}
		fetcher := l.fetcher()
		for range 10 {
			if _, err := fetcher.Fetch(t.Context(), 0, l.store()); !errors.Is(err, snapshot.ErrUnavailable) {
				t.Fatalf("got %v", err)
			}
		}
	})
}

func TestThreeSurvivorsRebuildTwoEmptyValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &ledger{t: t}
		for seat := 1; seat <= 3; seat++ {
			l.serve(seat, height, "good", nil)
		}
		l.attend(4)
		record, err := l.fetcher().Fetch(t.Context(), 0, l.store())
		if must(t, err); record.GetHeight() != height {
			t.Fatalf("got height %d", record.GetHeight())
		}
	})
}
