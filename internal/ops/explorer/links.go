package explorer

import (
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/wire"
)

// tripLasts is how long a round trip is shown after it was measured.
const tripLasts = 5 * time.Second

// A link's states. It is expelled if the ledger at its near end has expelled the other.
const (
	unused  = "unused"
	up      = "up"
	down    = "down"
	severed = "cut"
)

type link struct {
	State string `json:"state"`
	// RoundTripMs is zero unless it has lately been measured.
	RoundTripMs  int64  `json:"roundTripMs"`
	BacklogBytes uint64 `json:"backlogBytes"`

	acknowledged uint64
	measured     time.Time
}

func (l link) broken() bool { return l.State == down || l.State == severed }

func links(inspection *wire.Inspection, unreachable []string) map[string]link {
	all := map[string]link{}
	for _, peer := range inspection.GetPeers() {
		state := up
		switch {
		case peer.Expelled:
			state = expelled
		case peer.Suspected || slices.Contains(unreachable, peer.Ledger):
			state = down
		case peer.Acknowledged == 0:
			state = unused
		}
		all[peer.Ledger] = link{
			State: state, RoundTripMs: peer.LastRoundTripMs, BacklogBytes: peer.BacklogBytes, acknowledged: peer.Acknowledged,
		}
	}
	return all
}

// dropOldTrips keeps the round trips only of the links on which an acknowledgement has lately been seen to arrive.
func (l *ledger) dropOldTrips(before ledger, now time.Time) {
	for peer, known := range l.Links {
		earlier, seen := before.Links[peer]
		known.measured = earlier.measured
		if seen && known.acknowledged > earlier.acknowledged {
			known.measured = now
		}
		if now.Sub(known.measured) > tripLasts {
			known.RoundTripMs = 0
		}
		l.Links[peer] = known
	}
}

func (l *ledger) addFaults(isSevered func(from, to string) bool) {
	for _, peer := range slices.Sorted(maps.Keys(l.Links)) {
		if known := l.Links[peer]; known.State != expelled && isSevered(l.Name, peer) {
			known.State = severed
			l.Links[peer], l.Problems = known, append(l.Problems, "its link to "+peer+" is cut")
		}
	}
	if isSevered(l.Name, l.Name) {
		l.Condition, l.Problems = stopped, append(l.Problems, "the devnet has split its validators")
	}
}

// judge weighs each ledger's word against the others'. One is cut off if it has lost touch with most of those that
// are running. A link to or from a ledger that has stopped carries nothing, whether or not a deal has found that out. A round
// trip needs both directions, so a link is also down if the one back is broken, whichever end has noticed.
func judge(surveyed []ledger) []ledger {
	times := make([]watch.Health, len(surveyed))
	for i, l := range surveyed {
		times[i].Ledger, times[i].NoQuorum = l.Name, l.noQuorum
		if l.aheadMs != nil {
			times[i].TimeMs = time.Now().UnixMilli() + *l.aheadMs
		}
	}
	watch.Compare(times)
	judged := slices.Clone(surveyed)
	for i := range judged {
		l, running, lost := &judged[i], 0, 0
		l.Links, l.Problems = maps.Clone(l.Links), slices.Concat(l.Problems, times[i].Problems)
		for _, other := range surveyed {
			known, linked := l.Links[other.Name]
			back := other.Links[l.Name]
			if back.State == expelled {
				l.ExpelledBy = append(l.ExpelledBy, other.Name)
			}
			dead := back.broken() || back.State == expelled || other.Condition == stopped || l.Condition == stopped
			if linked && dead && known.State != severed && known.State != expelled {
				known.State = down
				l.Links[other.Name] = known
			}
			if other.Condition == stopped || other.Name == l.Name || known.State == expelled {
				continue
			}
			running++
			if known.broken() || back.broken() {
				lost++
			}
		}
		switch {
		case l.Condition != healthy:
		case len(l.ExpelledBy) > 0:
			l.Condition = expelled
		case 2*lost > running:
			l.Condition = cutOff
		case lost > 0 || len(l.Problems)+len(l.Lately) > 0:
			l.Condition = troubled
		case l.doubted:
			l.Condition = warned
		case l.TurnedAway != "":
			l.Condition = unseen
		}
	}
	return judged
}
