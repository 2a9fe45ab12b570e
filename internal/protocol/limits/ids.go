package limits

// Ids and dry runs.
const (
	// StubBytes is the most that an old id takes in the store, with its key.
	StubBytes = 64
	// IDGraceMs is how long after its date a UUIDv7 counts as expired. The ledger's retention runs from then.
	IDGraceMs = 30 * 60_000
	// HorizonPace is how many times faster than active time ids may grow old. An idle ledger needs 4 to keep up.
	HorizonPace = 5
	// PlanChecks is how many times one segment of a dry run may ask whether a signer may read a key.
	PlanChecks      = 4096
	SealingKeyBytes = 32
	CallNonceBytes  = 16
)
