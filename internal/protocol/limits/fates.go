package limits

// Unfinished is how many commits of one root a ledger remembers as perhaps in doubt elsewhere. Past that, it only notes
// that it has forgotten some. Among sound ledgers there are only those that were in flight when one of their
// other ledgers went missing.
const Unfinished = 1 << 18

// A commit's proof may have ProofBytes. One that a ledger remembers counts as one more commit for each ProofUnitBytes.
const (
	ProofBytes     = 16 << 10
	ProofUnitBytes = 64
)

// Latecomers is how many ledgers that joined after the genesis a tree can name.
const Latecomers = 1024

// A ledger keeps KeptParcelBytes of one root's certificates and commits, to make vouchers from. A voucher may have VoucherBytes,
// which leaves half of a proposal for statements.
const (
	KeptParcelBytes = 16 << 20
	VoucherBytes    = SourceBytes / 2
)
