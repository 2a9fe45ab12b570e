//go:build outside

package mirror

import (
	"cmp"
	"fmt"
	"os"
	"testing"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/postgres"
	"harbourline.example/calltree/wire"
)

// nthSale is one ledger's part of a sale that pays 10.
func nthSale(n int64, ledger string) client.Deal {
	deal := paying(ledger, 0).Deal
	deal.Reference, deal.ID, deal.Signers = fmt.Sprintf("ab%030d", n), fmt.Sprint("sale", n), []string{"alice"}
	deal.Postings = []client.BalanceChange{{Key: ledger + "/bank/a", Amount: 10, Balance: 10 * n}}
	deal.Records = []client.RecordChange{{Key: ledger + "/bank/last", JSON: fmt.Append(nil, n)}}
	if ledger == deal.Root {
		deal.Args, deal.Ledgers = []byte("[10]"), []string{"cash"}
	} else {
		deal.Batch = uint64(n + 1)
	}
	return deal
}

// The recording is pg_dump's, of a mirror that 356aa418 has kept. It has stored the first sale, and holds back the root's part of
// the second.
func TestOutsideAMirrorOfTheLastReleaseGoesOn(t *testing.T) {
	t.Parallel()
	url := postgres.For(t).URL
	dump, badFile := os.ReadFile("testdata/356aa418.sql")
	owner, badConnection := pgx.Connect(t.Context(), url)
	if err := cmp.Or(badFile, badConnection); err != nil {
		t.Fatal(err)
	}
	if _, err := owner.Exec(t.Context(), string(dump)); err != nil {
		t.Fatal(err)
	}
	ts := tablesAt(t, url)
	saved, err := ts.load(t.Context(), "consortium", "alice")
	if err != nil {
		t.Fatal(err)
	}
	const deals = "SELECT id, signers, args, count(*) FROM deals JOIN postings USING (deal) JOIN events USING (deal) GROUP BY deal"
	ts.expect(deals, "(sale1,{alice},[10],4)")

	ts.write(pair{saved}.block("cash", &wire.StreamCount{Received: 3}, nthSale(2, "cash")))
	if err := cmp.Or(ts.commit(t.Context(), saved), ts.wait()); err != nil {
		t.Fatal(err)
	}
	ts.expect(deals, "(sale1,{alice},[10],4) (sale2,{alice},[10],4)")
	ts.expect("TABLE balances", "(cash/bank/a,20) (title/bank/a,20)")
	ts.expect("SELECT key, value FROM records", "(cash/bank/last,2) (title/bank/last,2)")
	ts.expect("SELECT ledger, height, listed, held FROM ledgers", "(cash,3,t,0) (title,3,t,0)")

	ts.cut("cash", 2)
	ts.expect("SELECT id, dropped_by, certain FROM splits JOIN deals USING (deal)", "(sale1,cash,t) (sale2,cash,t)")
}
