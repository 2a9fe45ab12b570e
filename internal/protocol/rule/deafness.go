package rule

// FreshBatchesExcuseNothing has a ledger suspect a peer that acknowledges nothing, however much that sends without delay.
const FreshBatchesExcuseNothing Rule = 8
