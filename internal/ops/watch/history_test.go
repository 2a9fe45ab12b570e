package watch

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

func TestCopyingHistoryIsAProblemWhileFewHaveIt(t *testing.T) {
	// Each letter is a seat. It has all the history (a), or what its retention keeps (r), or is copying (c).
	for seats, want := range map[string][2]int{
		"aaaaaaa": {0, 0}, "aarrrrr": {0, 0}, "aaaaacc": {0, 2}, "aaaaccc": {3, 0}, "aacrrrr": {1, 0}, "ccccccc": {7, 0},
	} {
		var replies []reply[*wire.HealthResponse]
		for _, kind := range seats {
			replies = append(replies, reply[*wire.HealthResponse]{
				from: &client.Validator{Validator: &wire.Validator{}},
				value: &wire.HealthResponse{
					Ready: true, HistoryFrom: map[rune]uint64{'a': 1, 'r': 50, 'c': 70}[kind], HistoryCopying: kind == 'c',
					HistoryWhole: kind != 'c',
				},
			})
		}
		var health Health
		if health.judge(seven.Set(), replies); [2]int{len(health.Problems), len(health.Warnings)} != want {
			t.Errorf("with seats %s, the problems are %q and the warnings %q", seats, health.Problems, health.Warnings)
		}
	}
}

func TestHistoryThatNobodyHasIsNamed(t *testing.T) {
	for _, c := range []struct {
		whole, copying bool
		named          int
	}{{false, false, 1}, {true, false, 0}, {false, true, 0}} {
		var replies []reply[*wire.HealthResponse]
		for seat := range 7 {
			from := &client.Validator{Validator: &wire.Validator{Name: fmt.Sprint("v", seat)}}
			value := &wire.HealthResponse{Ready: true, HistoryFrom: 90, HistoryWhole: c.whole, HistoryCopying: c.copying}
			replies = append(replies, reply[*wire.HealthResponse]{from: from, value: value})
		}
		var health Health
		health.judge(seven.Set(), replies)
		if strings.Count(fmt.Sprint(health.Warnings), "before block 90") != c.named {
			t.Errorf("with %+v, the warnings are %q", c, health.Warnings)
		}
	}
}
