package request

// The codes of the two doubts that a cut leaves if it goes back further than some ledger's records.
const (
	// Unreconciled turns away an id that may have committed in a block which its root has lost.
	Unreconciled = "unreconciled"
	// MaybeSplit marks a commit of which another ledger may have lost its part.
	MaybeSplit = "maybe_split"
)

// ReconcileMethod follows a ledger's name and a slash. The ledger answers it itself, once it has had such a cut.
const ReconcileMethod = "calltree.reconcile"

// Reconciliation is that method's arguments. Its submitter says that it has looked for its calls on the other ledgers.
type Reconciliation struct {
	// Cut is the number of the ledger's latest cut.
	Cut uint32 `json:"cut"`
	// Committed are the submitter's ids that it has found there. They never run again.
	Committed []string `json:"committed"`
	// More says that the list goes on in another call, so the other ids stay barred.
	More bool `json:"more,omitempty"`
}
