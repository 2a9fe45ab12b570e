package rule

// SetbacksRemembered has a ledger keep the times from which its clock was set back, and give them with a balance's head.
const SetbacksRemembered Rule = 8
