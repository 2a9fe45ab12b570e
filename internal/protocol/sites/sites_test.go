package sites_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/sites"
	"harbourline.example/calltree/wire"
)

// layout has a letter for each seat's site, or a dash.
func layout(letters string) (sites.Layout, *wire.ValidatorSet) {
	set := new(wire.ValidatorSet)
	var placements []*wire.Placement
	for seat, letter := range letters {
		name := fmt.Sprint("v", seat)
		set.Validators = append(set.Validators, &wire.Validator{Name: name})
		placements = sites.With(placements, &wire.Placement{Validator: name, Site: strings.Trim(string(letter), "-")})
	}
	return sites.NewLayout(set, placements), set
}

func TestWarningsSayWhatToChange(t *testing.T) {
	for letters, want := range map[string][]string{
		"LLFFAVV": nil,
		"-------": nil,
		"LFAV":    nil,
		"LLLFFAV": {"site L would stop the ledger: it has 3 of the 7 seats (v0, v1, v2)", "1 from L; 1 to A. Or grow to 10"},
		"LLLFFVV": {"site L", "1 from L; 1 to a new site"},
		"LLFF":    {"site F", "site L", "1 from F, 1 from L; 2 to 2 new sites. Or grow to 7 seats, with no more than 2"},
		"LLFF--V": {"no site is named for v4, v5"},
	} {
		l, _ := layout(letters)
		got := l.Warnings()
		for i := range max(len(got), len(want)) {
			if len(got) != len(want) || !strings.Contains(got[i], want[i]) {
				t.Errorf("%s: %q", letters, got)
			}
		}
	}
}

func TestAWarningComesJustWhenASiteHoldsTooManyAndItsMovesSuffice(t *testing.T) {
	random, moves := rand.New(rand.NewPCG(1, 2)), regexp.MustCompile(`(\d+) (from|to) (\w+)( new)?`)
	for range 2000 {
		letters, places := make([]byte, 4+random.IntN(limits.MostSeats-3)), 1+random.IntN(9)
		for i := range letters {
			letters[i] = 'A' + byte(random.IntN(places))
		}
		l, set := layout(string(letters))
		counts, stops, moving := map[string]int{}, false, 0
		for site, validators := range l {
			counts[site], stops = len(validators), stops || set.Seats()-len(validators) < set.Quorum()
		}
		warnings := l.Warnings()
		if stops != (warnings != nil) {
			t.Fatalf("%s: %q", letters, warnings)
		} else if !stops {
			continue
		}
		for _, move := range moves.FindAllStringSubmatch(warnings[len(warnings)-1], -1) {
			seats, _ := strconv.Atoi(move[1])
			if move[2] == "from" {
				seats = -seats
			}
			moving, counts[move[3]] = moving+seats, counts[move[3]]+seats
			if fresh, err := strconv.Atoi(move[3]); err == nil {
				counts[move[3]] = (seats + fresh - 1) / fresh
			}
		}
		for _, count := range counts {
			if moving != 0 || count > set.Faulty() {
				t.Fatalf("%s: %q leaves %v", letters, warnings, counts)
			}
		}
	}
}
