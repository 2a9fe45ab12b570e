package reason

import "strings"

// DiskFilling is the one warning of a validator's that is about the future. Its ledger is healthy all the same, so the
// warning must not hold up a start or the rotation that would mend it.
const DiskFilling = "its disk is filling, and it will refuse new calls in the end: " +
	"add space, or choose a retention with archive_mib"

// LateTimers begins the warnings about contracts' timers. They hold up nothing either.
const LateTimers = "timers are late: "

// IsProblem reports whether a warning is of neither kind.
func IsProblem(warning string) bool {
	return warning != DiskFilling && !strings.HasPrefix(warning, LateTimers)
}
