package sim

import "fmt"

// Promise is something that the simulator checks.
type Promise string

// The seven promises.
const (
	Atomic      Promise = "every ledger applies exactly the root's decision, once"
	Isolated    Promise = "no committed read sees a provisional write"
	Unforgeable Promise = "two liars on a ledger forge nothing"
	Deadline    Promise = "a tree aborts at its deadline, and its holds are released once its root is reachable"
	Answered    Promise = "no call is dropped"
	Durable     Promise = "a restart changes no answer"
	Trust       Promise = "a faulty ledger can only make calls, answer its own, and decide its own trees"
)

// The rules that they rest on.
const (
	Serializable Promise = "committed trees are serializable"
	OneOutcome   Promise = "an attempt has one outcome, and an id at most one commit"
	Rerun        Promise = "a segment that is run again gets the same answers from the same version"
	Branches     Promise = "a tree is rejected if, and only if, its unordered branches clash"
	Seniority    Promise = "only an older tree or its borrower wounds, and only funds, a crowd or a missed turn cost a retry its age"
	Rejection    Promise = "a rejection does not depend on undecided trees"
	Arrival      Promise = "a final verdict does not depend on which branch arrives first"
	Escrow       Promise = "a balance covers every step of the undecided trees, whichever of them commit"
	Suspicion    Promise = "a silent ledger is suspected and does no more harm, and a slow one is not suspected"
	Lease        Promise = "a shared lock lapses with its lease, and nothing final is decided after that"
	Cap          Promise = "a foreign root holds no more than its caps"
	Handover     Promise = "every approved rotation takes effect"
	Settled      Promise = "whatever operators settle, healthy participants end a tree on one side, and a split is told"
	Revocation   Promise = "a delegate's tree commits only if each of its ledgers had the key, and its root still has"
	Liveness     Promise = "ledgers keep running, and fall idle when there is nothing to do"
)

// ViolationError is a broken promise, with the seed that shows it.
type ViolationError struct {
	Seed    uint64
	Promise Promise
	AtMs    int64
	Detail  string
}

func (v *ViolationError) Error() string {
	return fmt.Sprintf("seed %d breaks %q at %d ms: %s", v.Seed, v.Promise, v.AtMs, v.Detail)
}
