package loop_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/client/internal/loop"
)

// The clock here is synctest's, so the times are exact.
func TestOnlyTasksThatComeCloseTogetherWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		l, start := loop.New(), time.Now()
		var ran []time.Duration
		task := func(now time.Time) { ran = append(ran, now.Sub(start)) }
		go l.Run(ctx, func(time.Time) {})
		for _, step := range []struct {
			at   time.Duration
			post func(loop.Task) bool
		}{{0, l.Post}, {1, l.Post}, {2, l.Post}, {time.Second, l.Rush}, {time.Second + 1, l.Post}, {time.Second + 2, l.Post}} {
			time.Sleep(time.Until(start.Add(step.at)))
			step.post(task)
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		want := []time.Duration{0, loop.Linger, loop.Linger, time.Second, time.Second + 1, time.Second + 2}
		if !slices.Equal(ran, want) || l.Post(task) {
			t.Errorf("tasks ran at %v, want %v, and none after the end", ran, want)
		}
	})
}
