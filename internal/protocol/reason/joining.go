package reason

// Unvouched is a new ledger's refusal of a founder that may have been expelled.
var Unvouched = define("unvouched",
	"ledger %s takes no calls from ledger %s until it has enacted a proposal, or all other founders register it and trust that one")
