package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/wire"
)

// prepared is the same table behind the same port, with PREPARE TRANSACTION in the place of escrow rows. It is here to be
// compared with. It keeps its states in memory, so it takes no faults.
type prepared struct {
	database
	// Endings have connections of their own, since tries wait for them.
	tries, endings *pgxpool.Pool
	holds          sync.Map
}

type preparedHold struct {
	sync.Mutex
	state port.State
}

var preparedPlace = []byte("prepared")

func (p *prepared) setUp(ctx context.Context, r *rig) error {
	if err := p.create(ctx, r); err != nil {
		return err
	}
	err := errors.Join(p.run(ctx, "alter system set max_prepared_transactions = 10000"), p.server.Crash(), p.server.Start(),
		r.openPort(ctx, &wire.Port{Name: "core", Callers: []string{registry}, Place: preparedPlace}))
	tries, badTries := pgxpool.New(ctx, fmt.Sprint(p.server.URL, "&pool_max_conns=64&lock_timeout=", r.lockWait.Milliseconds()))
	endings, badEndings := pgxpool.New(ctx, p.server.URL+"&pool_max_conns=24")
	if err := errors.Join(err, badTries, badEndings); err != nil {
		return err
	}
	p.tries, p.endings = tries, endings
	witness := connector.Witness{Ledger: r.client, Signer: r.signer(r.port.Witnesses[0]), Port: r.portName(), Outside: p}
	r.background.Go(func() {
		defer tries.Close()
		defer endings.Close()
		if err := witness.Run(ctx); err != nil {
			log.Print(err)
		}
	})
	return nil
}

func (*prepared) flags(int) []string                    { return nil }
func (*prepared) faults() map[string]disturbance        { return nil }
func (*prepared) Place(context.Context) ([]byte, error) { return preparedPlace, nil }

func (*prepared) Pace() connector.Pace {
	return connector.Pace{PageOrders: 1000, Pages: 64, Timeout: time.Minute}
}

// Books never answers, since a prepared transaction leaves no record of its id.
func (*prepared) Books(ctx context.Context, _ connector.Inquiry) (connector.Books, error) {
	<-ctx.Done()
	return connector.Books{}, ctx.Err()
}

func (p *prepared) Carry(ctx context.Context, page connector.Page) ([]port.Answer, error) {
	var orders errgroup.Group
	for _, order := range page.Orders {
		orders.Go(func() (err error) {
			found, _ := p.holds.LoadOrStore(order.ID, new(preparedHold))
			hold := found.(*preparedHold)
			hold.Lock()
			defer hold.Unlock()
			next := hold.state.After(order.Verb)
			switch {
			case next == hold.state:
			case order.Verb == port.Try:
				next, err = p.prepare(ctx, order)
			case order.Verb == port.Confirm:
				_, err = p.endings.Exec(ctx, fmt.Sprintf("commit prepared '%v'", order.ID))
			case hold.state == port.Held:
				_, err = p.endings.Exec(ctx, fmt.Sprintf("rollback prepared '%v'", order.ID))
			}
			if err == nil {
				hold.state = next
				page.Early([]port.Answer{{ID: order.ID, Verb: order.Verb, State: next}})
			}
			return err
		})
	}
	return nil, orders.Wait()
}

func (p *prepared) prepare(ctx context.Context, order port.Order) (port.State, error) {
	var terms struct{ Args transfer }
	connection, err := p.tries.Acquire(ctx)
	if err != nil {
		return port.Unknown, err
	}
	defer connection.Release()
	if err := json.Unmarshal(order.Terms, &terms); err != nil {
		return port.Unknown, err
	}
	t := terms.Args
	if t.From > t.To { // Rows are locked in order.
		t = transfer{t.To, t.From, -t.Amount}
	}
	const change = "update accounts set balance = balance + %d where name = '%s';"
	const transaction = "begin;" + change + change + "prepare transaction '%v'"
	_, err = connection.Exec(ctx, fmt.Sprintf(transaction, -t.Amount, t.From, t.Amount, t.To, order.ID))
	failure, failed := errors.AsType[*pgconn.PgError](err)
	if !failed {
		return port.Held, err
	}
	_, err = connection.Exec(ctx, "rollback")
	if failure.ConstraintName != "" {
		return port.Rejected, err
	}
	return port.Busy, err
}
