package fault

import (
	"fmt"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/protocol/limits"
)

// Seats are the numbers of validators that a network's ledgers take in turn. It is the value of a --seats flag.
type Seats []int

// Of returns the size of the nth ledger.
func (s Seats) Of(n int) int {
	if len(s) == 0 {
		return limits.DefaultSeats
	}
	return s[n%len(s)]
}

// Set reads a list such as 4,7,13.
func (s *Seats) Set(list string) error {
	*s = nil
	for word := range strings.SplitSeq(list, ",") {
		seats, err := strconv.Atoi(strings.TrimSpace(word))
		if err != nil || seats < limits.FewestSeats || seats > limits.MostSeats {
			return fmt.Errorf("a ledger has %d to %d validators, not %.80q", limits.FewestSeats, limits.MostSeats, word)
		}
		*s = append(*s, seats)
	}
	return nil
}

// String gives the list that Set reads.
func (s *Seats) String() string {
	words := []string{strconv.Itoa(s.Of(0))}
	for n := 1; n < len(*s); n++ {
		words = append(words, strconv.Itoa(s.Of(n)))
	}
	return strings.Join(words, ",")
}

// Type names the flag's value in its help.
func (*Seats) Type() string { return "numbers" }
