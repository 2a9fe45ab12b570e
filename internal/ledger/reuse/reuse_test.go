package reuse

import "testing"

func TestARecordThatIsNotKeptHoldsNoOthersInMemory(t *testing.T) {
	type record struct{ next *record }
	var pool Pool[record]
	var last *record
	for range 2 * spare {
		last = &record{last}
		pool.Retire(last)
	}
	pool.Recycle()
	if last.next != nil || len(pool.free) != spare {
		t.Errorf("the last record leads to %p, and %d are kept", last.next, len(pool.free))
	}
}
