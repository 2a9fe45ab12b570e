package contract

// Definition is one version of a contract that is compiled into a validator. A ledger runs it once its genesis or its
// governance names that version.
type Definition struct {
	Name    string
	Version uint32
	Program Program
}
