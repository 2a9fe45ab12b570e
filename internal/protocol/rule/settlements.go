package rule

// The rules of format 6 for settlements.
const (
	CommitsVouched Rule = 6 // a participant can pass on the root's certificate of a commit, and a commit without one is a guess
)
