// Package drive loads calltree's own binary through the SDK, the API and the command line while it is troubled, and
// records what happens.
package drive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/tools/promises/record"
)

// Setting is a consortium, and the load that it gets.
type Setting struct {
	Binary string
	// Earlier is the binary of the release before, or empty.
	Earlier string
	// Network is a network folder with the keys of the auditor and of every institution.
	Network string
	// Validators matches those of the validators' folders that the driver can see. Each has one file named like *log.
	Validators string
	// Slack is how far the validators' clocks may be ahead of the driver's.
	Slack time.Duration
	Seed  uint64
	// Rate is calls a second. About as many reads go with them.
	Rate int
	// Cuts says that the command of During makes cuts, and prints "cut FILE" for each. They must keep all that was confirmed.
	Cuts bool
	// Deals is how many of Harbourline's deals a second the trouble Trading adds.
	Deals int
	// stock is how many cargoes are set aside for the usual load.
	stock int
	// observed says that each ledger has an observer.
	observed bool
	// lossy says that blocks will be lost. Only the probe's calls are then sent, whose marks show where each has been applied.
	lossy bool
	// hot adds calls that change and use a tariff, and asks for the status of applied calls.
	hot bool
	// extras adds timers, a port and feeds of changes, which need the newest format throughout.
	extras bool
}

// answerWithin is how long after the last fault every call must have ended.
const answerWithin = 20 * time.Second

type run struct {
	Setting
	*load
	followers []*follower
	keepers   []*bookkeeper
	feeds     []*feedReader
	// system is what stands behind the port, and staff has each ledger's clerks in a run with cuts.
	system *outsideSystem
	staff  map[string]*staff
	// floods counts the overloads so far.
	floods int
	record *record.Record
}

// During records a consortium that others run, for as long as a shell command lasts. Each line that the command prints is
// noted as a fault, and all must have been undone when it ends.
func (s Setting) During(ctx context.Context, command string) (*record.Record, error) {
	s.lossy = s.Cuts
	return s.record(ctx, func(ctx context.Context, r *run) error {
		process := program(ctx, "sh", "-c", command)
		process.Stderr = os.Stderr
		output := must(process.StdoutPipe())
		if err := process.Start(); err != nil {
			return err
		}
		var err error
		var last time.Time
		for lines := bufio.NewScanner(output); lines.Scan(); {
			fault := record.Fault{Command: lines.Text(), Began: time.Now(), Done: time.Now()}
			if file, ok := strings.CutPrefix(fault.Command, "cut "); ok && s.Cuts {
				err = errors.Join(err, r.accept(file))
				continue
			} else if strings.HasPrefix(fault.Command, "resume ") { // It has taken since the fault before.
				fault.Began = last
			}
			r.record.Faults, last = append(r.record.Faults, fault), fault.Done
		}
		return errors.Join(err, process.Wait())
	})
}

// record returns what it has recorded even on an error.
func (s Setting) record(ctx context.Context, trouble func(context.Context, *run) error) (*record.Record, error) {
	r := &run{Setting: s, record: &record.Record{Member: member(0), Slack: s.Slack}}
	var err error
	if r.record.Genesis, err = os.ReadFile(filepath.Join(s.Network, "genesis.pb")); err != nil {
		return r.record, err
	}
	clients, err := newClients(s.Network, r.record.Genesis, s.observed)
	if err != nil {
		return r.record, err
	}
	defer clients.close()
	clients.afterCuts = s.lossy
	r.load = &load{clients: clients, author: newAuthor(s.Seed, ""), probeOnly: s.lossy, tariffs: s.hot}

	play := func(ctx context.Context) error { return r.play(ctx, trouble) }
	for _, phase := range []func(context.Context) error{r.prepare, play, r.collect} {
		if err = phase(ctx); err != nil {
			break
		}
	}
	r.record.Calls, r.record.Reads, r.record.Trials = r.calls, r.reads, r.trials
	return r.record, err
}

func (r *run) prepare(ctx context.Context) error {
	if send := r.send(ctx, r.main, r.funding(), client.DefaultPatience); send.Applied.IsZero() {
		return fmt.Errorf("funding: %s", send.Reason)
	}
	if _, err := r.awaitQuiet(ctx); err != nil {
		return err
	}
	states, err := r.export(ctx)
	if err != nil {
		return err
	}
	r.record.First = states[0]
	// The first state holds what the funding did already.
	r.calls[0].Plan.Moves, r.calls[0].Plan.Writes = nil, nil
	if r.extras && r.lossy {
		err = r.hire(ctx, ledgers)
	}
	if r.extras && err == nil {
		err = r.openFeeds(ctx)
	}
	return err
}

func (r *run) play(ctx context.Context, trouble func(context.Context, *run) error) error {
	defer r.watch(ctx)()
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	disconnect := func() {}
	if r.extras {
		disconnect = r.connectPort(ctx)
	}
	defer disconnect()
	var faultErr error
	faultsOver := make(chan struct{})
	go func() {
		defer close(faultsOver)
		faultErr = trouble(ctx, r)
	}()
	if !r.lossy {
		r.users.Go(func() error { return r.useGateway(waiting, faultsOver) })
		r.spawn(func() { r.useDelegates(waiting, faultsOver) })
		r.users.Go(func() error { return r.sendBatches(waiting, faultsOver) })
	}
	if r.extras {
		r.spawn(func() { r.useTimers(waiting, faultsOver) })
		r.spawn(func() { r.usePort(waiting, faultsOver) })
	}
	r.offer(waiting, r.Rate, faultsOver)
	<-faultsOver
	defer time.AfterFunc(answerWithin, giveUp).Stop()
	if err := errors.Join(faultErr, r.users.Wait()); err != nil {
		return err
	}
	var steps []func(context.Context) error
	if r.extras && r.lossy { // A tree that waits for a guess may hold an order open, and keep a timer waiting.
		steps = append(steps, r.awaitHealth)
	}
	if r.extras {
		steps = append(steps, r.awaitTimers, r.awaitOrders)
	}
	for _, step := range append(steps, r.awaitHealth) {
		if err := step(ctx); err != nil {
			return err
		}
	}
	disconnect()
	var err error
	r.record.Held, err = r.awaitQuiet(ctx)
	return err
}

// awaitHealth first tells the command line where each ledger is, since it may know none of its validators by now.
func (r *run) awaitHealth(ctx context.Context) error {
	args := []string{"checkpoint", "--timeout", answerWithin.String()}
	for _, ledger := range r.main.Trust().Ledgers() {
		args = append(args, "--seed", ledger+"="+r.main.Trust().Validators(ledger).Validators[0].ApiAddress)
	}
	located, unhealthy := r.command(ctx, args...), r.command(ctx, "health", "--wait", answerWithin.String())
	if unhealthy != nil && r.lossy {
		unhealthy = r.guessClaims(ctx, unhealthy)
	}
	return errors.Join(located, unhealthy)
}
