package rule

// The rules of format 8 by which a ledger knows which calls its lost blocks may have paid.
const (
	NonePaidEarly Rule = 8 // a deal commits an order through a port only once the date of its id has come
	PortsCounted  Rule = 8 // the number of a ledger's ports is a grant, so that a deposit shows that a cut has lost one
)
