package history

import "iter"

// ahead runs a sequence on a goroutine of its own, a little ahead of its reader. The sequence ends at its first error.
func ahead[T any](items iter.Seq2[T, error]) iter.Seq2[T, error] {
	const together, batchesAhead = 512, 8
	return func(yield func(T, error) bool) {
		batches, stop := make(chan []T, batchesAhead), make(chan struct{})
		var failure error
		go func() {
			defer close(batches)
			var batch []T
			for item, err := range items {
				if err != nil {
					failure = err
					break
				}
				batch = append(batch, item)
				if len(batch) < together {
					continue
				}
				select {
				case batches <- batch:
					batch = make([]T, 0, together)
				case <-stop:
					return
				}
			}
			select {
			case batches <- batch:
			case <-stop:
			}
		}()
		defer close(stop)
		for batch := range batches {
			for _, item := range batch {
				if !yield(item, nil) {
					return
				}
			}
		}
		if failure != nil {
			yield(*new(T), failure)
		}
	}
}
