package rule

// The rules of format 6 for settlements.
const (
	CommitsVouched    Rule = 6 // a participant passes on the root's certificate, and a commit without one is a guess
	ClosedSettlesNone Rule = 6 // a closed ledger settles no tree, since a peer may yet return its fence or guess
	HeldCommitsKept   Rule = 6 // accepting a root's cut applies those of its commits that a fence had held up
)
