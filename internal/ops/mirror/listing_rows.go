package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

var errListingLost = errors.New("the database has lost a listing that was under way")

// These say what becomes of a key that a listing has already. A change replaces it. A page yields, since whatever it knows that
// the key's last change did not is among the changes still to come.
const (
	replacing = "DO UPDATE SET (value, height, deal) = (excluded.value, excluded.height, excluded.deal)"
	yielding  = "DO NOTHING"
)

func (s *script) beginListing(ledger string) {
	s.add("DELETE FROM mirror_listed WHERE ledger = $1", []byte(ledger))
	s.add("INSERT INTO mirror_listed VALUES ($1, false, '')", []byte(ledger))
}

// stage adds to a ledger's listing. A key that is gone has no value there.
func (s *script) stage(ledger string, changes state, onConflict string) {
	var balances map[string]record
	for key, b := range changes.balances {
		var r record
		if !b.Gone {
			r.json = strconv.AppendInt(nil, b.Balance, 10)
		}
		put(&balances, key, r)
	}
	for areBalances, rows := range map[bool]map[string]record{false: changes.records, true: balances} {
		all := slices.Sorted(maps.Keys(rows))
		for i, j := range stretches(len(all), func(i int) int { return rowBytes + len(all[i]) + len(rows[all[i]].json) }) {
			s.encode(func(to *script) {
				var keys, values, heights, deals fields
				for _, key := range all[i:j] {
					r := rows[key]
					keys, values, heights, deals = keys.text(key), values.json(r.json), heights.bigint(int64(r.height)), deals.uuid(r.deal)
				}
				to.add(`INSERT INTO mirror_listed
					SELECT $1, $2, unnest($3::text[]), unnest($4::text[]), unnest($5::bigint[]), unnest($6::uuid[])
					ON CONFLICT (ledger, is_balance, key) `+onConflict, append(fields{}.text(ledger).boolean(areBalances).parameters(),
					keys.array(texts, j-i), values.array(texts, j-i), heights.array(bigints, j-i), deals.array(uuids, j-i))...)
			})
		}
	}
}

// These look each key up by a subquery, since a join could be planned as a scan for each row of a table that has no statistics.
const (
	deleteUnlisted = `DELETE FROM %s t WHERE ` + ofLedger + ` AND
		(SELECT value IS NULL FROM mirror_listed WHERE (ledger, is_balance, key) = ($1, %t, t.key)) IS NOT FALSE`
	// nextListed gives the keys after $3 that have values, as many as make a reply of about $4 bytes.
	nextListed = `SELECT key FROM (SELECT key, sum(octet_length(key) + 12) OVER (ORDER BY key) AS bytes FROM (
			SELECT key FROM mirror_listed WHERE ledger = $1 AND is_balance = $2 AND key > $3 AND value IS NOT NULL
			ORDER BY key LIMIT 2000) AS next) AS measured
		WHERE bytes <= $4::integer ORDER BY key`
	// writeListed stores those from the key $3 to $4 whose values differ, and takes them off the other shelf.
	writeListed = `WITH new AS (SELECT %[3]s FROM mirror_listed l
			WHERE ledger = $1 AND is_balance = $2 AND key BETWEEN $3 AND $4 AND value IS NOT NULL AND %[4]s),
		moved AS (DELETE FROM ONLY %[2]s WHERE key = ANY(ARRAY(SELECT key FROM new)))
		INSERT INTO %[1]s SELECT * FROM new ON CONFLICT (key) DO UPDATE SET %[5]s`
)

// listedTable has what writeListed needs to know of one.
type listedTable struct {
	name                     string
	areBalances              bool
	columns, differs, update string
}

var listedTables = []listedTable{{
	"records", false, "key, value::jsonb, height, deal",
	"value::jsonb::text IS DISTINCT FROM (SELECT value::text FROM records WHERE key = l.key)",
	"(value, height, deal) = (excluded.value, excluded.height, excluded.deal)",
}, {
	"balances", true, "key, value::bigint",
	"value IS DISTINCT FROM (SELECT balance::text FROM balances WHERE key = l.key)", "balance = excluded.balance",
}}

// publish makes a ledger's records and balances those of its listing. It writes only the rows that differ.
func (s *script) publish(ledger string, careful bool) {
	*s = append(*s, statement{
		sql: "SELECT FROM mirror_listed WHERE (ledger, is_balance, key) = ($1, false, '')", parameters: [][]byte{[]byte(ledger)},
		ifNoRow: errListingLost,
	})
	for _, table := range listedTables {
		s.add(fmt.Sprintf(deleteUnlisted, table.name, table.areBalances), []byte(ledger))
		s.call(func(ctx context.Context, conn link) error { return table.fill(ctx, conn, ledger, careful) })
	}
	s.add("DELETE FROM mirror_listed WHERE ledger = $1", []byte(ledger))
}

// fill fetches only the keys, and few at a time, since the server waits without limit to send a long reply to a frozen mirror.
// With them, a row that the owner's index refuses is found and dealt with as any other.
func (t listedTable) fill(ctx context.Context, conn link, ledger string, careful bool) error {
	listing := func() fields { return fields{}.text(ledger).boolean(t.areBalances) }
	for after := []byte{}; ; {
		keys, err := statement{sql: nextListed, parameters: listing().bytes(after).integer(quickBytes).parameters()}.query(ctx, conn)
		if err != nil || len(keys) == 0 {
			return err
		}
		var next script
		next.store([]*rowSet{{
			t.name, len(keys), func(i int) string { return fmt.Sprintf("the key %q in %s", keys[i][0], t.name) },
			func(i int) int { return len(keys[i][0]) },
			func(to *script, on shelf, i, j int) {
				to.add(fmt.Sprintf(writeListed, on.of(t.name), (!on).of(t.name), t.columns, t.differs, t.update),
					listing().bytes(keys[i][0]).bytes(keys[j-1][0]).parameters()...)
			},
		}}, careful)
		if err := next.run(ctx, conn); err != nil {
			return err
		}
		after = keys[len(keys)-1][0]
	}
}
