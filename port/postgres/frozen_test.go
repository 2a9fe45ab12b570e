//go:build outside

package postgres_test

import (
	"context"
	"testing"

	server "harbourline.example/calltree/internal/testing/postgres"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/postgres"
)

// The texts are in the orders, in the last message of a page, and in an audit's.
func TestOutsideAFrozenConnectorLeavesNothingLocked(t *testing.T) {
	t.Parallel()
	s := server.For(t)
	page := func(ctx context.Context, db *postgres.Database) {
		_, _ = db.Carry(ctx, connector.Page{Orders: []port.Order{order(port.Try, 1, pay("a", "b", 1))}})
	}
	audit := func(ctx context.Context, db *postgres.Database) { _, _ = db.Books(ctx, connector.Inquiry{}) }
	for name, c := range map[string]struct {
		freeze func(testing.TB, string, string) (string, <-chan struct{})
		text   string
		work   func(context.Context, *postgres.Database)
	}{
		"in_orders": {server.FreezeAt, `"amount"`, page}, "after_orders": {server.FreezeAfter, `"amount"`, page},
		"in_commit": {server.FreezeAt, "; commit", page}, "after_commit": {server.FreezeAfter, "; commit", page},
		"in_audit": {server.FreezeAt, "union all", audit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBank(t, s)
			address, frozen := c.freeze(t, b.address, c.text)
			first := must(postgres.Open(address + "&application_name=" + name))
			t.Cleanup(first.Close)
			must(first.Place(t.Context()))
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go c.work(ctx, first)
			<-frozen
			for running := true; running; {
				const query = `select exists (select from pg_stat_activity where application_name = $1
					and (wait_event_type is distinct from 'Client' or query not like '%calltree%'))`
				must(0, b.own.QueryRow(ctx, query, name).Scan(&running))
			}
			b.run("begin; set local lock_timeout = '30s'; lock accounts, calltree_port; commit")
			b.carry("held", order(port.Try, 2, pay("a", "b", 1)))
		})
	}
}

func TestOutsideAConnectorLeavesNothingInItsSession(t *testing.T) {
	t.Parallel()
	t.Run("pooled", func(t *testing.T) {
		b := newBank(t, server.For(t))
		b.run(`create function calltree_audit_more() returns setof text language sql as $$
			select name from pg_prepared_statements union all select name from pg_cursors where name <> ''
			union all select said from current_setting('calltree.replies', true) said where said <> '' $$;
			drop function calltree_audit; alter function calltree_audit_more rename to calltree_audit`)
		b.reopen(b.address + "&pool_max_conns=1")
		b.carry("held", order(port.Try, 1, pay("a", "b", 1)))
		if left := must(b.Books(t.Context(), connector.Inquiry{Thorough: true})).Problems; len(left) > 0 {
			t.Errorf("the session has %q", left)
		}
	})
}
