package rule

// The rules of format 6 for what a faulty ledger can cost another.
const (
	LevellingCharged Rule = 6 // each step of levelling is charged to the block, whether or not it is sound
	HandoversBounded Rule = 6 // a padded handover is not kept, however many seats its ledger has
)
