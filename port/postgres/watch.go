package postgres

import (
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// mark is how far a database has come. Every page and every audit reads one.
type mark struct {
	// started is when the server did, and so tells it from one that has taken its place.
	started time.Time
	// pages only ever rises, unless commits are lost.
	pages int64
}

// watch notices a database that may have lost commits, even if no query has failed.
type watch struct {
	mu     sync.Mutex
	latest mark
	breaks uint64
}

// begin is called before a query. Its result takes the mark that the query has left, and how many pages it has added itself.
func (w *watch) begin() (found func(m mark, added int64)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	least := w.latest.pages
	return func(m mark, added int64) {
		w.mu.Lock()
		defer w.mu.Unlock()
		switch {
		case !w.latest.started.IsZero() && !m.started.Equal(w.latest.started), m.pages-added < least:
			w.latest, w.breaks = m, w.breaks+1
		case m.pages >= w.latest.pages:
			w.latest = m
		}
	}
}

// Breaks implements connector.Watched.
func (db *Database) Breaks() uint64 {
	db.watch.mu.Lock()
	defer db.watch.mu.Unlock()
	return db.watch.breaks
}

// These are keys in a connection's data, of the warning that its last commit has not waited for the standby, and of the count of
// its page's notices.
const unreplicated, noticed = "unreplicated", "noticed"

// heedNotice catches a commit whose wait for a synchronous standby is cancelled. PostgreSQL calls that a success, with a warning.
// The warning has no code of its own, and its text depends on the server's language.
func heedNotice(conn *pgconn.PgConn, notice *pgconn.Notice) {
	count, _ := conn.CustomData()[noticed].(int)
	conn.CustomData()[noticed] = count + 1
	if notice.Routine == "SyncRepWaitForLSN" {
		conn.CustomData()[unreplicated] = notice.Message
	}
}
