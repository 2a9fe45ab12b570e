package rule

// UnjudgedKeysSkipped lets a listing ask to pass over the keys on which a read rule fails, since any member may write one.
const UnjudgedKeysSkipped Rule = 8
