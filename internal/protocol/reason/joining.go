package reason

// Unvouched is a new ledger's refusal of a founder that may have been expelled.
var Unvouched = define("unvouched",
	"ledger %s has joined later, and does not deal with ledger %s until its operators have enacted `propose ledger` for that")
