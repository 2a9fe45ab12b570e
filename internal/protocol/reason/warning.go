package reason

import "strings"

// DiskFilling is the one warning of a validator's that is about the future. Its ledger is healthy all the same, so the
// warning must not hold up a start or the rotation that would mend it.
const DiskFilling = "its disk is filling, and it will refuse new calls in the end: " +
	"add space, or choose a retention with archive_mib"

// These warnings make a ledger unhealthy even if only one validator or observer gives them, since only a shipper can know.
const (
	BackupExposed = "its storage has a backup of this ledger that is plain, or that a retired backup_key opens. " +
		"It replaces its own in time. Its log names any other folder, which you must delete"
	BackupVersionsExposed = "its bucket keeps old versions of a backup that are plain, or that a retired backup_key opens. " +
		"Delete the old versions in the folder that its log names"
	BackupVersionsUnknown = "its bucket may keep old versions of its backup that are plain, or that a retired backup_key opens. " +
		"Allow its credentials to list and read versions"
	BackupKeyUnread = "it cannot use the file that backup_key names, and goes on with the key that it had, " +
		"which may be a retired one. Its log says why"
)

// IsGrave reports whether a warning is one of those.
func IsGrave(warning string) bool {
	return warning == BackupExposed || warning == BackupVersionsExposed || warning == BackupVersionsUnknown ||
		warning == BackupKeyUnread
}

// These begin the warnings of a validator that finds itself slower than the others.
const (
	Lagging   = "this validator executes blocks "
	Declining = "this validator declines to lead, because "
)

// IsOfSlowness reports whether a text holds one of those.
func IsOfSlowness(text string) bool {
	return strings.Contains(text, Lagging) || strings.Contains(text, Declining)
}

// LateTimers begins the warnings about contracts' timers. They hold up nothing either.
const LateTimers = "timers are late: "

// UnreadMessages begins the warning of a ledger that has left out messages of a peer's. That costs only their own trees.
const UnreadMessages = "messages are unsound: "

// HeldBack begins the warning of a validator that answers no requests yet, and that waits for more than catching up.
const HeldBack = "this validator has not started: "

// IsProblem reports whether a warning is of none of those kinds.
func IsProblem(warning string) bool {
	return warning != DiskFilling && !strings.HasPrefix(warning, LateTimers) && !strings.HasPrefix(warning, UnreadMessages)
}
