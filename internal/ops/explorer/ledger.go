package explorer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const (
	// listedHolds is how many holds a ledger may have for all to be fetched at every beat.
	listedHolds  = 1000
	listedKeys   = 12
	listedEpochs = 12
	// surveyPatience keeps a validator that never finishes its answer from freezing what the page shows.
	surveyPatience = 10 * time.Second
)

// A ledger's conditions.
const (
	unasked  = "asking"
	healthy  = "healthy"
	unseen   = "running" // Nothing is known to be wrong, but the viewer is not shown enough to call it healthy.
	warned   = "warned"  // Too few validators warn to be believed, but they may be right.
	troubled = "troubled"
	cutOff   = "cut off"
	stopped  = "stopped"
	expelled = "expelled"
)

// ledger is what a ledger's validators say of it.
type ledger struct {
	Name      string   `json:"name"`
	Condition string   `json:"condition"`
	Problems  []string `json:"problems,omitempty"`
	// Lately are the problems that it had a moment ago, if it has none now. Warnings are faults too small to be problems.
	Lately   []string `json:"lately,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
	// Slow names the disks, processors, links and overloads that delay it.
	Slow []string `json:"slow,omitempty"`
	// Cut has what is to be said of its latest cut, besides its problems.
	Cut    []string `json:"cut,omitempty"`
	Height uint64   `json:"height"`
	Trees  uint32   `json:"trees"`
	Seats  []seat   `json:"seats,omitempty"`
	// Epochs are newest first.
	Epochs []epoch         `json:"epochs,omitempty"`
	Links  map[string]link `json:"links,omitempty"`
	Roots  []rootHolds     `json:"roots,omitempty"`
	Keys   []keyHolds      `json:"keys,omitempty"`
	Ports  []watch.Port    `json:"ports,omitempty"`
	// Abridged is set if there are so many holds that Keys has only overdue ones.
	Abridged bool `json:"abridged"`
	// Inspected is set if a validator has said what the ledger holds.
	Inspected bool `json:"inspected"`
	// TurnedAway says why the ledger does not accept the viewer's key, if it does not.
	TurnedAway string `json:"turnedAway,omitempty"`
	// KeysKnown is set if its keys have been listed, or it holds none. MoreKeys counts those that Keys has no room for.
	KeysKnown  bool     `json:"keysKnown"`
	MoreKeys   int      `json:"moreKeys"`
	ExpelledBy []string `json:"expelledBy,omitempty"`

	// aheadMs is how far its time was ahead of this machine's clock, if any validator has told.
	aheadMs           *int64
	noQuorum, doubted bool
	// troubledAt is when it last had a problem, and troubledBeats for how many beats in a row it had.
	troubledAt    time.Time
	troubledBeats int
}

// recall keeps a seat's brief problem in view for a while, so that one which comes and goes does not make the page flicker.
func (l *ledger) recall(before ledger, now time.Time) {
	const briefBeats, recalledFor = 2, 10 * time.Second
	ofSeats := before.Condition == healthy && !slices.ContainsFunc(slices.Collect(maps.Values(before.Links)), link.broken)
	switch {
	case len(l.Problems) > 0:
		l.troubledAt, l.troubledBeats = now, before.troubledBeats+1
	case ofSeats && before.troubledBeats <= briefBeats && now.Sub(before.troubledAt) < recalledFor:
		l.troubledAt, l.Lately = before.troubledAt, slices.Concat(before.Problems, before.Lately)
	}
}

// skewMs is how far the ledger's clocks are ahead, if that is more than the time between two of its blocks could explain.
func (l *ledger) skewMs() int64 {
	const explained = 3000
	if l.aheadMs == nil || l.Condition == stopped || max(*l.aheadMs, -*l.aheadMs) <= explained {
		return 0
	}
	return *l.aheadMs
}

type seat struct {
	Name   string `json:"name"`
	Up     bool   `json:"up"`
	Ready  bool   `json:"ready"`
	Leader bool   `json:"leader"`
}

type epoch struct {
	Number uint64   `json:"number"`
	From   uint64   `json:"from"`
	FromMs int64    `json:"fromMs"`
	Joined []string `json:"joined,omitempty"`
	Left   []string `json:"left,omitempty"`
	// ByCut is set if it began with a cut.
	ByCut bool `json:"byCut,omitempty"`
}

type rootHolds struct {
	Root         string `json:"root"`
	Locks        uint32 `json:"locks"`
	Inserts      uint32 `json:"inserts"`
	Reservations uint32 `json:"reservations"`
	OldestMs     int64  `json:"oldestMs"`
}

type keyHolds struct {
	Key      string `json:"key"`
	Root     string `json:"root"`
	Mode     string `json:"mode"`
	Trees    int    `json:"trees"`
	Debits   string `json:"debits"`
	Credits  string `json:"credits"`
	OldestMs int64  `json:"oldestMs"`
}

func survey(ctx context.Context, config Config, name string, auditor bool) ledger {
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	asked := time.Now()
	health := watch.Ledger(ctx, config.Client, watch.Asker{Signer: config.Viewer}, name)
	if health.Ready == 0 || health.Behind() {
		config.Client.Refresh(ctx)
	}
	trust, inspection := config.Client.Trust(), health.Inspection
	l := ledger{
		Name: name, Condition: healthy, Problems: health.Problems, Height: health.Height, Trees: inspection.GetUndecided(),
		Epochs: epochs(trust, name), Links: links(inspection, health.Unreachable), Inspected: inspection != nil,
		Ports: health.Ports, Slow: health.Slow, doubted: health.Doubted, noQuorum: health.NoQuorum,
	}
	for _, warning := range health.Ailments {
		if reason.IsOfSlowness(warning) {
			l.Slow = append(l.Slow, warning)
		} else {
			l.Warnings = append(l.Warnings, warning)
		}
	}
	if health.TurnedAway != nil {
		l.TurnedAway = fmt.Sprintf("%.400s", health.TurnedAway)
	}
	if health.TimeMs != 0 {
		l.aheadMs = new(health.TimeMs - asked.UnixMilli())
	}
	for n, validator := range health.Validators.GetValidators() {
		l.Seats = append(l.Seats, seat{validator.Name, health.Up[n], health.Seats[n], validator.Name == health.Leader})
	}
	if health.Cut != nil {
		l.Cut = health.Cut.Notes
	}
	if health.Ready < health.Validators.Quorum() || health.Cut != nil && health.Cut.Closed {
		l.Condition = stopped
	}
	if config.Severed != nil {
		l.addFaults(config.Severed)
	}
	for _, r := range inspection.GetRoots() {
		l.Roots = append(l.Roots, rootHolds{r.Root, r.All.GetLocks(), r.All.GetInserts(), r.All.GetReservations(), r.OldestMs})
	}
	l.KeysKnown = l.Inspected && !inspection.GetWithheld() && len(l.Roots) == 0
	if auditor && len(l.Roots) > 0 {
		l.Abridged = health.Flight.Holds > listedHolds
		l.addKeys(ctx, config)
	}
	return l
}

// addKeys lists the keys that have been held longest.
func (l *ledger) addKeys(ctx context.Context, config Config) {
	var age time.Duration
	if l.Abridged {
		age = limits.OldHoldMs * time.Millisecond
	}
	doubts, err := watch.InDoubt(ctx, config.Client, config.Viewer, l.Name, "", age)
	if err != nil {
		l.Problems = append(l.Problems, "its holds were not listed: "+err.Error())
	}
	l.KeysKnown, l.MoreKeys = err == nil, max(0, len(doubts)-listedKeys)
	slices.SortStableFunc(doubts, func(a, b *watch.Doubt) int { return cmp.Compare(b.OldestMs, a.OldestMs) })
	for _, d := range doubts[:min(len(doubts), listedKeys)] {
		l.Keys = append(l.Keys, keyHolds{d.Key, d.Root, d.Mode, d.Trees, d.Debits.String(), d.Credits.String(), d.OldestMs})
	}
}

func epochs(trust *receipt.Trust, name string) (listed []epoch) {
	sets, ends := trust.Epochs(name)
	for n := len(sets) - 1; n >= 0 && len(listed) < listedEpochs; n-- {
		e := epoch{Number: sets[n].Epoch}
		if n > 0 {
			e.FromMs = trust.EndTime(name, sets[n-1].Epoch).UnixMilli()
			e.From, e.Joined, e.Left = ends[n-1]+1, strangers(sets[n], sets[n-1]), strangers(sets[n-1], sets[n])
		}
		e.ByCut = slices.ContainsFunc(trust.Cuts(name), func(cut *wire.Header) bool { return cut.Next.Epoch == e.Number })
		listed = append(listed, e)
	}
	return listed
}

// strangers names those of one set who are not in another.
func strangers(set, other *wire.ValidatorSet) (names []string) {
	for _, validator := range set.Validators {
		if !slices.ContainsFunc(other.Validators, func(v *wire.Validator) bool { return v.Name == validator.Name }) {
			names = append(names, validator.Name)
		}
	}
	return names
}
