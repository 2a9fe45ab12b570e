package record

// Promise names something that the manual says always holds.
type Promise string

// The promises. journal/independent-check.md says where each is made.
const (
	Atomic       Promise = "atomic"
	Certified    Promise = "certified"
	Isolated     Promise = "isolated"
	Fresh        Promise = "fresh"
	Serializable Promise = "serializable"
	Solvent      Promise = "solvent"
	Grounded     Promise = "grounded"
	Timely       Promise = "timely"
	Released     Promise = "released"
	Answered     Promise = "answered"
	Once         Promise = "once"
	Durable      Promise = "durable"
	Private      Promise = "private"
	Contained    Promise = "contained"
	Governed     Promise = "governed"
	Guarded      Promise = "guarded"
	Booked       Promise = "booked"
	Withdrawn    Promise = "withdrawn"
	Relayed      Promise = "relayed"
	Ready        Promise = "ready"
	Scoped       Promise = "scoped"
	Fired        Promise = "fired"
	Fed          Promise = "fed"
	Matched      Promise = "matched"
	Named        Promise = "named"
	Unrun        Promise = "unrun"
	Allowed      Promise = "allowed"
)
