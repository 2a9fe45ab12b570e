package limits

import "time"

// Between clients and one validator.
const (
	APIRequestBytes = 1 << 20   // one request, or one message of a session
	APIItems        = 4096      // items in one request
	APIReplyBytes   = 8 << 20   // one message of a stream, or one reply that the SDK reads
	APIUnreadBytes  = 128 << 20 // unread replies and unfinished requests, of all clients together
	APIConnections  = 8192
	APIUploadTime   = time.Minute // for the body of a request that is not a session
	APIStreams      = 256         // on one connection
	APIRequests     = 8192        // requests and sessions being served
	APIWatches      = 100_000     // unanswered items of one submitter
	APIHandovers    = 1000        // in one reply
	ListedHolds     = 1 << 20     // that a client takes from all the replies together
	ListedHoldBytes = 128 << 20
	APIHolds        = 4000 // in one reply
	APIWait         = 30 * time.Second
	FollowGap       = 400 * time.Millisecond // between two pages for a follower that has caught up
	PermitLife      = 10 * time.Minute
	Heartbeat       = 100 * time.Millisecond // a session that owes an answer is never quiet for longer
	SlowHeartbeat   = 500 * time.Millisecond // or at most for this, if the validator has a crowd and has said so
)

// QueueFor is how long a call can wait for room at its root, and still be applied within five seconds. A root is overloaded once
// its oldest call has waited for longer.
const QueueFor = 4 * time.Second

// ShownCertificates is how many a client may show in one request.
const ShownCertificates = 32

// ClockTolerance is how far a ledger's time may be from a validator's clock, or from other ledgers', before health warns.
const ClockTolerance = 10 * time.Second

// For all the clients together that have not yet shown a key.
const (
	StrangerConnections = 512
	StrangerBytes       = 16 << 20 // sent and received in requests that have not ended
)
