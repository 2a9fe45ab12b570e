package rule

// WaitsPassedOn lets ledgers pass on the refusals of one that waits for its operators, to reopen or to name a founder.
const WaitsPassedOn Rule = 8
