//go:build outside

package postgres_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	server "harbourline.example/calltree/internal/testing/postgres"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/postgres"
)

// reopen gives the bank a connector with another address.
func (b *bank) reopen(address string) {
	b.Database = must(postgres.Open(address))
	b.t.Cleanup(b.Close)
}

func TestOutsideNothingIsAnsweredThatAStandbyMayLack(t *testing.T) {
	s := server.For(t)
	banks := map[string]*bank{}
	for _, level := range []string{"off", "local", "remote_write", "on"} {
		t.Run("as_"+level, func(sub *testing.T) { banks[level] = newBank(sub, s) })
		b := banks[level]
		b.t = t
		b.reopen(b.address + "&client_min_messages=error&synchronous_commit=" + level)
		b.run(`do $$ begin execute replace(pg_get_functiondef('calltree_try'::regproc), '  amount := args',
			'  set local synchronous_commit = ` + level + `; amount := args'); end $$`)
	}
	admin := banks["on"]
	admin.run("alter system set synchronous_standby_names = 'absent'")
	must(0, errors.Join(s.Crash(), s.Start()))
	admin.own = must(pgx.Connect(t.Context(), s.URL))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// Until its checkpointer has read the setting, a server that has just started waits for no standby.
	for waiting := must(pgx.Connect(ctx, s.URL)); ; {
		done := make(chan struct{})
		go func() {
			defer close(done)
			must(waiting.Exec(ctx, "create table t (); drop table t"))
		}()
		if cancelWait(admin, done) {
			break
		}
	}
	for level, b := range banks {
		done := make(chan struct{})
		go func() {
			defer close(done)
			answers, err := b.Carry(ctx, connector.Page{Orders: []port.Order{order(port.Try, 1, pay("a", "b", 1))}})
			if len(answers) > 0 || !errors.Is(err, connector.ErrUnreachable) {
				t.Errorf("with synchronous_commit = %s, the answers are %v and the error is %v", level, answers, err)
			}
		}()
		if !cancelWait(admin, done) {
			t.Errorf("with synchronous_commit = %s, a page does not wait for the standby", level)
		}
	}
}

// cancelWait cancels any wait for a standby until something is done, and reports whether there was one.
func cancelWait(admin *bank, done <-chan struct{}) (waited bool) {
	for {
		const query = "select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'"
		waited = must(admin.own.Exec(admin.t.Context(), query)).RowsAffected() > 0 || waited
		select {
		case <-done:
			return waited
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func anAuditOutlastsSilentConnections(b *bank) {
	address, silence := server.Relay(b.t, b.address)
	b.reopen(address)
	must(b.Books(b.t.Context(), connector.Inquiry{}))
	silence()
	ctx, cancel := context.WithTimeout(b.t.Context(), time.Minute)
	defer cancel()
	_, err := b.Books(ctx, connector.Inquiry{})
	if err != nil {
		_, err = b.Books(ctx, connector.Inquiry{})
	}
	if err != nil {
		b.t.Error(err)
	}
}

func lostCommitsAndRestartsAreBreaks(b *bank, s *server.Server) {
	count := uint64(0)
	wantBreaks := func(want uint64) {
		b.t.Helper()
		count++
		b.carry("held", order(port.Try, count, pay("a", "b", 1)))
		must(b.Books(b.t.Context(), connector.Inquiry{}))
		if b.Breaks() != want {
			b.t.Errorf("there are %d breaks, and should be %d", b.Breaks(), want)
		}
	}
	wantBreaks(0)
	wantBreaks(0)
	b.run("update calltree_port set pages = pages - 1")
	wantBreaks(1)
	must(0, errors.Join(s.Crash(), s.Start()))
	_, _ = b.Books(b.t.Context(), connector.Inquiry{}) // This may meet the old connection.
	wantBreaks(2)
	b.own = must(pgx.Connect(b.t.Context(), b.address))
	b.run("update calltree_port set place = 'another'")
	if _, err := b.Books(b.t.Context(), connector.Inquiry{}); !errors.Is(err, connector.ErrOtherPlace) {
		b.t.Errorf("another database's books give %v", err)
	}
}

func aPageThatTimesOutIsHalved(b *bank) {
	b.run(`create function slow() returns trigger language plpgsql as $$ begin perform pg_sleep(60); return new; end $$;
		create trigger slow before update on accounts for each row execute function slow()`)
	b.reopen(b.address + "&statement_timeout=1s")
	if err := b.expect("", order(port.Try, 1, pay("a", "b", 1))); err == nil || errors.Is(err, connector.ErrUnreachable) {
		b.t.Errorf("got %v, which would not have the page halved", err)
	}
}

func TestOutsideAResultArrivesWholeFromAnyEncoding(t *testing.T) {
	s := server.For(t)
	must(must(pgx.Connect(t.Context(), s.URL)).Exec(t.Context(), "create database old encoding 'LATIN1' template template0"))
	s.URL = strings.Replace(s.URL, "/postgres?", "/old?", 1)
	t.Run("latin", func(t *testing.T) {
		b := newBank(t, s)
		b.run(`do $$ begin execute replace(pg_get_functiondef('calltree_try'::regproc), $a$'reference', id$a$,
			$a$'to', args->>'to', 'fee', 12.50$a$); end $$; insert into accounts values ('M' || chr(252) || 'ller', 'bob', 0)`)
		answers := must(b.Carry(t.Context(), connector.Page{Orders: []port.Order{order(port.Try, 1, pay("a", "Müller", 1))}}))
		b.says(string(answers[0].Result), `{"to":"Müller","fee":"12.50"}`)
	})
}

func TestOutsideADatabaseSaysHowItKeepsTerms(t *testing.T) {
	s := server.For(t)
	must(must(pgx.Connect(t.Context(), s.URL)).Exec(t.Context(), "create database old encoding 'EUC_JP' template template0"))
	s.URL = strings.Replace(s.URL, "/postgres?", "/old?", 1)
	t.Run("japanese", func(t *testing.T) {
		b := newBank(t, s)
		terms := append([]byte(`{"memo":"¦",`), pay("a", "b", 1)[1:]...)
		b.carry("held", order(port.Try, 1, terms))
		listed := string(must(b.Books(t.Context(), connector.Inquiry{})).Held[0].Terms)
		if kept := string(must(b.AsKept(t.Context(), terms))); kept != listed || strings.Contains(listed, "¦") {
			t.Errorf("it lists %s, and says that it keeps %s", listed, kept)
		}
	})
}

func TestOutsideAStandbysBooksAreNotBelieved(t *testing.T) {
	s := server.For(t)
	t.Run("standby", func(t *testing.T) {
		b := newBank(t, s)
		must(0, errors.Join(s.Crash(), os.WriteFile(filepath.Join(s.Data(), "standby.signal"), nil, 0o644), s.Start()))
		b.reopen(b.address)
		_, err := b.Books(t.Context(), connector.Inquiry{Thorough: true})
		b.says(err, "is a standby")
	})
}
