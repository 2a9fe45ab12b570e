package drive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
)

const (
	// A flood begins at firstFlood times the usual rate. It then offers overload times the most that were committed in a second,
	// so it is too much for any machine. Its faults begin after floodRises.
	firstFlood, overload = 20, 2
	floodRises           = 10 * time.Second
	// heldUpTo is from docs/sdk.md: how long a call with no patience may wait in its client. starvedBy allows for a busy driver.
	heldUpTo, starvedBy = 4 * time.Second, 3 * time.Second
)

// surges has two overloads at four sites. One meets liars, a lost site and a ledger that is cut off. The other meets sick
// machines, broken links and crashes.
func (a *author) surges() []beat {
	const lasts = 2 * time.Second
	l := shuffled(a, ledgers...)
	everywhere := func(rest time.Duration, format string) beat { return a.beat(rest, each(format, ledgers...)...) }
	var liars []string
	for i, kind := range shuffled(a, lyingKinds...)[:len(l)] {
		liars = append(liars, "lie "+l[i]+" leader "+kind)
	}
	return a.distant(
		[]beat{flooded(
			a.beat(2*lasts, liars...), a.beat(lasts, "outage amsterdam"), a.beat(0, "heal"), a.beat(lasts, "isolate "+l[0]), a.mend(),
		), a.mend()},
		[]beat{flooded(
			everywhere(0, "sicken %s "+pick(a, "1", "2", "3", "4")), a.beat(lasts, a.unlink(20)),
			a.beat(lasts, "kill "+l[1]+" all", "kill "+l[2]+" leader", "pause "+l[3]+" leader"), a.mend(),
		), a.mend()},
	)
}

// flooded plays some beats in the midst of an overload.
func flooded(beats ...beat) beat {
	return beat{then: func(r *run, ctx context.Context) error {
		r.floods++
		var group errgroup.Group
		over := make(chan struct{})
		group.Go(func() error { return r.flood(ctx, over) })
		err := r.inflict(ctx, append([]beat{{rest: floodRises}}, beats...))
		close(over)
		return errors.Join(err, group.Wait())
	}}
}

// flood has several clients offer more than the ledgers can decide. One member sends half of the calls.
func (r *run) flood(ctx context.Context, over <-chan struct{}) error {
	own, err := r.connect(nil)
	if err != nil {
		return err
	}
	defer own.Close()
	f := &flood{run: r, author: newAuthor(r.Seed+uint64(r.floods), fmt.Sprintf("flood%d-", r.floods))}
	senders, rate := []*client.Client{r.main, r.spare, own}, firstFlood*r.Rate
	for due, counted := time.Now(), time.Now(); passed(time.Until(due), over); due = due.Add(time.Second / time.Duration(rate)) {
		if since := time.Since(counted); since >= time.Second {
			rate, counted = max(rate, int(overload*float64(f.committed.Swap(0))/since.Seconds())), time.Now()
			due = counted // A driver that has fallen behind does not catch up.
		}
		f.offer(ctx, senders)
	}
	f.senders.Wait()
	if f.shed.Load() == 0 {
		return fmt.Errorf("%d calls a second were no overload", rate)
	}
	r.expect(record.Allowed, "whether a flooding member was told its allowance", fmt.Sprint(f.told.Load()), "true")
	return nil
}

type flood struct {
	*run
	author          *author
	senders         sync.WaitGroup
	committed, shed atomic.Int64
	told            atomic.Bool
}

// offer sends a call. A few are sent by two clients at once, and a few again by another once they have been refused.
func (f *flood) offer(ctx context.Context, senders []*client.Client) {
	a := f.author
	l, via := shuffled(a, ledgers...), shuffled(a, senders...)
	call := a.call(a.sweep(l[0], l[1]))
	if a.chance(50) {
		call.ID, call.Signers = a.label(), []string{member(members)}
	}
	patience, twice, again := pick(a, usualPatience, client.OneAttempt), a.chance(3), a.chance(5)
	if twice {
		f.senders.Go(func() { f.try(ctx, via[1], call, patience) })
	}
	f.senders.Go(func() {
		if f.try(ctx, via[0], call, patience).Verdict == record.Refused && again {
			time.Sleep(2 * soon) // Had the refused submission run, the commit would be too old for this one.
			f.try(ctx, via[2], call, usualPatience)
		}
	})
}

func (f *flood) try(ctx context.Context, via *client.Client, call *record.Call, patience time.Duration) *record.Send {
	send := f.send(ctx, via, call, patience)
	if send.Verdict == record.Accepted {
		f.committed.Add(1)
	}
	if root, _, _ := strings.Cut(call.Method, "/"); send.Code == "overloaded" {
		f.shed.Add(1)
		f.told.CompareAndSwap(false, via.Allowance(root, call.Signers[0]) > 0)
	}
	if send.Verdict == record.Refused && send.Outcome == nil {
		waited := send.Saved.Sub(send.Sent)
		if send.RetryAfter <= 0 || waited > heldUpTo+starvedBy || !slices.Contains([]string{"overloaded", "unavailable"}, send.Code) {
			got := fmt.Sprintf("%s after %v, with %v to retry", send.Code, waited, send.RetryAfter)
			f.expect(record.Allowed, "the client's own refusal of "+call.Name(), got, "prompt, with a time to retry")
		}
	}
	return send
}
