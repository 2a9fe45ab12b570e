package rule

// OldIDsKeepScopes has an old id keep a short hash of its method, so that the same delegates see its status as before.
const OldIDsKeepScopes Rule = 8
