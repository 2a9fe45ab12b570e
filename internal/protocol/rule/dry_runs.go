package rule

// The rules of format 6 for what a dry run shows.
const (
	HiddenNeverJudged Rule = 6 // no ledger of format 4 on a dry run's way lets it judge a hidden balance
	UnjudgedDrawn     Rule = 6 // the span that says what was not judged has a place in the tree, where every release draws it
	OldKeysNotProbed  Rule = 6 // no call or dry run looks for a hidden key from a raw id until governance has said where those are
)

// HiddenNotPeeked gives a dry run a fixed amount when it peeks at a balance that none of its signers may read.
const HiddenNotPeeked Rule = 8
