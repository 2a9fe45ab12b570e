//go:build outside

package postgres_test

import (
	"errors"
	"testing"

	server "harbourline.example/calltree/internal/testing/postgres"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
)

func TestOutsideTroublesInTheBanksCode(t *testing.T) {
	t.Parallel()
	s := server.For(t)
	for name, test := range map[string]func(*bank){
		"repair": aRepairOutlastsWhatWouldBeBusy, "codes": noCodeOfAFunctionsErrorIsAnOutage,
		"deferred": aDeferredErrorIsAnswered, "notices": aPageSendsNoNotices,
		"info": aTransactionSendsFewMessages, "slow": aSlowDatabaseGetsShortTransactions,
	} {
		t.Run(name, func(t *testing.T) { test(newBank(t, s)) })
	}
}

// trigger runs some code for each change to account d, at once or at the commit.
func (b *bank) trigger(when, code string) {
	b.run(`create or replace function trouble() returns trigger language plpgsql as $$ begin ` + code + `; return new; end $$;
		drop trigger if exists trouble on accounts; create constraint trigger trouble after update on accounts
		deferrable initially ` + when + ` for each row when (new.name = 'd') execute function trouble()`)
}

func aRepairOutlastsWhatWouldBeBusy(b *bank) {
	repair := order(port.Try, 1, pay("a", "d", 100))
	page := connector.Page{Orders: []port.Order{repair}}.WithRepair(repair.ID)
	waits := func(cause string) {
		b.t.Helper()
		answers, err := b.Carry(b.t.Context(), page)
		if len(answers) > 0 || errors.Is(err, connector.ErrUnreachable) {
			b.t.Fatalf("got %v and %v", answers, err)
		}
		b.says(err, cause)
	}
	b.run("begin; update accounts set balance = balance where name = 'a'")
	waits("lock timeout")
	b.run("commit")
	for _, when := range []string{"immediate", "deferred"} {
		b.trigger(when, "raise 'closed for the day'")
		waits("closed for the day")
	}
	b.trigger("immediate", "null")
	b.carry("held", order(port.Try, 2, pay("a", "b", 1)))
	waits("no longer answers busy")
	b.carry("cancelled", order(port.Cancel, 2, nil))
	b.says(must(b.Carry(b.t.Context(), page))[0].State, "held")
}

func noCodeOfAFunctionsErrorIsAnOutage(b *bank) {
	b.carry("held", order(port.Try, 1, pay("c", "d", 1)))
	for i, code := range []string{"08001", "25006", "3D000", "53100", "53300", "57P03", "58030"} {
		sound := order(port.Try, uint64(2+i), pay("a", "b", 1))
		b.trigger("deferred", "raise sqlstate '"+code+"'")
		if err := b.expect("", order(port.Confirm, 1, nil), sound); err == nil || errors.Is(err, connector.ErrUnreachable) {
			b.t.Errorf("got %v, which would not have the page halved", err)
		}
		b.trigger("immediate", "raise sqlstate '"+code+"'")
		b.says(b.expect("held held", order(port.Confirm, 1, nil), sound), code)
	}
	b.reopen(b.address + "&default_transaction_read_only=on")
	if err := b.expect("", order(port.Confirm, 2, nil)); !errors.Is(err, connector.ErrUnreachable) {
		b.t.Errorf("a database that takes no writes gives %v", err)
	}
}

func aDeferredErrorIsAnswered(b *bank) {
	b.carry("held", order(port.Try, 1, pay("c", "d", 1)))
	b.trigger("deferred", "raise 'not screened'")
	b.says(b.expect("busy", order(port.Try, 2, pay("c", "d", 1))), "not screened")
	b.says(b.expect("held", order(port.Confirm, 1, nil)), "not screened")
	b.trigger("deferred", "null")
	b.carry("confirmed busy", order(port.Confirm, 1, nil), order(port.Try, 2, pay("c", "d", 1)))
}

// The server would wait for a frozen connector to take a notice, with the page's locks.
func aPageSendsNoNotices(b *bank) {
	for i, when := range []string{"immediate", "deferred"} {
		b.trigger(when, "assert current_setting('client_min_messages') = 'error', 'notices are sent'")
		b.carry("held", order(port.Try, uint64(1+i), pay("c", "d", 1)))
	}
}

// largestTransaction carries a page of tries, and returns the most that one transaction has had.
func (b *bank) largestTransaction(tries uint64) (largest int) {
	b.run("update accounts set balance = 1000 where name = 'c'")
	var page connector.Page
	for count := range tries {
		page.Orders = append(page.Orders, order(port.Try, 1+count, pay("c", "d", 1)))
	}
	if answers := must(b.Carry(b.t.Context(), page)); len(answers) != len(page.Orders) {
		b.t.Errorf("%d of %d tries have answers", len(answers), tries)
	}
	const query = "select max(n) from (select count(*) from calltree_holds group by tried_at) as transactions (n)"
	must(0, b.own.QueryRow(b.t.Context(), query).Scan(&largest))
	return largest
}

func aTransactionSendsFewMessages(b *bank) {
	b.trigger("immediate", "raise info 'one'; raise info 'two'")
	if largest := b.largestTransaction(300); largest > 32 {
		b.t.Errorf("a transaction has had %d orders", largest)
	}
}

func aSlowDatabaseGetsShortTransactions(b *bank) {
	b.trigger("immediate", "perform pg_sleep(0.03)")
	if largest := b.largestTransaction(120); largest > 33 {
		b.t.Errorf("a transaction has had %d orders", largest)
	}
}
