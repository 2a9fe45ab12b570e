//go:build outside

package postgres_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/internal/testing/postgres"
)

func TestOutsideACommitSurvivesACrash(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	server := postgres.For(t)
	db, err := pgx.Connect(t.Context(), server.URL)
	must(err)
	_, err = db.Exec(t.Context(), "create table kept as select 7 as n")
	must(err)
	must(server.Crash())
	if db.Ping(t.Context()) == nil {
		t.Fatal("the server still answers")
	}
	must(server.Start())
	db, err = pgx.Connect(t.Context(), server.URL)
	must(err)
	var n int
	must(db.QueryRow(t.Context(), "select n from kept").Scan(&n))
	if n != 7 {
		t.Fatalf("got %d", n)
	}
}
