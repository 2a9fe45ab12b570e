package rule

// ExpiredKeysStay keeps a delegate that has expired, so that it can be renewed, until a grant needs its name, its key or its
// place.
const ExpiredKeysStay Rule = 8

// WithdrawalsGoFirst answers a withdrawal in the block that orders it, whatever work of its member's is waiting.
const WithdrawalsGoFirst Rule = 8
