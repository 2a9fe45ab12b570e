package rule

// The rules of format 6 for proposals.
const (
	ProposalsNameEra Rule = 6 // a proposal names the ledger's latest cut and switch, and is void after any other
	RevocationsCount Rule = 6 // a removal or dismissal counts even if its subject is absent, and a dismissal covers a seat
	FoundersVouched  Rule = 6 // before its first proposal, a new ledger trusts a founder only on all the other founders' word
	UnheardIsNotOld  Rule = 6 // a new ledger does not take a founder that it has yet to hear for one of an old format
)
