package rule

// The rules of format 7 for what contracts and members can do.
const (
	Ports           Rule = 7 // outside systems take part in trees through ports
	Timers          Rule = 7 // a contract can have the ledger start a tree at some time, under the contract's own name
	Delegates       Rule = 7 // a member gives keys to its staff and programs, and a tree names those that signed it
	NumberedLogs    Rule = 7 // a contract can append to a log, whose keys only the ledger writes
	ChangeLogs      Rule = 7 // a block certifies what its deals wrote, and a root keeps a call's arguments for that
	ScriptReckoning Rule = 7 // Starlark has functions for dates, sums, padding and rounding
)
