package record

import "time"

// Timer is one that a call sets, under a name that no other has.
type Timer struct {
	Due time.Time
	// Setter and Remover are Calls' Names. Remover is empty if nobody tried.
	Setter, Remover string
	// Firing is what its method does. Fallback is what its on_reject does.
	Firing, Fallback Plan
}

// Feed is one ledger's changes as a member followed them, in many sittings, from the first state to the last.
type Feed struct {
	Asker, Ledger string
	Opened        time.Time
	Deals         []Deal
}

// Deal is what a feed says that one call did. Call is a Call's Name, if the asker was shown that.
type Deal struct {
	Call     string
	Records  State
	Postings map[string]Change
	// Events are the data of those that are named EventName.
	Events []string
}

// Payment is the part of a call that an outside system carries out.
type Payment struct {
	Call, Label string
	// Ledger is the port's.
	Ledger string
	// Booked is when the client was told so, or zero.
	Booked time.Time
}

// OutsideHold is an outside system's own record of one id. Ended is zero while it is held.
type OutsideHold struct {
	Label     string
	Confirmed bool
	Ended     time.Time
	// Contradicted says that it was ordered to end both ways, or to confirm what it had never held.
	Contradicted bool
}
