package postgres

import (
	"bytes"
	"context"
	"crypto/rand"
	_ "embed" // for the schema
	"fmt"

	"github.com/jackc/pgx/v5"
)

//go:embed schema.sql
var schema string

const placeBytes = 16

// Deploy adds the tables and functions of the port ledger/name to the database, and returns the place for which governance must
// open the port. Doing it again changes no data, and returns the same place.
func (db *Database) Deploy(ctx context.Context, consortium []byte, name string) ([]byte, error) {
	place := make([]byte, placeBytes)
	rand.Read(place)
	err := pgx.BeginTxFunc(ctx, db.pool, db.opening(""), func(tx pgx.Tx) error {
		if err := checkFunctions(ctx, tx); err != nil {
			return err
		}
		if _, err := tx.Exec(ctx, schema); err != nil {
			return err
		}
		const claim = `insert into calltree_port (consortium, name, place) values ($1, $2, $3)
			on conflict (only_one) do update set only_one = true returning consortium, name, place`
		var owner []byte
		var owned string
		err := tx.QueryRow(ctx, claim, consortium, name, place).Scan(&owner, &owned, &place)
		const taken = "this schema belongs to port %s of consortium %.8x; give each port a schema of its own, " +
			"by search_path in the address"
		switch {
		case err != nil:
			return err
		case owned != name:
			return fmt.Errorf(taken, owned, owner)
		case !bytes.Equal(owner, consortium):
			return fmt.Errorf(taken+". If yours was founded on that one's export, first run: "+
				"update calltree_port set consortium = decode('%x', 'hex')", owned, owner, consortium)
		}
		return nil
	})
	return place, err
}

func checkFunctions(ctx context.Context, tx pgx.Tx) error {
	for _, function := range []string{"calltree_try(uuid, jsonb)", "calltree_end(uuid, jsonb, boolean)"} {
		found, err := hasFunction(ctx, tx, function)
		if err != nil {
			return err
		}
		if !found {
			return fmt.Errorf("the database has no function %s; write that first, as docs/connectors.md explains", function)
		}
	}
	return nil
}

func hasFunction(ctx context.Context, tx pgx.Tx, signature string) (found bool, err error) {
	err = tx.QueryRow(ctx, "select to_regprocedure($1) is not null", signature).Scan(&found)
	return found, err
}
