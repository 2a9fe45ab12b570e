package fault

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A sick validator is stopped for the first half of every SickPeriod.
const SickPeriod = 20 * time.Millisecond

// End is one end of a link.
type End struct {
	Ledger string
	Seat   int
}

// Link joins two validators, in both directions.
type Link [2]End

// Links is a list of links, as in cash/0:cash/3,cash/0:fx/2.
type Links string

// JoinLinks writes a list.
func JoinLinks(links []Link) Links {
	words := make([]string, len(links))
	for i, l := range links {
		words[i] = fmt.Sprintf("%s/%d:%s/%d", l[0].Ledger, l[0].Seat, l[1].Ledger, l[1].Seat)
	}
	return Links(strings.Join(words, ","))
}

// Parse reads a list that is meant for a network of these ledgers.
func (l Links) Parse(ledgers []string) (links []Link, _ error) {
	end := func(text string) (End, bool) {
		ledger, target, _ := strings.Cut(text, "/")
		seat, isSeat := Target(target).Seat()
		return End{ledger, seat}, isSeat && slices.Contains(ledgers, ledger)
	}
	for word := range strings.SplitSeq(string(l), ",") {
		first, second, _ := strings.Cut(word, ":")
		a, isA := end(first)
		b, isB := end(second)
		if !isA || !isB || a == b {
			return nil, fmt.Errorf("%.80q is not a link between two seats, such as %s/0:%[2]s/3", word, ledgers[0])
		}
		links = append(links, Link{a, b})
	}
	return links, nil
}
