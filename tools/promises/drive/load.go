package drive

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
)

const (
	usualPatience = 3 * time.Second
	usualLatency  = 100 * time.Millisecond
)

// load is an open-loop flow of calls and reads. Only its own goroutine draws, so a seed repeats what is sent.
type load struct {
	*clients
	*author
	users     errgroup.Group
	abandoned []*record.Call
	probeOnly bool
	tariffs   bool
}

// offer sends calls at a rate, until stop is closed or the context ends.
func (l *load) offer(ctx context.Context, rate int, stop <-chan struct{}) {
	for due := time.Now(); ; due = due.Add(time.Duration(l.ExpFloat64() * float64(time.Second) / float64(rate))) {
		select {
		case <-stop:
			return
		case <-ctx.Done():
			return
		case <-time.After(time.Until(due)):
		}
		for _, call := range l.draw() {
			l.watch(call)
			l.submit(ctx, call)
		}
	}
}

func (l *load) draw() []*record.Call {
	switch n := l.IntN(100); {
	case l.probeOnly:
		return []*record.Call{l.tree()}
	case l.tariffs && n >= 96:
		return []*record.Call{l.tariffChange()}
	case l.tariffs && n >= 70:
		return []*record.Call{l.tariffUse()}
	case n < 15:
		return l.offers()
	case n < 30:
		return []*record.Call{l.remittance()}
	case n < 31:
		return []*record.Call{l.census()}
	case n < 32:
		return []*record.Call{l.trespass()}
	case n < 33:
		return []*record.Call{l.theft()}
	case n < 35:
		return []*record.Call{l.misfit()}
	default:
		return []*record.Call{l.tree()}
	}
}

func (l *load) spawn(user func()) {
	l.users.Go(func() error {
		user()
		return nil
	})
}

func (l *load) upTo(most time.Duration) time.Duration {
	return time.Duration(1+l.Int64N(most.Milliseconds())) * time.Millisecond
}

// submit sends a call in one of the manners that clients have. Once it is applied, another client reads what it touched.
func (l *load) submit(ctx context.Context, call *record.Call) {
	if l.chance(10) {
		call.Deadline = l.upTo(300 * time.Millisecond)
	}
	patience, pause := pick(l.author, usualPatience, usualPatience, client.OneAttempt), l.upTo(200*time.Millisecond)
	keys, readBack, cosigned := l.keyOnEachLedger(call), l.chance(40), call.Drafted && len(call.Signers) > 1 && l.chance(60)
	then := func(*record.Send) {}
	switch n := l.IntN(100); {
	case cosigned:
		withdrawer := pick(l.author, call.Signers[0], call.Signers[1], "")
		l.spawn(func() { l.cosign(ctx, call, withdrawer, 3*pause-usualLatency) })
		return
	case n < 1:
		l.abandoned = append(l.abandoned, call)
		l.users.Go(func() error { return l.abandon(ctx, call, pause) })
		return
	case n < 4:
		call.DryRun = true
		then = func(*record.Send) {
			time.Sleep(pause * 10)
			l.send(ctx, l.spare, call, patience)
		}
	case n < 12:
		l.spawn(func() {
			time.Sleep(pause)
			l.send(ctx, l.spare, call, patience)
		})
	case n < 20:
		then = func(*record.Send) {
			time.Sleep(pause * 10)
			l.send(ctx, l.spare, call, patience)
		}
	case n < 22:
		then = func(first *record.Send) {
			if first.Verdict == record.Accepted {
				l.send(ctx, l.spare, impostor(call), patience)
			}
		}
	}
	l.spawn(func() {
		first := l.send(ctx, l.main, call, patience)
		if l.tariffs && !readBack && !call.DryRun && !first.Applied.IsZero() {
			l.confirm(ctx, call)
		}
		if readBack {
			l.readBack(keys)
		}
		then(first)
	})
}

// watch may read one of a call's keys while the call is likely to be undecided.
func (l *load) watch(call *record.Call) {
	key, pause, asker := pick(l.author, keysOf(call)...), l.upTo(100*time.Millisecond), auditor
	if strings.Contains(key, record.MarkPrefix) && l.chance(10) {
		asker = member(0)
	}
	if l.chance(60) {
		l.spawn(func() {
			time.Sleep(pause)
			l.read(l.main, asker, key, asker != auditor)
		})
	}
}

func keysOf(call *record.Call) []string {
	keys := slices.Concat(slices.Sorted(maps.Keys(call.Plan.Writes)), slices.Sorted(maps.Keys(call.Plan.Moves)))
	for _, access := range call.Plan.Accesses {
		keys = append(keys, access.Key)
	}
	return keys
}

func (a *author) keyOnEachLedger(call *record.Call) (keys []string) {
	seen := map[string]bool{}
	for _, key := range shuffled(a, keysOf(call)...) {
		if ledger, _, _ := strings.Cut(key, "/"); !seen[ledger] {
			keys, seen[ledger] = append(keys, key), true
		}
	}
	return keys
}

// finish finds out what became of the abandoned calls. It then sends calls that nothing can hold up, one at a time. The
// sale is the first that the insurance ledger hears of the others, whoever validates them by now.
func (l *load) finish(ctx context.Context) error {
	for _, call := range l.abandoned {
		l.spawn(func() { l.send(ctx, l.main, call, usualPatience) })
	}
	err := l.users.Wait()
	for _, call := range []*record.Call{l.census(), l.remittance(), l.sale(0, "ins1"), l.census()} {
		call.Plan.Calm = true
		l.send(ctx, l.main, call, client.DefaultPatience)
	}
	return err
}
