// Package failover has the limits by which a program finds out that its PostgreSQL server has gone.
//
// After a failover, the old connections may stay open and carry nothing, and the old server's address may not answer.
package failover

import (
	"cmp"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// QueryTimeout bounds an ordinary query, and PingTimeout the test of an idle connection.
	QueryTimeout = 10 * time.Second
	PingTimeout  = time.Second

	connectTimeout = 4 * time.Second
)

// LimitConnecting has a connection go on to its next server if one is silent. A limit in the address comes first.
func LimitConnecting(config *pgx.ConnConfig) {
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
}
