//go:build outside

package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/postgres"
	"harbourline.example/calltree/wire"
)

// tables are a new mirror's, with a second connection that sees only what is committed.
type tables struct {
	*testing.T
	*database
	reader *pgx.Conn
}

func newTables(t *testing.T) tables {
	return tablesAt(t, postgres.For(t).URL+"&timezone=UTC")
}

func tablesAt(t *testing.T, url string) tables {
	writer, badWriter := pgx.Connect(t.Context(), url)
	reader, badReader := pgx.Connect(t.Context(), url)
	if err := cmp.Or(badWriter, badReader); err != nil {
		t.Fatal(err)
	}
	d := &database{conn: writer, schema: "public"}
	if err := d.create(t.Context(), "consortium", "alice"); err != nil {
		t.Fatal(err)
	}
	if _, err := d.load(t.Context(), "consortium", "alice"); err != nil {
		t.Fatal(err)
	}
	return tables{t, d, reader}
}

// save commits a block with one deal.
func (ts tables) save(height uint64, deal client.Deal) error {
	at := time.Date(2031, 2, 3, 4, 5, 6, 7e6, time.UTC)
	deal.Reference, deal.Root, deal.Local = fmt.Sprintf("ab%030d", height), "cash", true
	s := &sieve{Lanes: map[string]*lane{"cash": {Listed: true}}}
	s.add("cash", &client.ChangedBlock{
		At: client.Moment{Height: height, Time: at, Cursor: client.Cursor{Height: height}}, Deals: []client.Deal{deal},
	})
	ts.write(s.sift())
	return ts.commit(ts.Context(), s)
}

func (ts tables) expect(query, want string) {
	ts.Helper()
	var got string
	err := ts.reader.QueryRow(ts.Context(), "SELECT string_agg(r::text, ' ' ORDER BY r::text) FROM ("+query+") r").Scan(&got)
	if err != nil || got != want {
		ts.Errorf("%s gives\n%s, and not\n%s: %v", query, got, want, err)
	}
}

func TestOutsideEveryColumnArrivesAsItWas(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	full := client.Deal{
		Index: 3, Submitter: "alice", ID: "d1", Signers: []string{"alice", "bob"}, Method: "bank.pay",
		Args: []byte("[1]"), Result: []byte("null"),
		Records:  []client.RecordChange{{Key: "cash/bank/é", JSON: []byte("true")}},
		Postings: []client.BalanceChange{{Key: "cash/bank/a", Amount: -5, Balance: 1 << 62}},
		Events:   []client.DealEvent{{Name: "bare"}, {Contract: "bank", Name: "paid", Data: []byte("7")}},
	}
	if err := cmp.Or(ts.save(1, full), ts.save(2, client.Deal{}), ts.save(2, client.Deal{}), ts.wait()); err != nil {
		t.Fatal(err)
	}
	const deal, at = "ab000000-0000-0000-0000-00000000000", `"2031-02-03 04:05:06.007+00"`
	const place = "(" + deal + "1,cash,1,3," + at
	ts.expect("TABLE deals", "("+deal+`1,cash,alice,d1,"{alice,bob}",bank.pay,[1],null,cash,1,`+at+") "+
		"("+deal+"2,cash,,,,,,,cash,2,"+at+")")
	ts.expect("TABLE events", place+`,0,"",bare,) `+place+",1,bank,paid,7)")
	ts.expect("TABLE postings", place+",cash/bank/a,-5,4611686018427387904)")
	ts.expect("TABLE records", "(cash/bank/é,true,1,"+deal+"1)")
	ts.expect("TABLE balances", "(cash/bank/a,4611686018427387904)")
	ts.expect("SELECT ledger, height, time, listed, held, shown_to FROM ledgers", "(cash,2,"+at+",t,0,"+at+")")
}

func TestOutsideNoTransactionFollowsOneThatFailed(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	// This fails a COMMIT, which leaves the connection ready for another transaction.
	if _, err := ts.reader.Exec(t.Context(), "ALTER TABLE events ADD UNIQUE (name) INITIALLY DEFERRED"); err != nil {
		t.Fatal(err)
	}
	var failure error
	for i, name := range []string{"same", "same", "third", "fourth"} {
		failure = cmp.Or(failure, ts.save(uint64(i+1), client.Deal{Events: []client.DealEvent{{Name: name}}}))
	}
	if cmp.Or(failure, ts.wait()) == nil {
		t.Error("no failure was reported")
	}
	ts.expect("SELECT name, ledgers.height FROM events, ledgers", "(same,1)")
}

func (ts tables) run(sql string) {
	ts.Helper()
	if _, err := ts.reader.Exec(ts.Context(), sql); err != nil {
		ts.Fatal(err)
	}
}

// saveParts commits parts as they are.
func (ts tables) saveParts(parts ...*part) {
	ts.Helper()
	ts.write(&sifted{parts: parts})
	if err := cmp.Or(ts.commit(ts.Context(), new(sieve)), ts.wait()); err != nil {
		ts.Fatal(err)
	}
}

func (ts tables) cut(ledger string, height uint64) {
	ts.Helper()
	ts.write(&sifted{lost: map[string]uint64{ledger: height}})
	ts.saveParts()
}

func paying(ledger string, height uint64) *part {
	p := &part{Ledger: ledger, Height: height, Deal: client.Deal{
		Reference: fmt.Sprintf("ab%030d", 1), Root: "title", Submitter: "alice", ID: "sale",
		Postings: []client.BalanceChange{{Key: ledger + "/bank/a", Amount: 1}},
		Events:   []client.DealEvent{{Contract: "bank", Name: "paid"}},
	}}
	if ledger == p.Root {
		p.Method = "bank.sell"
	}
	return p
}

func TestOutsideOfTwoMirrorsThatLoadedTheSameOnlyOneStores(t *testing.T) {
	t.Parallel()
	url := postgres.For(t).URL
	first, second := tablesAt(t, url), tablesAt(t, url)
	first.saveParts(paying("cash", 1))
	if err := cmp.Or(second.save(1, paying("cash", 1).Deal), second.wait()); !errors.Is(err, errOvertaken) {
		t.Errorf("the second mirror ends with %v", err)
	}
	first.expect("SELECT count(*) FROM postings", "(1)")
}

func TestOutsideAMirrorLeavesNothingInItsSessionAndNeedsNothingFromIt(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	if _, err := ts.conn.Exec(t.Context(), "SET search_path = elsewhere"); err != nil {
		t.Fatal(err)
	}
	ts.saveParts(paying("cash", 1))
	ts.expect("SELECT count(*) FROM postings", "(1)")
	ts.expect("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'", "(0)")
}

func TestOutsideAPublishedMirrorStoresAndUndoes(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	ts.run("CREATE PUBLICATION everything FOR ALL TABLES")
	ts.saveParts(paying("cash", 1))
	ts.cut("cash", 1)
	ts.expect("SELECT (SELECT count(*) FROM postings), (SELECT count(*) FROM events), count(*) FROM deals", "(0,0,0)")
}

func longText() []byte {
	long := []byte(`"`)
	for random := rand.New(rand.NewPCG(1, 1)); len(long) < 8000; {
		long = fmt.Appendf(long, "%x", random.Uint64())
	}
	return append(long, '"')
}

func TestOutsideWhatAnIndexCannotHoldIsStoredAllTheSame(t *testing.T) {
	t.Parallel()
	ts, long := newTables(t), longText()
	ts.run(`CREATE INDEX ON records (value); CREATE INDEX ON events (data); CREATE INDEX ON deals (args);
		CREATE INDEX ON postings ((right(key, 1)::int)); CREATE INDEX ON balances ((right(key, 1)::int));
		CREATE PUBLICATION everything FOR ALL TABLES`)
	ts.careful = true
	save := func(height uint64, value []byte, account string) {
		t.Helper()
		err := ts.save(height, client.Deal{
			Args: value, Events: []client.DealEvent{{Data: value}},
			Postings: []client.BalanceChange{{Key: account, Balance: int64(height)}},
			Records: []client.RecordChange{
				{Key: "cash/a", JSON: []byte("1")}, {Key: "cash/b", JSON: value}, {Key: "cash/c", JSON: []byte("3")},
			},
		})
		if err := cmp.Or(err, ts.wait()); err != nil {
			t.Fatal(err)
		}
	}
	const records = "SELECT key, length(value::text) > 8000, tableoid::regclass FROM records"
	save(1, []byte("2"), "cash/1")
	save(2, long, "cash/x")
	save(3, long, "cash/x")
	ts.expect(records, "(cash/a,f,records) (cash/b,t,records_unindexed) (cash/c,f,records)")
	ts.expect("SELECT count(*) FROM deals JOIN events USING (deal) JOIN postings USING (deal) WHERE args = data", "(3)")
	ts.expect("TABLE balances", "(cash/1,1) (cash/x,3)")
	save(4, []byte("2"), "cash/1")
	ts.expect(records, "(cash/a,f,records) (cash/b,f,records) (cash/c,f,records)")
	ts.cut("cash", 2)
	ts.expect("SELECT (SELECT count(*) FROM postings), (SELECT count(*) FROM events), count(*) FROM deals", "(1,1,1)")

	root, other := paying("title", 5), paying("cash", 7)
	root.Args, root.Reference, other.Reference = long, fmt.Sprintf("ab%030d", 9), fmt.Sprintf("ab%030d", 9)
	for _, p := range []*part{other, root, other} {
		ts.saveParts(p)
	}
	ts.expect("SELECT ledger, length(args::text) > 8000 FROM deals WHERE root = 'title'", "(title,t)")
}

func TestOutsideWhatTheOwnersRulesRefuseIsNamed(t *testing.T) {
	t.Parallel()
	url, long := postgres.For(t).URL, longText()
	tablesAt(t, url).run(`ALTER TABLE records ADD CHECK (length(value::text) < 99); CREATE UNIQUE INDEX ON events (name);
		CREATE INDEX ON deals (args);
		CREATE TRIGGER own BEFORE UPDATE ON deals FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`)
	for want, deal := range map[string]client.Deal{
		`the record "cash/bills/long"`: {
			Records: []client.RecordChange{{Key: "cash/bills/a", JSON: []byte("1")}, {Key: "cash/bills/long", JSON: long}},
		},
		`(id "event"`: {ID: "event", Events: []client.DealEvent{{Name: "twice"}, {Name: "twice"}}},
		`(id "args"`:  {ID: "args", Args: long},
	} {
		ts := tablesAt(t, url)
		ts.careful = true
		if err := cmp.Or(ts.save(1, deal), ts.wait()); !refusesRow(err) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %s", err, want)
		}
		_ = ts.conn.Close(t.Context()) // That ends its transaction, as the mirror would.
	}
}

func TestOutsideADealFollowsItsPartsThroughCuts(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	const deals = "SELECT method, ledger, height FROM deals"
	ts.saveParts(paying("cash", 7))
	ts.saveParts(paying("title", 5)) // A later cut has brought the root's block back.
	ts.expect(deals, "(bank.sell,title,5)")
	ts.cut("title", 5)
	ts.expect(deals, "(bank.sell,cash,7)")
	ts.cut("cash", 7)
	ts.expect("SELECT count(*) FROM deals", "(0)")
}

func TestOutsideALaterEventTakesASplitBack(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	ts.saveParts(paying("title", 1))
	for height, step := range []struct{ name, data, want string }{
		{"split", `{"dropped_by":"cash"}`, "cash"},
		{"mended", `{"applied_by":"tax"}`, "cash"},
		{"mended", `{"applied_by":"cash"}`, "none"},
		{"split", `{"dropped_by":"title/core","order":"01"}`, "title/core"},
		{"booked", `{"order":"01"}`, "none"},
		{"split", `{"dropped_by":"cash"}`, "cash"},
	} {
		notice := paying("title", uint64(2+height))
		notice.Reference, notice.Postings = fmt.Sprintf("%032d", 1), nil
		notice.Events = []client.DealEvent{{Name: step.name, Data: []byte(step.data)}}
		ts.saveParts(notice)
		ts.expect("SELECT coalesce(min(dropped_by), 'none') FROM splits JOIN deals USING (deal) WHERE method = 'bank.sell'",
			"("+step.want+")")
	}
}

func TestOutsideAMissingPartIsInSplitsUntilItComes(t *testing.T) {
	t.Parallel()
	ts := newTables(t)
	const splits = "SELECT coalesce(string_agg(dropped_by || certain, ' '), 'none') FROM splits"
	onlyRecords := paying("cash", 7)
	onlyRecords.Events, onlyRecords.Postings = nil, nil
	ts.saveParts(paying("title", 5), onlyRecords)
	ts.cut("cash", 7)
	ts.expect(splits, "(cashtrue)")
	ts.saveParts(paying("cash", 9))
	ts.expect(splits, "(none)")
	ts.cut("title", 5)
	ts.expect(splits, "(titletrue)")
	ts.cut("cash", 9)
	ts.expect(splits, "(none)")

	s := newPair().greeted()
	for _, step := range []struct {
		ledger string
		count  *wire.StreamCount
		deals  []client.Deal
		want   string
	}{
		{"title", &wire.StreamCount{Sent: 2, Commits: 2, Expelled: true}, []client.Deal{saleAtRoot}, "(cashfalse)"},
		{"cash", &wire.StreamCount{Received: 1}, nil, "(cashfalse)"}, {"cash", &wire.StreamCount{Received: 2}, nil, "(none)"},
	} {
		ts.write(s.block(step.ledger, step.count, step.deals...))
		if err := cmp.Or(ts.commit(t.Context(), s.sieve), ts.wait()); err != nil {
			t.Fatal(err)
		}
		ts.expect(splits, step.want)
	}
}

func TestOutsideACutNamesADealWhoseLostPartTheMemberCouldNotSee(t *testing.T) {
	t.Parallel()
	for lost, seen := range map[string][2][]client.Deal{"title": {nil, {saleAtHolder}}, "cash": {{saleAtRoot}, nil}} {
		ts, s := newTables(t), newPair().greeted()
		ts.write(s.block("title", &wire.StreamCount{Sent: 2, Commits: 2}, seen[0]...))
		ts.write(s.block("cash", &wire.StreamCount{Received: 2}, seen[1]...))
		const splits = "SELECT coalesce(string_agg(dropped_by || certain, ' '), 'none') FROM splits"
		ts.cut(lost, 3)
		ts.expect(splits, "(none)")
		ts.cut(lost, 2)
		ts.expect(splits, "("+lost+"false)")
	}
}

func TestOutsideADealWhoseOtherPartHasNoRowsOutlastsACut(t *testing.T) {
	t.Parallel()
	ts, bare := newTables(t), paying("cash", 7)
	bare.Events, bare.Postings = nil, nil
	ts.saveParts(paying("title", 5), bare)
	ts.cut("title", 5)
	ts.expect("SELECT ledger, height, dropped_by, certain FROM splits JOIN deals USING (deal)", "(cash,7,title,t)")
	ts.cut("cash", 7)
	ts.expect("SELECT count(*) FROM deals", "(0)")
}
