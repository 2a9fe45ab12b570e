package rule

// ReplacedKeysCutNothing has a ledger that has seen a peer go on accept a cut of an earlier epoch, or one that supersedes
// another, only if enough of the validators that it knows have signed it.
const ReplacedKeysCutNothing Rule = 8
