package rule

// ConfirmsHaveTurns has a port keep, and write in its journal, the sequence in which it has ordered its confirms.
const ConfirmsHaveTurns Rule = 8
