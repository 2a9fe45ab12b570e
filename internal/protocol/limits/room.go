package limits

// The room that a ledger has for what is in flight. All roots draw on a pool of bytes_per_root, and all members' queued queries
// on one of QueuedRequestBytes. Beside each pool there are shares that only their owners can use.
const (
	// SharesPart divides a pool, and gives the size of all the shares beside it.
	SharesPart = 2
	// LightPart divides a root's share, and gives what its light members may have beyond that. A member is light while it has no
	// more than a LightPart of that in turn.
	LightPart          = 4
	QueuedRequestBytes = 4 * QueueBytes
	// ParkedPieceBytes is the most that one stored value has of a parked tree.
	ParkedPieceBytes = 256 << 10
)
