package rule

// The rules of format 6 for ledgers whose clocks differ.
const (
	RefusalsRemembered Rule = 6 // the abort for a late vote has no stamp if its tree was refused, even in an earlier block
	EarlyWorkDeclined  Rule = 6 // a batch with a stamp far ahead and no decision is consumed, and its trees are refused
	VotesShowLags      Rule = 6 // a vote shows its sender's lag, even if it acknowledges nothing
)
