package mirror

import (
	"bytes"
	"context"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// script is statements that are ready to be sent. It shares no memory with the sieve.
type script []statement

// statement has either binary parameters, or the rows of a COPY.
type statement struct {
	sql        string
	parameters [][]byte
	rows       fields
	// ifNoRow, if it is set, is the failure of a statement that changes nothing.
	ifNoRow error
	// careful, if it is set, stands for all the rest.
	careful *rowSet
}

func (s *script) add(sql string, parameters ...[]byte) {
	*s = append(*s, statement{sql: sql, parameters: parameters})
}

// copy takes a table with its columns.
func (s *script) copy(into string, rows fields) {
	if len(rows) > 0 {
		*s = append(*s, statement{sql: "COPY " + into + " FROM STDIN (FORMAT binary)", rows: rows})
	}
}

// link is a connection, with the longest that a statement may take on it.
type link struct {
	*pgconn.PgConn
	limit time.Duration
}

func (s script) run(ctx context.Context, conn link) error {
	for _, next := range s {
		if err := next.run(ctx, conn); err != nil {
			return err
		}
	}
	return nil
}

func (s statement) run(ctx context.Context, conn link) error {
	if s.careful != nil {
		return s.careful.store(ctx, conn, 0, s.careful.count)
	}
	return within(ctx, conn.limit, func(ctx context.Context) error { return s.execute(ctx, conn.PgConn) })
}

func (s statement) execute(ctx context.Context, conn *pgconn.PgConn) (err error) {
	const header, trailer = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00\x00\x00\x00\x00", "\xff\xff"
	var done pgconn.CommandTag
	if s.rows == nil {
		done, err = conn.ExecParams(ctx, s.sql, s.parameters, nil, []int16{pgx.BinaryFormatCode}, nil).Close()
	} else {
		data := io.MultiReader(strings.NewReader(header), bytes.NewReader(s.rows), strings.NewReader(trailer))
		done, err = conn.CopyFrom(ctx, data, s.sql)
	}
	if err == nil && done.RowsAffected() == 0 {
		return s.ifNoRow
	}
	return err
}
