// Package pgsetup is how every program connects to PostgreSQL and begins a transaction there, so that either end may vanish.
//
// After a failover, the old connections may stay open and carry nothing, and the old server's address may not answer. So the
// program limits every wait. The program may also freeze or lose its machine while it has locks in a bank's database. So the
// server limits every wait too. Nothing is set for the session, which a pooler may share, or change at each commit.
package pgsetup

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// QueryTimeout bounds an ordinary query, and PingTimeout the test of an idle connection.
	QueryTimeout = 10 * time.Second
	PingTimeout  = time.Second
	// AbandonedAfter is how long the server keeps a transaction whose client says nothing, or takes no reply.
	AbandonedAfter = 5 * time.Second

	connectTimeout = 4 * time.Second
)

// Prepare completes the settings that an address has given.
func Prepare(config *pgx.ConnConfig) {
	// A connection goes on to its next server if one is silent.
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	config.RuntimeParams["client_encoding"] = "UTF8"
	if config.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement { // A pooler may not keep statements that have names.
		config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	}
	heedRevocations(config)
}

// Transaction is what one kind of transaction needs.
type Transaction struct {
	// Modes follow BEGIN.
	Modes string
	// SearchPath is left as it is if it is empty.
	SearchPath string
	// Statement, if it is set, is the longest that the server runs one.
	Statement time.Duration
}

// Opening returns the statements that begin the transaction.
func (t Transaction) Opening() []string {
	settings := []string{
		atMost("idle_in_transaction_session_timeout", AbandonedAfter),
		// These end a wait in the middle of a message. Linux sends no keepalives while a reply is unacknowledged.
		set("tcp_keepalives_idle", "2"), set("tcp_keepalives_interval", "1"), set("tcp_keepalives_count", "3"),
		set("tcp_user_timeout", fmt.Sprint(AbandonedAfter.Milliseconds())),
	}
	if t.Statement > 0 {
		settings = append(settings, atMost("statement_timeout", t.Statement))
	}
	if t.SearchPath != "" {
		settings = append(settings, set("search_path", t.SearchPath))
	}
	return []string{"BEGIN " + t.Modes, "SELECT " + strings.Join(settings, ", ")}
}

// Options has pgx begin the transaction.
func (t Transaction) Options() pgx.TxOptions {
	return pgx.TxOptions{BeginQuery: strings.Join(t.Opening(), "; ")}
}

// ProlongSilence returns a statement that adds to how long the server keeps this transaction while it waits for the client.
func ProlongSilence(by time.Duration) string {
	const change = "SELECT set_config('%[1]s', " +
		"(1000 * extract(epoch FROM current_setting('%[1]s')::interval) + %[2]d)::integer::text, true)"
	return fmt.Sprintf(change, "idle_in_transaction_session_timeout", min(max(by, -time.Hour), time.Hour).Milliseconds())
}

func set(name, value string) string {
	return fmt.Sprintf("set_config('%s', E'%s', true)", name, strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(value))
}

// atMost keeps a shorter limit that the database's owner has chosen.
func atMost(name string, limit time.Duration) string {
	const change = "set_config('%[1]s', " +
		"least(nullif(1000 * extract(epoch FROM current_setting('%[1]s')::interval), 0), %[2]d)::integer::text, true)"
	return fmt.Sprintf(change, name, min(limit.Milliseconds(), 1<<31-1))
}
