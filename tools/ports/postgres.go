package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/internal/testing/postgres"
	"harbourline.example/calltree/wire"
)

// database is the example's bank on a PostgreSQL server with default settings.
type database struct{ server *postgres.Server }

func (db *database) setUp(ctx context.Context, r *rig) error {
	if err := db.create(ctx, r); err != nil {
		return err
	}
	place, err := r.deploy("core", db.flags(0)...)
	if err != nil {
		return err
	}
	return r.openPort(ctx, &wire.Port{Name: "core", Callers: []string{registry}, Place: place})
}

func (db *database) create(ctx context.Context, r *rig) error {
	source, err := os.ReadFile("examples/ports/bank.sql")
	if err != nil {
		return fmt.Errorf("%w; run this in the root of the repository", err)
	}
	bank := string(source)
	if r.slow > 0 {
		bank = strings.Replace(bank, "\nbegin\n", fmt.Sprintf("\nbegin\nperform pg_sleep(%v);\n", r.slow.Seconds()), 1)
	}
	db.server, err = postgres.New()
	if err != nil {
		return err
	}
	const accounts = "insert into accounts select n, '%s', %d from generate_series(0, %d) as n; analyze accounts"
	return db.run(ctx, bank+fmt.Sprintf(accounts, buyer, openingBalance, r.accounts-1))
}

// run executes some statements, or one query whose row it scans.
func (db *database) run(ctx context.Context, sql string, row ...any) error {
	connection, err := pgx.Connect(ctx, db.server.URL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if row != nil {
		return connection.QueryRow(ctx, sql).Scan(row...)
	}
	_, err = connection.Exec(ctx, sql)
	return err
}

func (db *database) flags(int) []string { return []string{"--postgres", db.server.URL} }

func (db *database) call(p payment) (string, any) {
	return "cash/core.pay", transfer{strconv.Itoa(p.Payer), strconv.Itoa(p.Payee), p.Amount}
}

type transfer struct {
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

func (db *database) balances(ctx context.Context) (balances []int64, escrow int64, _ error) {
	const query = `select array_agg(balance order by name::int), sum(abs(outgoing) + abs(incoming)) +
		(select count(*) from pg_prepared_xacts) from accounts`
	err := db.run(ctx, query, &balances, &escrow)
	return balances, escrow, err
}

func (db *database) faults() map[string]disturbance {
	return map[string]disturbance{"crash-database": func(ctx context.Context) error {
		err := db.server.Crash()
		sleep(ctx, 2*time.Second)
		return errors.Join(err, db.server.Start())
	}}
}

func (db *database) close() error {
	if db.server == nil {
		return nil
	}
	return db.server.Close()
}
