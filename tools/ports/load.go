package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

type payment struct {
	Payer  int   `json:"payer"`
	Payee  int   `json:"payee"`
	Amount int64 `json:"amount"`
}

// sale is the arguments of the registry's method.
type sale struct {
	Cargo   int     `json:"cargo"`
	Payment payment `json:"payment"`
	Via     string  `json:"via"`
	Args    any     `json:"args"`
	Fails   bool    `json:"fails"`
}

const nativeMethod = "cash/native.pay"

// deal is a sale, and what its client has been told.
type deal struct {
	sale
	due time.Time
	// took is from when it was due until it was booked, or failed.
	took      time.Duration
	committed bool
	err       error
}

func (d *deal) native() bool { return d.Via == nativeMethod }

func (r *rig) draw(random *rand.Rand, cargo int) sale {
	p := payment{Payer: 1 + random.IntN(r.accounts-1), Amount: 1 + random.Int64N(1000)}
	if 100*random.Float64() < r.hot {
		p.Payer = 0
	}
	p.Payee = (p.Payer + 1 + random.IntN(r.accounts-1)) % r.accounts
	if random.IntN(50) == 0 {
		p.Amount += 2 * openingBalance
	}
	s := sale{Cargo: cargo, Payment: p, Via: nativeMethod, Args: p, Fails: random.IntN(20) == 0}
	if 100*random.Float64() < r.share {
		s.Via, s.Args = r.system.call(p)
	}
	return s
}

// load sends deals at random moments, whether or not earlier ones have ended.
type load struct {
	cancel context.CancelFunc
	sent   chan []*deal
	open   atomic.Int64
}

func (r *rig) startLoad(ctx context.Context) *load {
	sending, cancel := context.WithCancel(ctx)
	l := &load{cancel: cancel, sent: make(chan []*deal, 1)}
	r.background.Go(func() {
		var deals []*deal
		random := rand.New(rand.NewPCG(r.seed, 0))
		for due := time.Now(); sending.Err() == nil; time.Sleep(time.Until(due)) {
			d := &deal{sale: r.draw(random, len(deals)), due: due}
			deals, due = append(deals, d), due.Add(time.Duration(random.ExpFloat64()*float64(time.Second)/r.rate))
			l.open.Add(1)
			go func() {
				d.err = r.send(ctx, d)
				d.took = time.Since(d.due)
				l.open.Add(-1)
			}()
		}
		l.sent <- deals
	})
	return l
}

// send returns when a deal is booked, or has failed.
func (r *rig) send(ctx context.Context, d *deal) error {
	call := r.call(registry+".sell", d.sale)
	call.Patience = r.retry
	if patience := time.Duration(r.port.PatienceMs) * time.Millisecond; patience > 0 {
		call.Deadline = patience + 5*time.Second
	}
	pending := r.client.Submit(call)
	_, err := pending.Saved(ctx)
	d.committed = err == nil
	_, err = pending.Booked(ctx)
	return err
}

func (l *load) stop() []*deal {
	l.cancel()
	return <-l.sent
}

// wait returns once every deal has ended.
func (l *load) wait(ctx context.Context) error {
	return eventually(ctx, func() error {
		if open := l.open.Load(); open > 0 {
			return fmt.Errorf("%d deals have not ended", open)
		}
		return nil
	})
}

// eventually waits up to two minutes for a condition.
func eventually(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for ; ; sleep(ctx, 100*time.Millisecond) {
		if err := check(); err == nil || ctx.Err() != nil {
			return err
		}
	}
}
