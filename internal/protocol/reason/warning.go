package reason

// DiskFilling is the one warning of a validator's that is about the future. Its ledger is healthy all the same, so the
// warning must not hold up a start or the rotation that would mend it.
const DiskFilling = "its disk is filling, and it will refuse new calls in the end: " +
	"add space, or choose a retention with archive_mib"
