package drive

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/tools/promises/record"
)

const (
	// seats is the size of a devnet's ledgers, unless it is told otherwise.
	seats, mostSeats = 7, 31
	// slowLinks lets a read reach a participant well before a decision does, so a false "applied" would show.
	slowLinks = "delay 200 ledgers"
)

// beat is some devnet commands that are given at once, and the time until the next.
type beat struct {
	commands []string
	rest     time.Duration
	// then, if not nil, follows the rest.
	then func(*run, context.Context) error
}

func (a *author) beat(least time.Duration, commands ...string) beat {
	return beat{commands: commands, rest: least + time.Duration(a.Int64N(int64(least/2+1)))}
}

func each(format string, among ...string) (commands []string) {
	for _, ledger := range among {
		commands = append(commands, fmt.Sprintf(format, ledger))
	}
	return commands
}

func shuffled[T any](a *author, items ...T) []T {
	items = slices.Clone(items)
	a.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// crashes has every fault but lying, in a drawn order. Each ledger loses at most two disks, and has at most two bad clocks
// at a time.
func (a *author) crashes() []beat {
	const short, long, calm = 800 * time.Millisecond, 2 * time.Second, 900 * time.Millisecond
	l, s := shuffled(a, ledgers...), shuffled(a, "0", "1", "2", "3", "4", "5", "6")
	anywhere := func() string { return pick(a, ledgers...) }
	outage := func(lasts time.Duration, format string, among ...string) []beat {
		return []beat{a.beat(lasts, each(format, among...)...), a.beat(calm, each("recover %s", among...)...)}
	}
	partition := func(lasts time.Duration, commands ...string) []beat {
		return []beat{a.beat(lasts, commands...), a.beat(calm, "heal")}
	}
	skews := []string{
		"skew " + l[0] + " " + s[0] + " 3600000", "skew " + l[0] + " " + s[1] + " 3600000",
		"skew " + l[2] + " " + s[0] + " -- -3600000", "skew " + l[2] + " " + s[1] + " -- -3600000",
		"skew " + l[3] + " " + s[2] + " 5000", "skew " + l[3] + " " + s[3] + " -- -5000",
	}
	var takingTurns []beat
	for _, seat := range s[:3] {
		skew := "skew " + l[1] + " " + seat
		takingTurns = append(takingTurns, a.beat(short/4, skew+" 3600000"), a.beat(short/4, skew+" 0"))
	}
	episodes := shuffled(a,
		takingTurns,
		outage(short, "kill %s leader", ledgers...),
		outage(short, "pause %s leader", ledgers...),
		outage(short, "kill %s all", anywhere()),
		outage(long, "pause %s all", anywhere()),
		outage(short, "kill %s all", ledgers...),
		slices.Concat([]beat{a.beat(0, "wipe "+l[0]+" leader")}, outage(short, "wipe %s "+s[4], l[0])),
		slices.Concat([]beat{a.beat(0, "rewind "+l[1]+" leader")}, outage(short, "rewind %s "+s[5], l[1])),
		[]beat{
			a.beat(0, "kill "+l[3]+" "+s[4], "kill "+l[3]+" "+s[5]),
			a.beat(0, "damage "+l[3]+" "+s[4]+" state", "damage "+l[3]+" "+s[4]+" archive", "damage "+l[3]+" "+s[5]+" order"),
			a.beat(calm, "recover "+l[3]),
		},
		partition(long, "isolate "+anywhere()+pick(a, "", " in", " out")),
		[]beat{
			{commands: []string{"isolate " + anywhere()}, rest: releaseWithin + time.Second, then: (*run).countStranded},
			{commands: []string{"heal"}, rest: soon, then: (*run).countOverdue},
		},
		partition(short, "split "+anywhere()),
		a.stall(anywhere()),
		[]beat{a.beat(long, slowLinks), a.beat(calm, "delay 0")},
		partition(long, "cut "+l[2]+" "+l[3], "rotate "+l[2]+" leader"),
		[]beat{a.beat(calm, "rotate "+l[3]+" "+s[6])},
	)
	// Health warns of a wrong clock, so all are put right in the end.
	var mended []string
	for _, skew := range skews {
		mended = append(mended, strings.Join(strings.Fields(skew)[:3], " ")+" 0")
	}
	return slices.Concat([]beat{a.beat(calm, skews...)}, slices.Concat(episodes...), []beat{a.beat(calm, mended...)})
}

// brief meets a few faults of each family, one at a time.
func (a *author) brief() []beat {
	const lasts = 2 * time.Second
	l := shuffled(a, ledgers...)
	return []beat{
		a.beat(lasts, "kill "+l[0]+" leader", "pause "+l[1]+" leader", "wipe "+l[2]+" 3"),
		a.beat(lasts, each("recover %s", l[:3]...)...),
		a.beat(2*lasts, "lie "+l[3]+" leader forge", "lie "+l[1]+" leader mislead"),
		a.beat(lasts, "recover "+l[3], "recover "+l[1], slowLinks),
		a.beat(0, "delay 0"),
		a.beat(lasts, "isolate "+l[0]),
		a.beat(lasts, "heal", "rotate "+l[1]+" 2"),
		a.beat(lasts, "kill "+l[0]+" all"),
		a.beat(lasts, "recover "+l[0]),
	}
}

var lyingKinds = []string{"equivocate", "forge", "censor", "garbage", "dawdle", "replay", "starve", "mislead"}

// lies gives every ledger two liars of each kind in turn. The second takes the leader's seat, and so hands the lead to the
// first. In each round something else goes wrong too.
func (a *author) lies() (beats []beat) {
	kinds := shuffled(a, lyingKinds...)
	l := shuffled(a, ledgers...)
	besides := shuffled(a, "isolate "+l[0], "cut "+l[1]+" "+l[2], "rotate "+l[3]+" "+afterLiars, "split "+l[0], slowLinks)
	for round := range kinds {
		var heirs, leaders []string
		for i, ledger := range l {
			kind := kinds[(round+i)%len(kinds)]
			heirs, leaders = append(heirs, "lie "+ledger+" "+heir+" "+kind), append(leaders, "lie "+ledger+" leader "+kind)
		}
		beats = append(beats,
			a.beat(500*time.Millisecond, heirs...), a.beat(3*time.Second, leaders...),
			a.beat(time.Second, besides[round%len(besides)]), a.beat(time.Second, "heal", "delay 0"),
			a.beat(time.Second, each("recover %s", ledgers...)...))
	}
	return beats
}

// changes governs one ledger, and replaces all seven validators of another and of the idle insurance ledger.
func (a *author) changes() []beat {
	l := shuffled(a, "cash", "title")
	beats := []beat{{rest: time.Second, then: func(r *run, ctx context.Context) error { return r.govern(ctx, l[0]) }}}
	for _, seat := range a.Perm(seats) {
		rotation := a.beat(300*time.Millisecond, each("rotate %s "+strconv.Itoa(seat), l[1], "insurance")...)
		rotation.then = (*run).refresh
		beats = append(beats, rotation)
	}
	return append(beats, a.beat(time.Second, "kill "+l[1]+" all"), a.beat(time.Second, "recover "+l[1]))
}

// refresh keeps the clients in touch with a ledger that they do not call.
func (r *run) refresh(ctx context.Context) error {
	r.main.Refresh(ctx)
	return nil
}

// These stand for seats that are known only when the command is given: one and three after the leader's.
const (
	heir       = "+1"
	afterLiars = "+3"
)

func (r *run) inflict(ctx context.Context, beats []beat) error {
	for _, beat := range beats {
		var group errgroup.Group
		faults := make([]record.Fault, len(beat.commands))
		for i, command := range beat.commands {
			group.Go(func() error {
				words, began := strings.Fields(command), time.Now()
				if len(words) > 2 && words[2][0] == '+' {
					words[2] = fmt.Sprint((r.leader(ctx, words[1]) + int(words[2][1]-'0')) % len(must(r.main.Validators(words[1]))))
				}
				err := r.apply(ctx, words)
				faults[i] = record.Fault{Command: strings.Join(words, " "), Began: began, Done: time.Now()}
				return err
			})
		}
		err := group.Wait()
		r.record.Faults = append(r.record.Faults, faults...)
		if err != nil {
			return err
		}
		time.Sleep(beat.rest)
		if beat.then != nil {
			if err := beat.then(r, ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *run) apply(ctx context.Context, words []string) error {
	switch words[0] {
	case "damage":
		return damage(filepath.Join(r.folders(words[1])[must(strconv.Atoi(words[2]))], "data", words[3]))
	case "destroy":
		return r.loseFolders(words[1], words[2:])
	case "resume":
		return r.resume(ctx, words[1:])
	case "reopen":
		return r.reopen(ctx, words[1:])
	case "dismiss":
		return r.dismiss(ctx, words[1])
	case "release":
		return r.release(ctx, words[1:])
	case "threads":
		return r.mixThreads(words[1])
	case "step-down":
		return r.command(ctx, "leader", "step-down", r.folders(words[1])[must(strconv.Atoi(words[2]))], "--for", "8s")
	case "rebuild":
		return r.rebuild(ctx, words[1])
	default:
		return r.command(ctx, append([]string{"devnet"}, words...)...)
	}
}

// leader is the seat that most of a ledger's validators name.
func (r *run) leader(ctx context.Context, ledger string) int {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var votes [mostSeats]int
	validators, _ := r.main.Validators(ledger)
	for _, validator := range validators {
		if health, err := validator.Health(ctx); err == nil && health.Leader >= 0 && health.Leader < mostSeats {
			votes[health.Leader]++
		}
	}
	return slices.Index(votes[:], slices.Max(votes[:]))
}
