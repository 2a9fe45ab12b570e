package driver

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

type sizedState struct {
	State
	bytes    int
	captured *int
}

func (s sizedState) Capture() int { *s.captured++; return s.bytes }

func TestAHeavyStateIsWrittenBeforeTheNextIsCaptured(t *testing.T) {
	for bytes, want := range map[int]int{heavyState - 1: UnwrittenCheckpoints, heavyState: 1} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			d, captured := &Driver{ctx: ctx, unwritten: make(chan struct{}, UnwrittenCheckpoints)}, 0
			go func() {
				var err error
				for err == nil {
					err = d.capture(&Executed{State: sizedState{bytes: bytes, captured: &captured}})
				}
				if !errors.Is(err, context.Canceled) {
					t.Error(err)
				}
			}()
			for written := range 3 {
				if synctest.Wait(); captured-written != want {
					t.Errorf("%d states of %d bytes are in memory, want %d", captured-written, bytes, want)
				}
				<-d.unwritten
			}
			cancel()
		})
	}
}
