package rule

// The rules of format 6 that keep an outcome true.
const (
	RootKeepsVersion    Rule = 6 // a tree that comes back to its root's contract runs no other version of it
	CutsSkipVersions    Rule = 6 // a new source cannot have a number that lost blocks may have given to another
	SplitsKeepStubs     Rule = 6 // the id of a split deal is never forgotten
	OutdatedDraftsShown Rule = 6 // an inbox names drafts with a replaced version or a used id, and takes no signatures for them
	AttemptsKept        Rule = 6 // the withdrawal of a rejected call keeps the number of the attempt that was rejected
	RefusedSendsNoted   Rule = 6 // a copy of a send that was turned down is turned down too
)
