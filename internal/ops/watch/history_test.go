package watch

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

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
