package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"harbourline.example/calltree/client"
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
	// The value is null if the table has it already. The keys of a stretch are few, and their values add up to little more than $4.
	readListed = `SELECT key, CASE WHEN is_balance THEN
			nullif(value, (SELECT balance::text FROM balances WHERE key = l.key))
			WHEN value::jsonb::text IS DISTINCT FROM (SELECT value::text FROM records WHERE key = l.key) THEN value END,
			height, replace(deal::text, '-', '')
		FROM (SELECT *, sum(octet_length(value)) OVER (ORDER BY key ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS before
			FROM (SELECT * FROM mirror_listed WHERE ledger = $1 AND is_balance = $2 AND key > $3 ORDER BY key LIMIT 2000) AS next) AS l
		WHERE coalesce(before, 0) < $4::integer ORDER BY key`
)

// publish makes a ledger's records and balances those of its listing. It writes only the rows that differ.
func (s *script) publish(ledger string, careful bool) {
	*s = append(*s, statement{
		sql: "SELECT FROM mirror_listed WHERE (ledger, is_balance, key) = ($1, false, '')", parameters: [][]byte{[]byte(ledger)},
		ifNoRow: errListingLost,
	})
	for _, table := range []string{"records", "balances"} {
		areBalances := table == "balances"
		s.add(fmt.Sprintf(deleteUnlisted, table, areBalances), []byte(ledger))
		s.call(func(ctx context.Context, conn link) error { return copyListed(ctx, conn, ledger, areBalances, careful) })
	}
	s.add("DELETE FROM mirror_listed WHERE ledger = $1", []byte(ledger))
}

// copyListed brings the rows through the mirror, so that one which the owner's index refuses is dealt with as any other.
func copyListed(ctx context.Context, conn link, ledger string, areBalances, careful bool) error {
	for after := ""; ; {
		asked := fields{}.text(ledger).boolean(areBalances).text(after).integer(statementBytes)
		rows, err := statement{sql: readListed, parameters: asked.parameters()}.query(ctx, conn)
		if err != nil || len(rows) == 0 {
			return err
		}
		var differing state
		for _, row := range rows {
			key, value, height, deal := string(row[0]), row[1], string(row[2]), string(row[3])
			// The mirror has written these numbers itself.
			switch after = key; {
			case len(value) == 0:
			case areBalances:
				amount, _ := strconv.ParseInt(string(value), 10, 64)
				put(&differing.balances, key, client.BalanceChange{Balance: amount})
			default:
				at, _ := strconv.ParseUint(height, 10, 64)
				put(&differing.records, key, record{value, at, deal})
			}
		}
		var next script
		next.store(differing.rowSets(), careful)
		if err := next.run(ctx, conn); err != nil {
			return err
		}
	}
}
