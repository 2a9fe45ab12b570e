package archive_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/archive"
)

func TestReadingThroughFindsDamageThatNobodyHasAskedFor(t *testing.T) {
	for _, rotted := range []int{-1, 0, 1, 2} {
		dir := t.TempDir()
		a := grow(t, dir, 0, 30)
		if rotted >= 0 {
			rot(t, dir, rotted)
		}
		t.Run("", func(t *testing.T) {
			t.Parallel()
			b := archive.NewBackfill(archive.BackfillConfig{
				Archive: a, Full: func() bool { return true }, Log: slog.New(slog.DiscardHandler),
			})
			asked := time.Now()
			if !b.Holding().Whole || b.ReadThrough(time.Since(asked)) {
				t.Fatal("it knows something before it has read anything")
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			ended := make(chan error)
			go func() { ended <- b.Run(ctx) }()
			for !b.ReadThrough(time.Since(asked)) && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			if holding := b.Holding(); ctx.Err() != nil || holding.Whole != (rotted < 0) || b.ReadThrough(0) {
				t.Errorf("with segment %d rotted, it holds %+v: %v", rotted, holding, ctx.Err())
			}
			cancel()
			must(t, <-ended)
		})
	}
}
