package contract

import "harbourline.example/calltree/internal/protocol/request"

// Codes with which a tree is rejected for good. A contract may add its own.
const (
	Invalid      = "invalid"
	Unauthorized = "unauthorized"
	NotFound     = "not_found"
	Insufficient = "insufficient"
	// Failed means that a contract panicked, returned a plain error, or broke a rule or a limit of the ledger.
	Failed = "failed"
	// Expired means that the call reached its ledger after its expiry.
	Expired = "expired"
	// IDReused means that the submitter has given the call's id to another call.
	IDReused = request.IDReused
)

// Codes with which only a ledger refuses a tree. Nothing has changed, and a retry may work.
const (
	Conflict    = "conflict"
	Deadline    = "deadline"
	Unavailable = "unavailable"
	Overloaded  = "overloaded"
)

// Retryable reports whether a code is a refusal rather than a rejection.
func Retryable(code string) bool {
	return code == Conflict || code == Deadline || code == Unavailable || code == Overloaded
}
