package rule

// What a ledger must have before its validators take a request. These bind no log, since earlier releases took everything.
const (
	FitToRun    Rule = 6 // below it, validators take no call, and no proposal but the switch
	FitToSettle Rule = 7 // below it, they take no acceptance of a cut, no fence and no settlement
)

// The rules of format 7 for what older formats have left behind.
const (
	UnfitPeersRefused Rule = 7 // no call goes to a ledger that is known not to be fit to run, or comes from one
	HiddenIDsRefused  Rule = 7 // a call whose raw id spells a key that its signers may not read is refused, existing or not
)
