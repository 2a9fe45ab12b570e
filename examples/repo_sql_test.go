//go:build outside

package examples_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/testing/postgres"
)

func TestOutsideALenderReadsItsReposInSQL(t *testing.T) {
	o, database := afterThreeRepos(t), postgres.For(t)
	o.run(o.calltree("mirror --once --as lender --postgres " + database.URL))
	conn, err := pgx.Connect(t.Context(), database.URL)
	o.must(err)
	defer func() { o.must(conn.Close(t.Context())) }()
	type line struct {
		Name, Status                    string
		Interest, DaysPosted, Collected int64
	}
	rows, err := conn.Query(t.Context(), contents(t, "repo/book.sql"))
	o.must(err)
	book, err := pgx.CollectRows(rows, pgx.RowToStructByPos[line])
	o.must(err)
	require.Len(t, book, 3)
	require.GreaterOrEqual(t, book[2].DaysPosted, int64(2))
	require.Equal(t, []line{
		{"A", "repaid", 1500, book[0].DaysPosted, 361_500},
		{"B", "defaulted", 1450, book[1].DaysPosted, 0},
		{"C", "open", 50 * book[2].DaysPosted, book[2].DaysPosted, 0},
	}, book)
}
