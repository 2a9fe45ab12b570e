package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// stuckAfter is longer than any tree with the default deadline holds anything.
const stuckAfter = (limits.DefaultDeadlineMs + limits.LeaseGraceMs) * time.Millisecond

const blockPatience = 4 * time.Second

// lagBlocks is more than a ledger makes while its validators are being asked.
const lagBlocks = 200

// mostWarnings is how many are shown of one validator's.
const mostWarnings = 12

// Health is the state of one ledger.
type Health struct {
	Ledger string `json:"ledger"`
	Epoch  uint64 `json:"epoch"`
	Height uint64 `json:"height"`
	// TimeMs is the ledger's time, or zero if no validator has caught up.
	TimeMs int64 `json:"time_ms"`
	// Versions has the names of the validators that run each release.
	Versions map[string][]string `json:"versions,omitempty"`
	// Format is the one that the ledger is in, where 4 stands for the earlier ones too. It is zero if no validator has caught up.
	Format uint32 `json:"format,omitempty"`
	// NotUpgraded names the validators that have not shown that they know the newest format.
	NotUpgraded []string `json:"not_upgraded,omitempty"`
	Cut         *Cut     `json:"cut,omitempty"`
	// Ready counts the validators that answer and are keeping up with new blocks.
	Ready  int    `json:"ready"`
	Leader string `json:"leader,omitempty"`
	// LeaderCause says why it leads. LeaderReachMs is the mean round trip between it and its nearest quorum.
	LeaderCause   string   `json:"leader_cause,omitempty"`
	LeaderReachMs uint32   `json:"leader_reach_ms,omitempty"`
	Flight        *Flight  `json:"in_flight,omitempty"`
	Problems      []string `json:"problems"`
	// Unreachable names the other ledgers of which f + 1 of its validators have lately heard nothing.
	Unreachable []string   `json:"unreachable,omitempty"`
	Observers   []Observer `json:"observers,omitempty"`
	Ports       []Port     `json:"ports,omitempty"`
	// Sites has the names of the validators in each site, if any have named one.
	Sites map[string][]string `json:"sites,omitempty"`
	// Warnings come from so few validators that the ledger is healthy all the same.
	Warnings []string `json:"warnings,omitempty"`
	// Slow names the disks, processors, links and overloads that delay it.
	Slow []string `json:"slow,omitempty"`
	// Ailments are those of the warnings that name a fault, and are not advice. Doubted is set if a validator has given one that
	// would be a problem if more gave it, and is not merely of slowness.
	Ailments []string `json:"-"`
	Doubted  bool     `json:"-"`

	// Validators are those that were asked, and Seats says which of them are ready. Inspection is there whenever Flight is.
	Validators *wire.ValidatorSet `json:"-"`
	Seats      []bool             `json:"-"`
	Inspection *wire.Inspection   `json:"-"`
	// Up says which seats have answered, whether or not they are ready.
	Up []bool `json:"-"`
	// NoQuorum is set if too few of them keep up with new blocks.
	NoQuorum bool `json:"-"`
	// TurnedAway is set if the ledger does not accept the asker's key. That is no problem of the ledger's.
	TurnedAway error `json:"-"`

	answers, closed bool
	// entered has the digest of the latest cut of each validator that has named one.
	entered map[string][]byte
}

// Flight is what a ledger has in flight.
type Flight struct {
	Trees        uint32 `json:"trees"`
	Holds        uint32 `json:"holds"`
	OldestMs     int64  `json:"oldest_hold_ms"`
	BacklogBytes uint64 `json:"backlog_bytes"`
	// Queued counts the work that waits for a block with room for it.
	Queued uint32 `json:"queued"`
	// Expelled names the ledgers that this one has expelled.
	Expelled []string `json:"expelled,omitempty"`
}

// Asker is who signs the questions: a member, a validator, or with no key nobody.
type Asker struct {
	client.Signer
	// Validates is set for a validator, which only its own ledger knows.
	Validates string
}

// Ledgers reports on several ledgers, in as much depth as the asker is allowed. A key that is turned away counts as a problem,
// since the checks that it was given for have not been made.
func Ledgers(ctx context.Context, c *client.Client, asker Asker, ledgers []string) []Health {
	report := make([]Health, len(ledgers))
	var asking sync.WaitGroup
	for i, ledger := range ledgers {
		asking.Go(func() {
			health := &report[i]
			*health = Ledger(ctx, c, asker, ledger)
			if health.TurnedAway != nil {
				health.problem("%v", health.TurnedAway)
			}
			if asker.Key != nil && asker.Validates == "" && health.Ready >= health.Validators.Quorum() && health.Cut.open() {
				health.probe(ctx, c, asker.Signer)
			}
		})
	}
	asking.Wait()
	Compare(report)
	return report
}

// Compare adds the problems that show only when ledgers are seen together.
func Compare(report []Health) {
	compareTimes(report)
	compareCuts(report)
	compareRegistrations(report)
	compareExpulsions(report)
	compareExposure(report)
}

// compareTimes names the ledgers whose time is far from that of the middle one. The time of a ledger with no quorum stands
// still, so no other is measured by it.
func compareTimes(report []Health) {
	timed := slices.DeleteFunc(slices.Clone(report), func(h Health) bool { return h.TimeMs == 0 || h.NoQuorum })
	if len(timed) == 0 {
		return
	}
	slices.SortStableFunc(timed, func(a, b Health) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	middle := timed[(len(timed)-1)/2]
	for i, health := range report {
		switch ahead := between(middle.TimeMs, health.TimeMs); {
		case health.TimeMs == 0:
		case ahead > limits.ClockTolerance:
			report[i].problem("its time is %v ahead of %s's; check their clocks", ahead, middle.Ledger)
		case ahead < -limits.ClockTolerance && health.NoQuorum:
			report[i].problem("its time is %v behind %s's", ahead.Abs(), middle.Ledger)
		case ahead < -limits.ClockTolerance:
			report[i].problem("its time is %v behind %s's; check their clocks", ahead.Abs(), middle.Ledger)
		}
	}
}

func between(fromMs, toMs int64) time.Duration {
	return time.UnixMilli(toMs).Sub(time.UnixMilli(fromMs)).Round(time.Second)
}

// Ledger reports on one ledger. Unlike Ledgers it makes no block, so it may be asked often.
func Ledger(ctx context.Context, c *client.Client, asker Asker, ledger string) Health {
	health := Health{Ledger: ledger, Problems: []string{}}
	health.addValidators(ctx, c)
	if asker.Key != nil && cmp.Or(asker.Validates, ledger) == ledger && health.answers {
		health.addFlight(ctx, c, asker.Signer)
	}
	health.addCut(c.Trust())
	return health
}

func (h *Health) problem(format string, args ...any) {
	h.Problems = append(h.Problems, fmt.Sprintf(format, args...))
}

// ails adds warnings that name a fault.
func (h *Health) ails(warnings ...string) {
	h.Warnings, h.Ailments = append(h.Warnings, warnings...), append(h.Ailments, warnings...)
}

func (h *Health) addValidators(ctx context.Context, c *client.Client) {
	set, replies, err := askAll(ctx, c, h.Ledger, everyone, (*client.Validator).Health)
	if err != nil {
		h.problem("%v", err)
	}
	h.judge(set, replies)
	h.addObservers(ctx, c, replies)
	h.addFormat(set, replies)
}

func (h *Health) judge(set *wire.ValidatorSet, replies []reply[*wire.HealthResponse]) {
	h.Validators, h.Epoch, h.Seats = set, set.GetEpoch(), make([]bool, set.Seats())
	h.Up = make([]bool, set.Seats())
	var answering []*wire.HealthResponse
	for seat, reply := range replies {
		switch h.Up[seat] = reply.err == nil; {
		case reply.err != nil:
			h.problem("%s (seat %d, %s) does not answer", reply.from.Name, seat, reply.from.ApiAddress)
		case !reply.value.Answers():
			h.problem("%s (seat %d) %s, at block %d by its own word", reply.from.Name, seat, notStarted(reply.value), reply.value.Height)
		case !reply.value.Ready:
			answering = append(answering, reply.value)
		default:
			answering, h.Seats[seat] = append(answering, reply.value), true
			h.Ready++
		}
	}
	h.doubtLoneClaims(replies)
	h.addStalled(replies)
	h.addWarnings(replies)
	h.addHistory(replies)
	h.addLostHistory(replies)
	h.addVersions(replies)
	h.addUnreachable(replies)
	h.addBrokenLinks(replies)
	h.addSlowness(replies)
	h.addPoorLinks(replies)
	h.addDistance(replies)
	h.addSites(answering)
	h.addMissingBackup(answering)
	h.checkQuorum()
	h.answers = len(answering) > 0
	if !h.answers {
		return
	}
	typical := highestHonest(set, answering, func(a, b *wire.HealthResponse) int { return cmp.Compare(a.Height, b.Height) })
	h.Height, h.closed, h.entered = typical.Height, closed(set, answering), enteredCuts(replies)
	h.TimeMs = highestHonest(set, answering, func(a, b *wire.HealthResponse) int { return cmp.Compare(a.TimeMs, b.TimeMs) }).TimeMs
	h.addLeader(replies, answering)
	// One that is cut off from the others does not know that it lags.
	for seat, reply := range replies {
		if h.Seats[seat] && reply.value.Height+lagBlocks < h.Height {
			h.problem("%s (seat %d) is %d blocks behind", reply.from.Name, seat, h.Height-reply.value.Height)
			h.Seats[seat] = false
			h.Ready--
		}
	}
}

// doubtLoneClaims counts no seat as ready if at most f say so, while more than f say that they are stalled.
func (h *Health) doubtLoneClaims(replies []reply[*wire.HealthResponse]) {
	stalled := 0
	for _, reply := range replies {
		if reply.err == nil && reply.value.Answers() && !reply.value.Ready {
			stalled++
		}
	}
	if faulty := h.Validators.Faulty(); h.Ready > faulty || stalled <= faulty {
		return
	}
	for seat, reply := range replies {
		if h.Seats[seat] {
			h.problem("%s (seat %d) says that it is ready, which too few others bear out", reply.from.Name, seat)
			h.Seats[seat] = false
		}
	}
	h.Ready = 0
}

// checkQuorum puts its problem first, since most others follow from it.
func (h *Health) checkQuorum() {
	quorum := h.Validators.Quorum()
	h.NoQuorum = h.Ready < quorum
	if !h.NoQuorum {
		return
	}
	count, state := h.Ready, "ready"
	if up := len(slices.DeleteFunc(slices.Clone(h.Up), func(up bool) bool { return !up })); up < quorum {
		count, state = up, "up"
	}
	problem := fmt.Sprintf("no quorum: %d of %d validators are %s, and it takes %d", count, len(h.Up), state, quorum)
	h.Problems = slices.Insert(h.Problems, 0, problem)
}

// notStarted says what a validator that answers no requests is doing. If it waits for something, a warning of its own says what.
func notStarted(said *wire.HealthResponse) string {
	if slices.ContainsFunc(said.GetWarnings(), func(warning string) bool { return strings.HasPrefix(warning, reason.HeldBack) }) {
		return "cannot start, for the reason in its warning"
	}
	return "is catching up"
}

// addStalled names together the validators that are not ready at the same block and for the same reason.
func (h *Health) addStalled(replies []reply[*wire.HealthResponse]) {
	stalled := map[string][]string{}
	for seat, reply := range replies {
		if reply.err == nil && reply.value.Answers() && !reply.value.Ready {
			why := fmt.Sprintf("at block %d: %.400q", reply.value.Height, reply.value.Stalled)
			stalled[why] = append(stalled[why], fmt.Sprintf("%s (seat %d)", reply.from.Name, seat))
		}
	}
	for _, why := range slices.Sorted(maps.Keys(stalled)) {
		verb := "is"
		if len(stalled[why]) > 1 {
			verb = "are"
		}
		h.problem("%s %s not ready, %s", strings.Join(stalled[why], ", "), verb, why)
	}
}

// addWarnings gives each warning once, with who says so. They are quoted, since a validator may say anything,
// and they are problems only if more validators warn than may be lying.
func (h *Health) addWarnings(replies []reply[*wire.HealthResponse]) {
	sayers, warners := map[string][]string{}, 0
	for _, reply := range replies {
		warnings := reply.value.GetWarnings()
		if slices.ContainsFunc(warnings, reason.IsProblem) {
			warners++
		}
		for _, warning := range warnings[:min(len(warnings), mostWarnings)] {
			sayers[warning] = append(sayers[warning], reply.from.Name)
		}
	}
	for _, warning := range slices.Sorted(maps.Keys(sayers)) {
		h.Doubted = h.Doubted || reason.IsProblem(warning) && !reason.IsOfSlowness(warning)
		h.relay("warning from "+strings.Join(sayers[warning], ", "), warning)
	}
	if warners > h.Validators.Faulty() {
		h.Problems, h.Warnings, h.Ailments = append(h.Problems, h.Warnings...), nil, nil
	}
}

func (h *Health) relay(lead, warning string) {
	if quoted := fmt.Sprintf("%s: %.400q", lead, warning); reason.IsGrave(warning) {
		h.Problems = append(h.Problems, quoted)
	} else {
		h.ails(quoted)
	}
}

func (h *Health) addUnreachable(replies []reply[*wire.HealthResponse]) {
	sayers := map[string]int{}
	for _, reply := range replies {
		for _, name := range slices.Compact(slices.Sorted(slices.Values(reply.value.GetUnreachable()))) {
			sayers[name]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sayers)) {
		if sayers[name] > h.Validators.Faulty() {
			h.Unreachable = append(h.Unreachable, name)
			h.problem("cannot reach %s", name)
		}
	}
}

// addVersions only warns of a mix of releases, since every rolling upgrade passes through one.
func (h *Health) addVersions(replies []reply[*wire.HealthResponse]) {
	h.Versions = map[string][]string{}
	for _, reply := range replies {
		if reply.err == nil {
			version := fmt.Sprintf("%.80s", reply.value.Version)
			h.Versions[version] = append(h.Versions[version], reply.from.Name)
		}
	}
	if len(h.Versions) < 2 {
		return
	}
	var camps []string
	for _, version := range slices.Sorted(maps.Keys(h.Versions)) {
		camps = append(camps, fmt.Sprintf("%q on %s", version, strings.Join(h.Versions[version], ", ")))
	}
	h.ails("its validators run different releases: " + strings.Join(camps, "; "))
}

// probe asks for something that must be ordered, since validators that each answer may still be cut off from each other.
func (h *Health) probe(ctx context.Context, c *client.Client, member client.Signer) {
	ctx, cancel := context.WithTimeout(ctx, blockPatience)
	defer cancel()
	if _, err := c.Status(ctx, member, h.Ledger, member.Name, "health"); err != nil && !errors.Is(err, client.ErrRejected) {
		h.problem("has certified no block within %v", blockPatience)
	}
}

func (h *Health) addFlight(ctx context.Context, c *client.Client, signer client.Signer) {
	switch inspection, err := Inspect(ctx, c, signer, h.Ledger); {
	case errors.Is(err, errTurnedAway):
		h.TurnedAway = err
	case err != nil:
		h.problem("%v", err)
	default:
		h.judgeFlight(inspection.Inspection)
		if inspection.Withheld { // It has not said what it holds.
			h.Flight = nil
		}
	}
}

func (h *Health) judgeFlight(inspection *wire.Inspection) {
	h.Flight, h.Inspection = &Flight{Trees: inspection.Undecided, Queued: inspection.Queued}, inspection
	for _, peer := range inspection.Peers {
		h.Flight.BacklogBytes += peer.BacklogBytes
		switch ahead := between(inspection.TimeMs, peer.WaitsUntilMs); {
		case peer.Expelled:
			h.Flight.Expelled = append(h.Flight.Expelled, peer.Ledger)
		case ahead > 0:
			h.problem("the messages of %s wait, because its clocks are %v ahead", peer.Ledger, ahead)
		case peer.Suspected && !slices.Contains(h.Unreachable, peer.Ledger):
			h.problem("cannot reach %s", peer.Ledger)
		}
	}
	for _, root := range inspection.Roots {
		h.Flight.Holds += root.All.GetLocks() + root.All.GetInserts() + root.All.GetReservations()
		h.Flight.OldestMs = max(h.Flight.OldestMs, root.OldestMs)
		if age := time.Duration(root.OldestMs) * time.Millisecond; age > stuckAfter {
			h.problem("has waited %v for a decision from %s", age.Round(time.Second), root.Root)
		}
	}
	for _, port := range inspection.Ports {
		h.judgePort(port, inspection.TimeMs)
	}
	switch rotation := inspection.Rotation; {
	case rotation == nil:
	case rotation.Newcomer == nil:
		h.problem("seat %d is to be removed, once a quorum of the other %d is ready", rotation.Seat, rotation.Seats)
	default:
		h.problem("seat %d waits for %s to catch up and take it", rotation.Seat, rotation.Newcomer.GetName())
	}
}
