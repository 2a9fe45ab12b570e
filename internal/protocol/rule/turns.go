package rule

// The rules of format 8 for the order in which things are done again after a loss.
const (
	ConfirmsHaveTurns Rule = 8 // a port keeps, and writes in its journal, the sequence in which it has ordered its confirms
	RepairsTryAlone   Rule = 8 // a repair tries a lost order only while its port has no other order under way
	CancelsAreMarked  Rule = 8 // a port tells an order that its outside system has cancelled from one that was written off
	RecordsKeepOrder  Rule = 8 // commits are sent again after a cut in the order in which they were decided
)
