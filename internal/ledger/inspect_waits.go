package ledger

import (
	"fmt"
	"slices"
	"strings"
)

// mostAwaited is how many things are named when a tree waits for more. Each of its holds repeats the sentence.
const mostAwaited = 4

// listAwaited names each thing once, and counts those that it has no room for.
func listAwaited(awaited []string) string {
	var named []string
	others := 0
	for _, thing := range awaited {
		switch {
		case slices.Contains(named, thing):
		case len(named) < mostAwaited:
			named = append(named, thing)
		default:
			others++
		}
	}
	if others > 0 {
		named = append(named, fmt.Sprint(others, " more"))
	}
	return strings.Join(named, ", and ")
}
