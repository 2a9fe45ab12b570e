package mirror

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"harbourline.example/calltree/internal/pgsetup"
)

// script is statements that are ready to be sent. It shares no memory that the sieve may change.
type script []statement

// statement has binary parameters.
type statement struct {
	sql        string
	parameters [][]byte
	// ifNoRow, if it is set, is the failure of a statement that changes nothing.
	ifNoRow error
	// later, if it is set, stands for all the rest.
	later func(context.Context, link) error
}

const (
	// statementBytes is about the most that a statement has, unless one deal's part is larger.
	statementBytes = 1 << 20
	// quickBytes is what any link is taken to carry before the server gives a transaction up.
	quickBytes = 32 << 10
	// readyBytes is how much of a script is encoded while the one before it runs. The rest is encoded as it is sent.
	readyBytes = 16 << 20
)

// stretches divides so many things into those from i until j, each of which make one statement.
func stretches(count int, bytes func(i int) int) iter.Seq2[int, int] {
	return func(yield func(i, j int) bool) {
		from, sum := 0, 0
		for i := range count {
			sum += bytes(i)
			if sum >= statementBytes || i == count-1 {
				if !yield(from, i+1) {
					return
				}
				from, sum = i+1, 0
			}
		}
	}
}

// encode adds the statements of a function, which it may call only when their turn comes.
func (s *script) encode(add func(to *script)) {
	if s.bytes() < readyBytes {
		add(s)
		return
	}
	s.call(func(ctx context.Context, conn link) error {
		var now script
		add(&now)
		return now.run(ctx, conn)
	})
}

func (s *script) call(later func(context.Context, link) error) {
	*s = append(*s, statement{later: later})
}

func (s script) bytes() (sum int) {
	for _, each := range s {
		for _, parameter := range each.parameters {
			sum += len(parameter)
		}
	}
	return sum
}

// store adds some rows. If it is to be careful, that costs savepoints, with which it finds those that a table refuses.
func (s *script) store(sets []*rowSet, careful bool) {
	for _, rows := range sets {
		for i, j := range stretches(rows.count, rows.bytes) {
			if careful {
				s.call(func(ctx context.Context, conn link) error { return rows.store(ctx, conn, i, j) })
			} else {
				s.encode(func(to *script) { rows.add(to, indexed, i, j) })
			}
		}
	}
}

func (s *script) add(sql string, parameters ...[]byte) {
	*s = append(*s, statement{sql: sql, parameters: parameters})
}

// column is one of some rows, with its kind of array.
type column struct {
	kind   uint32
	values fields
}

// casts turn the parameter of each kind of column into its values.
var casts = map[uint32]string{
	uuids: "::uuid[])", texts: "::text[])", bigints: "::bigint[])", integers: "::integer[])", timestamps: "::timestamptz[])",
	byteas: "::bytea[])", jsons: "::text[])::jsonb",
}

// insert takes a table with the names of its columns.
func (s *script) insert(into string, rows int, columns ...column) {
	if rows == 0 {
		return
	}
	var values []string
	var parameters [][]byte
	for i, c := range columns {
		values = append(values, fmt.Sprint("unnest($", i+1, casts[c.kind]))
		if c.kind == jsons {
			c.kind = texts
		}
		parameters = append(parameters, c.values.array(c.kind, rows))
	}
	s.add("INSERT INTO "+into+" SELECT "+strings.Join(values, ", "), parameters...)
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
	if s.later != nil {
		return s.later(ctx, conn)
	}
	_, err := s.query(ctx, conn)
	return err
}

// query returns a statement's rows, as text.
func (s statement) query(ctx context.Context, conn link) (rows [][][]byte, _ error) {
	err := within(ctx, conn.limit, func(ctx context.Context) error {
		result := s.execute(ctx, conn)
		rows = result.Rows
		if result.Err == nil && result.CommandTag.RowsAffected() == 0 {
			return s.ifNoRow
		}
		return result.Err
	})
	return rows, err
}

// execute has the server time the arrival of the parameters. It does that only for the first message after a Sync, and would wait
// for the rest of any other, or for the rows of a COPY, for as long as a frozen mirror's machine answered its keepalives.
func (s statement) execute(ctx context.Context, conn link) *pgconn.Result {
	binary := []int16{pgx.BinaryFormatCode}
	if len(s.parameters) == 0 {
		return conn.ExecParams(ctx, s.sql, nil, nil, nil, nil).Read()
	}
	pipeline, isLarge := conn.StartPipeline(ctx), script{s}.bytes() > quickBytes
	if isLarge { // A slow link has as long as the mirror itself would wait.
		pipeline.SendQueryParams(pgsetup.ProlongSilence(conn.limit), nil, nil, nil, nil)
	}
	pipeline.SendPrepare("", s.sql, nil)
	pipeline.SendPipelineSync()
	pipeline.SendQueryPrepared("", s.parameters, binary, nil)
	if isLarge {
		pipeline.SendQueryParams(pgsetup.ProlongSilence(-conn.limit), nil, nil, nil, nil)
	}
	result, err := new(pgconn.Result), pipeline.Sync()
	for synced := false; err == nil; {
		var next any
		next, err = pipeline.GetResults()
		if rows, ok := next.(*pgconn.ResultReader); ok && synced {
			result = rows.Read()
			break
		}
		_, isSync := next.(*pgconn.PipelineSync)
		synced = synced || isSync
	}
	result.Err = cmp.Or(err, result.Err, pipeline.Close())
	return result
}
