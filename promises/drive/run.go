// Package drive runs calltree's own binary under load and faults, through the SDK and the command line, and records it.
package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/promises/record"
)

// Scenario is one network, and what happens to it.
type Scenario struct {
	Engine, Scheme string
	// Liars chooses lying validators in place of crashing ones.
	Liars bool
	Seed  uint64
	// Rate is calls a second. About as many reads go with them.
	Rate int
}

const (
	// longestLoad is only for sizing the stock of cargoes, and for stopping a run that is stuck.
	longestLoad = 70 * time.Second
	// answerWithin is how long after the last fault every call must have ended.
	answerWithin = 20 * time.Second
)

type run struct {
	*load
	devnet *devnet
	record *record.Record
}

// Run plays a scenario in an empty folder. On an error it still returns what it has recorded.
func Run(ctx context.Context, binary, folder string, s Scenario) (*record.Record, error) {
	r := &run{record: &record.Record{Member: member(0)}}
	var err error
	r.devnet, err = startDevnet(ctx, binary, folder, "--engine", s.Engine, "--scheme", s.Scheme,
		"--accounts", strconv.Itoa(accounts), "--cargoes", strconv.Itoa(s.Rate*int(longestLoad.Seconds())/5))
	if err != nil {
		return r.record, err
	}
	defer r.devnet.stop()
	if r.record.Genesis, err = os.ReadFile(filepath.Join(folder, "genesis.pb")); err != nil {
		return r.record, err
	}
	clients, err := newClients(folder, r.record.Genesis)
	if err != nil {
		return r.record, err
	}
	defer clients.close()
	r.load = &load{clients: clients, author: &author{Rand: rand.New(rand.NewPCG(s.Seed, 0)), ids: map[string]int{}}}

	for _, phase := range []func(context.Context, Scenario) error{r.prepare, r.play, r.collect} {
		if err = phase(ctx, s); err != nil {
			break
		}
	}
	r.record.Calls, r.record.Reads = r.calls, r.reads
	return r.record, err
}

func (r *run) prepare(ctx context.Context, _ Scenario) (err error) {
	if err := r.devnet.deploy(ctx); err != nil {
		return err
	}
	if send := r.send(ctx, r.main, r.funding(), client.DefaultPatience); send.Applied.IsZero() {
		return fmt.Errorf("funding: %s", send.Reason)
	}
	if _, err := r.awaitQuiet(ctx); err != nil {
		return err
	}
	r.record.First, err = r.export(ctx, 0)
	// The first state holds the funds already.
	r.calls[0].Plan.Moves = nil
	return err
}

func (r *run) play(ctx context.Context, s Scenario) error {
	beats := r.crashes()
	if s.Liars {
		beats = r.lies()
	}
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var faultErr error
	faultsOver := make(chan struct{})
	go func() {
		defer close(faultsOver)
		faulting, cancel := context.WithTimeout(ctx, longestLoad)
		defer cancel()
		faultErr = r.inflict(faulting, beats)
	}()
	r.offer(waiting, s.Rate, faultsOver)
	<-faultsOver
	defer time.AfterFunc(answerWithin, giveUp).Stop()
	if err := errors.Join(faultErr, r.users.Wait()); err != nil {
		return err
	}
	if err := r.devnet.run(ctx, "health", "--wait", answerWithin.String()); err != nil {
		return err
	}
	var err error
	r.record.Held, err = r.awaitQuiet(ctx)
	return err
}
