package mirror

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/client"
)

// rowSets returns what is to be stored, table by table.
func (s *sifted) rowSets() []*rowSet {
	deals, parts := merge(s.parts), s.parts
	return slices.Concat([]*rowSet{{
		"deals", len(deals), func(i int) string { return deals[i].name() }, func(i int) int { return deals[i].callBytes() },
		func(to *script, on shelf, i, j int) { to.deals(on, deals[i:j]) },
	}}, s.state.rowSets(), []*rowSet{{
		"events", len(parts), func(i int) string { return "an event of " + parts[i].name() },
		func(i int) int { return parts[i].eventBytes() }, func(to *script, on shelf, i, j int) { to.events(on, parts[i:j]) },
	}, {
		"postings", len(parts), func(i int) string { return "a posting of " + parts[i].name() },
		func(i int) int { return parts[i].postingBytes() }, func(to *script, on shelf, i, j int) { to.postings(on, parts[i:j]) },
	}})
}

// rowSets returns that of the records, and that of the balances.
func (s state) rowSets() []*rowSet {
	records, balances := slices.Sorted(maps.Keys(s.records)), slices.Sorted(maps.Keys(s.balances))
	return []*rowSet{{
		"records", len(records), func(i int) string { return fmt.Sprintf("the record %q", records[i]) },
		func(i int) int { return rowBytes + len(records[i]) + len(s.records[records[i]].json) },
		func(to *script, on shelf, i, j int) { to.records(on, records[i:j], s.records) },
	}, {
		"balances", len(balances), func(i int) string { return fmt.Sprintf("the balance %q", balances[i]) },
		func(i int) int { return rowBytes + len(balances[i]) },
		func(to *script, on shelf, i, j int) { to.balances(on, balances[i:j], s.balances) },
	}}
}

// origins are the columns that say from which part each row is.
type origins struct {
	deals, ledgers, heights, positions, times fields
	rows                                      int
}

func (o *origins) add(p *part) {
	o.deals, o.ledgers, o.heights = o.deals.uuid(p.Reference), o.ledgers.text(p.Ledger), o.heights.bigint(int64(p.Height))
	o.positions, o.times, o.rows = o.positions.integer(p.Index), o.times.time(p.TimeMs), o.rows+1
}

func (o *origins) with(more ...column) []column {
	own := []column{{uuids, o.deals}, {texts, o.ledgers}, {bigints, o.heights}, {integers, o.positions}, {timestamps, o.times}}
	return append(own, more...)
}

func (s *script) events(on shelf, parts []*part) {
	var from origins
	var numbers, contracts, names, data fields
	for _, p := range parts {
		for n, e := range p.Events {
			from.add(p)
			numbers, contracts, names, data = numbers.integer(uint32(n)), contracts.text(e.Contract), names.text(e.Name), data.json(e.Data)
		}
	}
	s.insert(on.of("events")+" (deal, ledger, height, position, time, number, contract, name, data)", from.rows,
		from.with(column{integers, numbers}, column{texts, contracts}, column{texts, names}, column{jsons, data})...)
}

func (s *script) postings(on shelf, parts []*part) {
	var from origins
	var keys, amounts, balances fields
	for _, p := range parts {
		for _, posting := range p.Postings {
			from.add(p)
			keys, amounts, balances = keys.text(posting.Key), amounts.bigint(posting.Amount), balances.bigint(posting.Balance)
		}
	}
	s.insert(on.of("postings")+" (deal, ledger, height, position, time, key, amount, balance)", from.rows,
		from.with(column{texts, keys}, column{bigints, amounts}, column{bigints, balances})...)
}

// adoptEvents moves each notice's events to the latest other deal with the same id, if there is one. It has no join that the
// planner could turn into a scan, whatever the statistics say.
const adoptEvents = `WITH known AS (
		SELECT own.deal AS notice, other.deal FROM deals own, LATERAL (
			SELECT deal FROM deals WHERE (root, submitter, id) = (own.root, own.submitter, own.id) AND deal <> own.deal
			ORDER BY deal::text COLLATE "C" DESC LIMIT 1) other
		WHERE own.deal = ANY($1::uuid[])),
	moved AS (UPDATE events SET deal = ((SELECT jsonb_object_agg(notice, deal) FROM known) ->> deal::text)::uuid
		WHERE deal = ANY(ARRAY(SELECT notice FROM known)))
	DELETE FROM deals WHERE deal = ANY(ARRAY(SELECT notice FROM known))`

// adopt gives deals the events that came with no commit, such as the word that one is booked or split.
func (s *script) adopt(parts []*part) {
	var notices fields
	n := 0
	for _, p := range parts {
		if p.IsNotice() {
			notices, n = notices.uuid(p.Reference), n+1
		}
	}
	if n > 0 {
		s.add(adoptEvents, notices.array(uuids, n))
	}
}

// merge returns one part for each deal, with all that any of its parts says of the call. It is the root's, if that was seen.
func merge(parts []*part) (deals []*part) {
	places := make(map[string]int, len(parts))
	for _, other := range parts {
		place, found := places[other.Reference]
		if !found {
			places[other.Reference], deals = len(deals), append(deals, other)
			continue
		}
		if other.Ledger == other.Root {
			deals[place], other = other, deals[place]
		}
		if deal := deals[place]; deal.ID == "" {
			deal.Submitter, deal.ID = other.Submitter, other.ID
		}
	}
	return deals
}

// name is for an error.
func (p *part) name() string {
	return fmt.Sprintf("the deal %s (id %q, in block %d of %s)", p.Reference, p.ID, p.Height, p.Ledger)
}

// moveDeals comes before insertDeals, which sees only one shelf.
const moveDeals = `WITH moved AS (DELETE FROM ONLY %s WHERE deal = ANY($1::uuid[]) RETURNING *)
	INSERT INTO %s SELECT * FROM moved`

// A deal comes twice if a ledger has lost its part in a cut, and has it again. The root's part then says more than any other.
const insertDeals = `INSERT INTO %s AS deals
	SELECT unnest($1::uuid[]), unnest($2::text[]), unnest($3::text[]), unnest($4::text[]),
		string_to_array(unnest($5::text[]), ' '), unnest($6::text[]), unnest($7::text[])::jsonb, unnest($8::text[])::jsonb,
		unnest($9::text[]), unnest($10::bigint[]), unnest($11::timestamptz[])
	ON CONFLICT (deal) DO UPDATE SET submitter = coalesce(deals.submitter, excluded.submitter), id = coalesce(deals.id, excluded.id),
		(signers, method, args, result, ledger, height, time) = (coalesce(excluded.signers, deals.signers),
			excluded.method, excluded.args, excluded.result, excluded.ledger, excluded.height, excluded.time)
	WHERE excluded.ledger = excluded.root`

func (s *script) deals(on shelf, deals []*part) {
	var references, roots, submitters, ids, signers, methods, args, results, ledgers, heights, times fields
	for _, p := range deals {
		references, roots, ledgers = references.uuid(p.Reference), roots.text(p.Root), ledgers.text(p.Ledger)
		submitters, ids = submitters.textOrNull(p.Submitter), ids.textOrNull(p.ID)
		signers, methods = signers.textOrNull(strings.Join(p.Signers, " ")), methods.textOrNull(p.Method)
		args, results = args.json(p.Args), results.json(p.Result)
		heights, times = heights.bigint(int64(p.Height)), times.time(p.TimeMs)
	}
	if n := len(deals); n > 0 {
		s.add(fmt.Sprintf(moveDeals, (!on).of("deals"), on.of("deals")), references.array(uuids, n))
		s.add(fmt.Sprintf(insertDeals, on.of("deals")),
			references.array(uuids, n), roots.array(texts, n), submitters.array(texts, n), ids.array(texts, n),
			signers.array(texts, n), methods.array(texts, n), args.array(texts, n), results.array(texts, n),
			ledgers.array(texts, n), heights.array(bigints, n), times.array(timestamps, n))
	}
}

func (s *script) records(on shelf, changed []string, records map[string]record) {
	var keys, values, heights, deals fields
	var gone []string
	for _, key := range changed {
		if r := records[key]; r.json == nil {
			gone = append(gone, key)
		} else {
			keys, values, heights, deals = keys.text(key), values.json(r.json), heights.bigint(int64(r.height)), deals.uuid(r.deal)
		}
	}
	s.delete("records", gone)
	if n := len(changed) - len(gone); n > 0 {
		s.add(on.takingKeys("records")+` SELECT unnest($1::text[]), unnest($2::text[])::jsonb, unnest($3::bigint[]), unnest($4::uuid[])
			ON CONFLICT (key) DO UPDATE SET value = excluded.value, height = excluded.height, deal = excluded.deal`,
			keys.array(texts, n), values.array(texts, n), heights.array(bigints, n), deals.array(uuids, n))
	}
}

func (s *script) balances(on shelf, changed []string, balances map[string]client.BalanceChange) {
	var keys, amounts fields
	var gone []string
	for _, key := range changed {
		if b := balances[key]; b.Gone {
			gone = append(gone, key)
		} else {
			keys, amounts = keys.text(key), amounts.bigint(b.Balance)
		}
	}
	s.delete("balances", gone)
	if n := len(changed) - len(gone); n > 0 {
		s.add(on.takingKeys("balances")+` SELECT unnest($1::text[]), unnest($2::bigint[])
			ON CONFLICT (key) DO UPDATE SET balance = excluded.balance`, keys.array(texts, n), amounts.array(bigints, n))
	}
}

func (s *script) delete(table string, gone []string) {
	var keys fields
	for _, key := range gone {
		keys = keys.text(key)
	}
	if len(gone) > 0 {
		s.add("DELETE FROM "+table+" WHERE key = ANY($1::text[])", keys.array(texts, len(gone)))
	}
}

func (s *script) ledgers(lanes map[string]*lane) {
	for name, l := range lanes {
		shownTo := l.Time.UnixMilli()
		if len(l.Held) > 0 {
			shownTo = l.Held[0].TimeMs - 1
		}
		row := fields{}.text(name).bigint(int64(l.Cursor.Height)).time(l.Time.UnixMilli()).text(l.Cursor.String()).
			boolean(l.Listed).integer(uint32(len(l.Held))).time(shownTo)
		s.add(`INSERT INTO ledgers VALUES ($1, $2, $3, $4, $5, $6, $7) ON CONFLICT (ledger)
			DO UPDATE SET (height, time, cursor, listed, held, shown_to) = ($2, $3, $4, $5, $6, $7)`, row.parameters()...)
	}
}
