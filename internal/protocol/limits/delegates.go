package limits

// The keys that a member gives to its staff and its programs.
const (
	// Delegates is how many one member may have on one ledger. Those that have expired do not count.
	Delegates = 256
	// DelegateBytes bounds the encoding of one, which is mostly its methods and prefixes.
	DelegateBytes = 4 << 10
	// DelegateChanges is how many one member may add, revoke or look for in a block.
	DelegateChanges = 16
)
