package recovery

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/validator/shipment"
)

func TestEveryGapInHistoryThatStaysInStorageIsNamed(t *testing.T) {
	var listed []segment
	for _, span := range [][2]uint64{{5, 20}, {8, 12}, {20, 30}, {35, 35}, {40, 50}, {60, 70}} {
		listed = append(listed, segment{Span: shipment.Span{First: span[0], End: span[1]}})
	}
	for height, want := range map[uint64]string{1: "[]", 25: "[1 to 4]", 55: "[1 to 4 30 to 39 50 to 54]"} {
		var gaps []string
		for _, fault := range lostBelow(listed, height) {
			gaps = append(gaps, strings.TrimPrefix(fault.Err.Error(), "none has the history of blocks "))
		}
		if fmt.Sprint(gaps) != want {
			t.Errorf("below %d it names %q", height, gaps)
		}
	}
}
