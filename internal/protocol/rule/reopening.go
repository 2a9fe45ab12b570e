package rule

// The rules of format 7 for what a ledger may take on trust. The first two go by the format of a cut.
const (
	ReopeningsConfirmed Rule = 7 // after a cut, a ledger stays closed until a proposal confirms its grants and its held trees
	NoCutIsWhole        Rule = 7 // no cut says that nothing is missing
	FoundersNamed       Rule = 7 // a ledger that joins deals only with the founders that its proposals name; it goes by the genesis
)
