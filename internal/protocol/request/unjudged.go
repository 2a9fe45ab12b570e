package request

// The modes of the holds by which a dry run's trace names the ledgers on which it has not judged a change to a balance.
const (
	UnjudgedDebit  = "unjudged debit"
	UnjudgedCredit = "unjudged credit"
)
