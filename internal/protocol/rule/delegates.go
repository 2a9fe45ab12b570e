package rule

// ExpiredKeysStay keeps a delegate that has expired, so that it can be renewed, until a grant needs its name, its key or its
// place.
const ExpiredKeysStay Rule = 8
