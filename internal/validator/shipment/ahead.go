package shipment

import (
	"context"
	"iter"
)

// Ahead yields the results of some work for each number below a count, in order, and does so many at once.
func Ahead[T any](ctx context.Context, count, atOnce int, work func(context.Context, int) (T, error)) iter.Seq2[T, error] {
	type result struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var pending []chan result
		defer func() {
			cancel()
			for _, done := range pending {
				<-done
			}
		}()
		for begun := 0; begun < count || len(pending) > 0; {
			for ; begun < count && len(pending) < atOnce; begun++ {
				done := make(chan result, 1)
				pending = append(pending, done)
				go func(n int) {
					value, err := work(ctx, n)
					done <- result{value, err}
				}(begun)
			}
			next := <-pending[0]
			pending = pending[1:]
			if !yield(next.value, next.err) {
				return
			}
		}
	}
}
