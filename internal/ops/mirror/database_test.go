//go:build outside

package mirror

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/postgres"
)

// tables are a new mirror's, with a second connection that sees only what is committed.
type tables struct {
	*testing.T
	*database
	reader *pgx.Conn
}

func newTables(t *testing.T) tables {
	url := postgres.For(t).URL + "&timezone=UTC"
	writer, badWriter := pgx.Connect(t.Context(), url)
	reader, badReader := pgx.Connect(t.Context(), url)
	if err := cmp.Or(badWriter, badReader); err != nil {
		t.Fatal(err)
	}
	d := &database{conn: writer}
	if err := d.create(t.Context(), "public", "consortium", "alice"); err != nil {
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
