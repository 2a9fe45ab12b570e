package limits

// Cuts is how many cuts one ledger can have. Its count takes CutBits of a batch's number.
const (
	CutBits = 12
	Cuts    = 255
)

// RecordBytes is the size past which a batch's commits go on in another record. One must fit in a batch with all its proofs.
const RecordBytes = 8 << 10

// ClaimedCalls is how many undecided calls one peer can say that it has carried out.
const ClaimedCalls = 1 << 18

// PaidAheadMs is how far ahead of its root's time a UUIDv7 may be dated, if its deal is to commit with an order through a port.
const PaidAheadMs = 1000

// StaleClockMs is how far the first blocks after a restart may be from the last before it, while they go by old readings.
const StaleClockMs = 5000

// FreshIDMs is how near to its date a UUIDv7 must first arrive to count as new, soon after a cut.
const FreshIDMs = 5000

// LostPortsMs is how long operators have, once their ledger is open after a cut, to open again a port that the cut has lost.
const LostPortsMs = 7 * 24 * 3600_000

// LevelledBytes is how much of its records a block sends to one peer after a cut.
const LevelledBytes = 512 << 10

// RetiredKeys is how many of its members' retired keys a ledger remembers, for a peer that may lose its own change of them.
const RetiredKeys = 1024

// DepositedTrees is how many of its fences and guesses a ledger has its peers keep, in case it loses them.
const DepositedTrees = 2048

// KnownDeposits is how many of its past deposits a ledger can tell from those of another history.
const KnownDeposits = 1024

// RevokedGrants is how many of the other grants that it has taken away a ledger has its peers keep.
const RevokedGrants = 4096

// DepositedActivations is how many of the contracts' versions that are still to come a ledger has its peers keep.
const DepositedActivations = 256

// DepositBytes is more than any sound ledger has a peer keep for it.
const DepositBytes = 192 << 10
