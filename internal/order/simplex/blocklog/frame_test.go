package blocklog

import (
	"testing"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// An old vote record that came back in this way would let a validator vote twice in one slot.
func TestAWriteThatIsTornAfterItsSaltRevivesNoOldFrame(t *testing.T) {
	record := &simplexpb.Record{Entry: &simplexpb.Record_Pledge{Pledge: &simplexpb.Pledge{Voted: 33}}}
	for _, former := range []salt{{7: 3}, {7: 4}} {
		data, err := appendFrame(nil, &file{salt: former}, record)
		if err != nil || parseFrame(data, former) == nil {
			t.Fatalf("the frame is not whole under its own salt: %v", err)
		}
		next := salt{7: 6}
		if copy(data, next[:]); parseFrame(data, next) != nil {
			t.Errorf("a frame of salt %x passes for one of salt %x", former, next)
		}
	}
}
