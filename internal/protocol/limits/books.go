package limits

// Events, statements and listings.
const (
	Parties          = 64  // members that one event may name
	PostingMovements = 256 // a balance that more deals change in one block has several postings there
	ListPageKeys     = 10_000
	ListPageBytes    = 1 << 20 // a page ends once it passes this
	ListCursorBytes  = 1024
	ReplacedBytes    = 16 << 20 // of records that a block overwrites or deletes, after which its change log leaves those out
)
