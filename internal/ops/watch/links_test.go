package watch

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

func TestABrokenLinkIsAProblemThatNamesBothSeats(t *testing.T) {
	const broken = "the link between v1 (seat 1) and v4 (seat 4) is down"
	for name, c := range map[string]struct {
		unlinked map[int][]string
		dead     int
		want     string
	}{
		"both ends say so":   {map[int][]string{1: {"v4"}, 4: {"v1"}}, -1, broken},
		"the lower says so":  {map[int][]string{1: {"v4"}}, -1, broken},
		"the higher says so": {map[int][]string{4: {"v1", "v4", "stranger"}}, -1, broken},
		"one end is dead":    {map[int][]string{0: {"v4"}, 1: {"v4"}, 6: {"v4"}}, 4, "v4 (seat 4, ) does not answer"},
	} {
		replies := make([]reply[*wire.HealthResponse], seven.Seats)
		for seat := range replies {
			replies[seat].from = &client.Validator{Validator: &wire.Validator{Name: fmt.Sprint("v", seat)}}
			if seat == c.dead {
				replies[seat].err = errors.New("connection refused")
			} else {
				replies[seat].value = &wire.HealthResponse{Ready: true, HistoryFrom: 1, Unlinked: c.unlinked[seat]}
			}
		}
		var health Health
		if health.judge(seven.Set(), replies); len(health.Problems) != 1 || !strings.HasPrefix(health.Problems[0], c.want) {
			t.Errorf("if %s, the problems are %q", name, health.Problems)
		}
	}
}
