package reason

// A tree was refused by a rule of format 6.
var (
	LineTooLong = define("line_too_long", "more trees wait for %s than it can serve in time")
	RootTooOld  = define("root_too_old", "the dry run takes from a balance on %s that none of its signers may read, "+
		"and %s cannot say that this was not judged until it has switched from format 4")
)
