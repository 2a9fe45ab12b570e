package limits

import "time"

// Between a client and one validator.
const (
	APIRequestBytes = 1 << 20 // one request, or one message of a session
	APIItems        = 4096    // items in one request
	APIReplyBytes   = 8 << 20 // one reply, or one message of a stream
	APIWait         = 30 * time.Second
	PermitLife      = 10 * time.Minute
	Heartbeat       = 100 * time.Millisecond // a session that owes an answer is never quiet for longer
)
