package limits

import "time"

// Between clients and one validator.
const (
	APIRequestBytes = 1 << 20   // one request, or one message of a session
	APIItems        = 4096      // items in one request
	APIReplyBytes   = 8 << 20   // one message of a stream, or one reply that the SDK reads
	APIUnreadBytes  = 128 << 20 // replies that all clients together have not read
	APIConnections  = 4096
	APIStreams      = 256     // on one connection
	APIRequests     = 1024    // requests and sessions being served
	APIWatches      = 100_000 // unanswered items of one submitter
	APIHandovers    = 1000    // in one reply
	ListedHolds     = 1 << 20 // that a client takes from all the replies together
	ListedHoldBytes = 128 << 20
	APIHolds        = 4000 // in one reply
	APIWait         = 30 * time.Second
	PermitLife      = 10 * time.Minute
	Heartbeat       = 100 * time.Millisecond // a session that owes an answer is never quiet for longer
)
