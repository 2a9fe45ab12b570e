package rule

// The rules of format 6 for the parallel branches of a tree.
const (
	RivalsWeighed     Rule = 6 // branches compete for a balance only if some order of their changes might not fit
	RootsRunAgain     Rule = 6 // a root runs a tree again by itself, if its branches must take turns and no retry would have them
	RoundsGoOn        Rule = 6 // a round of turns lasts for as long as its ledger can go on alone
	UncertainTurnsEnd Rule = 6 // a branch that has waited in vain for other trees' funds lets the next one have its turn
	TouchesAreExact   Rule = 6 // branches clash only if one writes a key that the other has read or written
)
