package rule

// OutcomesWitnessed has a ledger send two of its peers a batch soon after any outcome, so that they hold a certificate of it.
const OutcomesWitnessed Rule = 7
