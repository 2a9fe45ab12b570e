package watch

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/sites"
	"harbourline.example/calltree/wire"
)

// The vitals from which a validator is named. deploy/alerts.yml has the same.
const (
	slowSync          = 20 * time.Millisecond
	latePercent       = 20
	overloadedPercent = 30
	lossyPermille     = 20
)

// addSlowness names what delays a ledger without stopping it. It is no problem, since a restart may be the cure.
func (h *Health) addSlowness(replies []reply[*wire.HealthResponse]) {
	h.nameSeats(replies, "slow disk", func(v *wire.Vitals) string {
		if took := time.Duration(v.GetSyncUs()) * time.Microsecond; took >= slowSync {
			return fmt.Sprintf("a sync takes %v", took.Round(time.Millisecond))
		}
		return ""
	})
	h.nameSeats(replies, "short of CPU", func(v *wire.Vitals) string {
		if late := v.GetLatePercent(); late >= latePercent {
			return fmt.Sprintf("it is kept from running %d%% of the time", min(late, 100))
		}
		return ""
	})
	h.nameSeats(replies, "overloaded", func(v *wire.Vitals) string {
		if share := v.GetOverloadedPercent(); share >= overloadedPercent {
			return fmt.Sprintf("more was offered than fits in %d of the last 10 s", min(share, 100)/10)
		}
		return ""
	})
}

// nameSeats says in one line which seats report a symptom.
func (h *Health) nameSeats(replies []reply[*wire.HealthResponse], ailment string, symptom func(*wire.Vitals) string) {
	var said []string
	for seat, reply := range replies {
		if words := symptom(reply.value.GetVitals()); words != "" {
			said = append(said, fmt.Sprintf("%s (seat %d) says that %s", reply.from.Name, seat, words))
		}
	}
	if len(said) > 0 {
		h.Slow = append(h.Slow, ailment+": "+strings.Join(said, "; "))
	}
}

// addPoorLinks gives each validator's lossy links in one line, and its relayed links to other ledgers in another. Those within
// the ledger that need a relay are broken links.
func (h *Health) addPoorLinks(replies []reply[*wire.HealthResponse]) {
	for seat, reply := range replies {
		var lossy, relayed []string
		for _, link := range reply.value.GetLinks() {
			if link.LossPermille >= lossyPermille {
				lossy = append(lossy, fmt.Sprintf("%d%% to %s", min(link.LossPermille, 1000)/10, quotedIfOdd(link.To)))
			}
			if link.Via != "" && link.Ledger != h.Ledger {
				relayed = append(relayed, quotedIfOdd(link.To))
			}
		}
		if len(lossy) > 0 {
			h.Slow = append(h.Slow,
				fmt.Sprintf("lossy link: %s (seat %d) says that it loses packets, %s", reply.from.Name, seat, few(lossy)))
		}
		if len(relayed) > 0 {
			h.Slow = append(h.Slow,
				fmt.Sprintf("broken link: %s (seat %d) says that it needs a relay to %s", reply.from.Name, seat, few(relayed)))
		}
	}
}

func few(items []string) string {
	const most = 8
	if len(items) > most {
		items = append(slices.Clip(items[:most]), fmt.Sprintf("and %d more", len(items)-most))
	}
	return strings.Join(items, ", ")
}

// quotedIfOdd keeps a name that a validator has made up from passing for other text.
func quotedIfOdd(name string) string {
	if request.ValidName(name) {
		return name
	}
	return fmt.Sprintf("%.80q", name)
}

// nearTrip is the longest round trip between two seats that count as near each other.
const nearTrip = 40 * time.Millisecond

// addDistance advises a near seat more than a quorum, so that a slow one is not waited for. It goes by the best placed seat, and
// counts as far only a direct link whose other end says the same, so that a seat which is down or lying gives no advice.
func (h *Health) addDistance(replies []reply[*wire.HealthResponse]) {
	saysFar := func(a, b reply[*wire.HealthResponse]) bool {
		return slices.ContainsFunc(a.value.GetLinks(), func(l *wire.LinkStatus) bool {
			return l.Ledger == h.Ledger && l.To == b.from.Name && l.Up && l.Via == "" && l.RoundTripUs > nearTrip.Microseconds()
		})
	}
	most := 0
	for _, a := range replies {
		near := h.Validators.Seats()
		for _, b := range replies {
			if saysFar(a, b) && saysFar(b, a) {
				near--
			}
		}
		if a.value.Answers() {
			most = max(most, near)
		}
	}
	if most > 0 && most <= h.Validators.Quorum() {
		h.Warnings = append(h.Warnings, fmt.Sprintf("only %d of its seats are within %v of one of them. %s",
			most, nearTrip, sites.NearAdvice(h.Validators)))
	}
}
