package contract

// Host is a ledger as one running segment sees it. Go and Starlark contracts are both built on it; most authors use
// the typed functions of this package instead. Keys are relative to the contract, and values are JSON.
//
// A method that must wait, for a lock or for a result, does not return: it unwinds the contract, which is later run
// again from the top and gets the same answers up to that point. A failure unwinds it for good and aborts the tree.
// Slices that the host returns, and those passed to it, must not be changed afterwards.
type Host interface {
	// Ledger is the name of the ledger that runs this segment.
	Ledger() string
	// ID is the id that the submitter gave the tree's call, escaped by [KeyPart].
	ID() string
	// Signers are the members that signed the tree's call, the submitter first.
	Signers() []string
	// Caller is the calling contract as ledger/contract, or empty at the root of the tree.
	Caller() string
	// TimeMs is the root ledger's time when the tree started, in Unix milliseconds.
	TimeMs() int64
	// Replaying reports whether the next operation has been done in an earlier run. If so, the value, data or
	// arguments passed to it are ignored, and need not be encoded.
	Replaying() bool

	// Get returns a record, or nil if there is none.
	Get(key string, lock Lock) []byte
	// Put writes a record under an exclusive lock.
	Put(key string, value []byte)
	// Delete removes a record under an exclusive lock.
	Delete(key string)
	// Scan returns, in order, up to limit keys that begin with prefix and sort after the key after. It takes a shared
	// lock on the whole prefix. A balance's value is its JSON number.
	Scan(prefix, after string, limit int) []Entry

	// Open creates a balance of zero, and reports false if it exists already.
	Open(key string) bool
	// Add reserves a credit or, if negative, a debit. The tree is rejected as not_found if there is no such balance,
	// as insufficient if it would go below zero, and as invalid if it would overflow.
	Add(key string, amount int64)
	// Balance returns the exact balance under a shared lock, which conflicts with other trees' reservations.
	Balance(key string) (amount int64, found bool)

	// Start begins a call to ledger/contract.method, and returns its number for Wait.
	Start(method string, args []byte) int
	// Wait returns the result of a call.
	Wait(call int) []byte
	// Forward ends the segment with a last call, whose result goes straight to whoever waits for this segment's. If
	// fields is not nil, it and that result must be JSON objects, and they are joined. The called ledger sees the
	// fields. The call is sent only if the handler then returns nil. Any later operation but Wait, such as a deferred Put,
	// fails the tree.
	Forward(method string, args, fields []byte)

	// Emit records an event, which appears only if the tree commits.
	Emit(name string, data []byte)
	// Reject aborts the tree for good, and does not return. The code cannot be one of the retryable ones.
	Reject(code, reason string)
}

// Lock says how a record is read.
type Lock uint8

const (
	// Shared keeps the record from changing until the tree is decided.
	Shared Lock = iota
	// ForUpdate takes the exclusive lock at once, for a record that the tree will write.
	ForUpdate
	// Unlocked reads the committed value like a quote: it never waits, and may change before the tree commits.
	Unlocked
)

// Entry is one key found by a scan.
type Entry struct {
	Key   string
	Value []byte
}

// Program is one version of a contract, as a ledger runs it. It keeps no state of its own, and is deterministic.
type Program interface {
	// Method returns a method by name, or nil.
	Method(name string) Handler
	// MayRead reports whether a member may read a committed key. Auditors read everything.
	MayRead(member, key string) bool
}

// Handler is one method of a program.
type Handler interface {
	// Allows reports whether the host's caller, or at the root of a tree its signers, may call the method.
	Allows(Host) bool
	// Run runs the method from the top, and returns its JSON result, or nil after a Forward.
	Run(host Host, args []byte) []byte
}

// Meter is a Host that charges an interpreter's steps to the block that runs them. Every ledger's Host is one.
type Meter interface {
	// Spend reports the steps of one run, however that ended. It always returns.
	Spend(steps int)
}
