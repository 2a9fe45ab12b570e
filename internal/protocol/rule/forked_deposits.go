package rule

// DepositsRemembered has a ledger tell a lost block's deposit from its own by the contents, since a ledger that was put back has
// used the same versions again.
const DepositsRemembered Rule = 8
