package limits

// Unfinished is how many commits of one root a ledger remembers as perhaps in doubt elsewhere. Past that, it only notes
// that it has forgotten some. Among sound ledgers there are only those that were in flight when one of their
// other ledgers went missing.
const Unfinished = 1 << 18
