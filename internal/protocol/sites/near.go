package sites

import (
	"fmt"

	"harbourline.example/calltree/wire"
)

// NearAdvice says how many of a ledger's seats should be near each other: one more than a quorum.
func NearAdvice(set *wire.ValidatorSet) string {
	return fmt.Sprintf("Keep %d of the %d seats near each other. With fewer, every block waits for the slowest near seat, "+
		"or for a distant one", set.Quorum()+1, set.Seats())
}
