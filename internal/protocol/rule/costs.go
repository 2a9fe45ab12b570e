package rule

// The rules of format 6 for what a faulty ledger can cost another.
const (
	HandoversBounded Rule = 6 // a padded handover is not kept, however many seats its ledger has
)
