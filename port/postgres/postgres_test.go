//go:build outside

package postgres_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	server "harbourline.example/calltree/internal/testing/postgres"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/postgres"
)

// bank is the example's, in a schema of its own. Account a has 100, and b has nothing.
type bank struct {
	*postgres.Database
	t       *testing.T
	address string
	own     *pgx.Conn
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newBank(t *testing.T, s *server.Server) *bank {
	_, schema, _ := strings.Cut(strings.ToLower(t.Name()), "/")
	b := &bank{t: t, address: s.URL + "&search_path=" + schema}
	b.Database, b.own = must(postgres.Open(b.address)), must(pgx.Connect(t.Context(), b.address))
	t.Cleanup(b.Close)
	b.run("create schema " + schema)
	b.run(string(must(os.ReadFile("../../examples/ports/bank.sql"))))
	b.run("insert into accounts values ('a', 'alice', 100), ('b', 'alice', 0), ('c', 'alice', 100), ('d', 'alice', 0)")
	must(b.Deploy(t.Context(), []byte("ours"), "cash/core"))
	return b
}

func (b *bank) run(sql string) { must(b.own.Exec(b.t.Context(), sql)) }

func pay(from, to string, amount int) []byte {
	return fmt.Appendf(nil, `{"method":"pay","signers":["alice"],"args":{"from":%q,"to":%q,"amount":%d}}`, from, to, amount)
}

func order(verb port.Verb, count uint64, terms []byte) port.Order {
	return port.Order{Verb: verb, ID: port.NewID(1, count), Terms: terms}
}

// expect carries a page, and compares the states with a list. It returns the error beside them.
func (b *bank) expect(want string, orders ...port.Order) error {
	b.t.Helper()
	answers, err := b.Carry(b.t.Context(), connector.Page{Orders: orders})
	var states []string
	for _, answer := range answers {
		states = append(states, answer.State.String())
	}
	if got := strings.Join(states, " "); got != want {
		b.t.Fatalf("got %q and %v, and want %q", got, err, want)
	}
	return err
}

func (b *bank) carry(want string, orders ...port.Order) {
	b.t.Helper()
	if err := b.expect(want, orders...); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bank) says(what any, want string) {
	b.t.Helper()
	if !strings.Contains(fmt.Sprint(what), want) {
		b.t.Errorf("got %v, and want %q", what, want)
	}
}

func TestOutsidePostgres(t *testing.T) {
	s := server.For(t)
	for name, test := range map[string]func(*bank){
		"rules": theExampleKeepsTheRules, "failures": aFailureTouchesOnlyItsOrder, "locks": aLockedRowHoldsUpNoOther,
		"commit": aFailedCommitGivesNoAnswers, "books": theBooksShowWhatWasChanged, "place": aSchemaServesOnePort,
		"attempts": onlyADealsOwnHoldsRejectIt, "crash": func(b *bank) { aHoldSurvivesACrash(b, s) },
		"silence": anAuditOutlastsSilentConnections, "timeout": aPageThatTimesOutIsHalved,
		"breaks": func(b *bank) { lostCommitsAndRestartsAreBreaks(b, s) },
	} {
		t.Run(name, func(t *testing.T) { test(newBank(t, s)) })
	}
}

// either sends each page by one of two connectors.
type either struct {
	*postgres.Database
	other *postgres.Database
}

func (e either) Carry(ctx context.Context, page connector.Page) ([]port.Answer, error) {
	return []*postgres.Database{e.Database, e.other}[rand.IntN(2)].Carry(ctx, page)
}

func theExampleKeepsTheRules(b *bank) {
	second := must(postgres.Open(b.address))
	defer second.Close()
	check := connector.Check{Outside: either{b.Database, second}, Forth: pay("a", "b", 100), Back: pay("b", "a", 100)}
	if err := check.Run(b.t.Context()); err != nil {
		b.t.Fatal(err)
	}
	b.run(`do $$ begin execute replace(pg_get_functiondef('calltree_try'::regproc), ' + payer.incoming', ''); end $$`)
	b.says(check.Run(b.t.Context()), "confirm would let through")
}

func onlyADealsOwnHoldsRejectIt(b *bank) {
	try := func(count, attempt uint64, amount int) port.Order {
		return order(port.Try, count, fmt.Appendf(nil, `{"attempt":"%s",%s`, port.NewID(1, attempt), pay("a", "b", amount)[1:]))
	}
	b.carry("held held busy rejected held", order(port.Try, 1, pay("a", "b", 40)), try(2, 2, 30),
		try(3, 1, 60), try(4, 1, 61), try(5, 1, 30))
	b.carry("busy rejected busy", try(6, 1, 30), try(7, 1, 31), try(8, 8, 100))
}

func aFailureTouchesOnlyItsOrder(b *bank) {
	b.run("alter table accounts add constraint modest check (incoming < 50)")
	b.run("alter table accounts add constraint frozen check (name <> 'd' or balance = 0)")
	err := b.expect("held busy rejected rejected rejected held rejected", order(port.Try, 1, pay("a", "b", 1)),
		order(port.Try, 2, pay("a", "b", 60)), order(port.Try, 3, []byte("\xff")), order(port.Try, 4, []byte(`"\u0000"`)),
		order(port.Try, 5, nil), order(port.Try, 6, pay("c", "d", 1)), order(port.Instruct, 7, nil))
	b.says(err, "modest")
	b.says(b.expect("held confirmed", order(port.Confirm, 6, nil), order(port.Confirm, 1, nil)), "frozen")
	b.run("alter table accounts drop constraint frozen")
	b.carry("confirmed", order(port.Confirm, 6, nil))
	var balances string
	err = b.own.QueryRow(b.t.Context(), "select string_agg(balance::text, ' ' order by name) from accounts").Scan(&balances)
	b.says(must(balances, err), "99 1 99 1")
}

func aLockedRowHoldsUpNoOther(b *bank) {
	b.carry("held", order(port.Try, 1, pay("a", "b", 1)))
	b.run("begin; update accounts set balance = balance + 1 where name = 'a'")
	page := []port.Order{order(port.Try, 2, pay("a", "b", 1)), order(port.Confirm, 1, nil), order(port.Try, 3, pay("c", "d", 1))}
	b.says(b.expect("busy held held", page...), "lock timeout")
	b.run("commit")
	b.carry("busy confirmed held", page...)
}

func aFailedCommitGivesNoAnswers(b *bank) {
	b.run("create constraint trigger veto after update on accounts initially deferred for each row execute function keep_account()")
	err := b.expect("", order(port.Try, 1, pay("a", "b", 1)), order(port.Try, 2, pay("a", "b", 1)))
	if err == nil || errors.Is(err, connector.ErrUnreachable) {
		b.t.Errorf("got %v, which would not have the page halved", err)
	}
}

func theBooksShowWhatWasChanged(b *bank) {
	var want port.Tally
	for n := uint64(1); n <= 20; n++ {
		b.carry("held confirmed", order(port.Try, n, pay("a", "b", 1)), order(port.Confirm, n, nil))
		if n <= 15 {
			want = want.With(port.NewID(1, n))
		}
	}
	b.carry("held", order(port.Try, 21, pay("a", "b", 1)))
	inquiry := connector.Inquiry{Through: port.NewID(1, 15), IDs: []port.ID{port.NewID(1, 2)}}
	for _, inquiry.Thorough = range []bool{false, true} {
		books := must(b.Books(b.t.Context(), inquiry))
		if books.Confirmed != want || len(books.Held) != 1 || books.States[inquiry.IDs[0]] != port.Confirmed || books.Problems != nil {
			b.t.Errorf("got %+v, and want the tally %v", books, want)
		}
	}
	b.run("delete from calltree_holds where id = '00000000000000010000000000000003'; update accounts set outgoing = 0")
	books := must(b.Books(b.t.Context(), inquiry))
	b.says(books.Confirmed, fmt.Sprint(want.Without(port.NewID(1, 3))))
	b.says(books.Problems, "changed by hand")
	b.says(books.Problems, "account a has 0 outgoing")
}

func aSchemaServesOnePort(b *bank) {
	ctx := b.t.Context()
	if !bytes.Equal(must(b.Place(ctx)), must(b.Deploy(ctx, []byte("ours"), "cash/core"))) {
		b.t.Error("deploying again has changed the place")
	}
	for consortium, name := range map[string]string{"ours": "cash/other", "theirs": "cash/core"} {
		_, err := b.Deploy(ctx, []byte(consortium), name)
		b.says(err, "belongs to port cash/core")
	}
	b.run("update calltree_port set place = 'another'")
	b.says(b.expect("", order(port.Try, 1, pay("a", "b", 1))), "another database")
}

func aHoldSurvivesACrash(b *bank, s *server.Server) {
	b.run("alter system set wal_writer_delay = '10s'")
	b.run("select pg_reload_conf()")
	b.Database = must(postgres.Open(b.address + "&synchronous_commit=off"))
	defer b.Close()
	b.carry("held", order(port.Try, 1, pay("a", "b", 1)))
	must(0, s.Crash())
	if err := b.expect("", order(port.Confirm, 1, nil)); !errors.Is(err, connector.ErrUnreachable) {
		b.t.Errorf("got %v", err)
	}
	must(0, s.Start())
	b.carry("confirmed", order(port.Confirm, 1, nil))
}
