// Package record is what clients sent and got back in one run. Keys are written ledger/contract/rest, and values are JSON.
package record

import (
	"time"

	"harbourline.example/calltree/wire"
)

// Record is one run. Its times are all from the driver's clock.
type Record struct {
	Genesis []byte
	// Slack is how far the validators' clocks may be ahead of the driver's.
	Slack    time.Duration
	First    State
	Calls    []*Call
	Reads    []*Read
	Listings []Listing
	Books    []*Book
	Faults   []Fault
	Trials   []Trial
	Timers   []*Timer
	Feeds    []*Feed
	Payments []*Payment
	// Outside is the books of the system behind the port, by id.
	Outside map[string]*OutsideHold
	// Cuts are the headers of the cuts that were made. With any, every call marks each ledger that it runs on.
	Cuts []*wire.Header
	// Guesses have ended the trees that stayed in doubt after cuts of both their holder and their root.
	Guesses []Guess
	// Overdue are the sightings of holds that were older than any call's deadline.
	Overdue []Overdue

	// Stranded is how many holds had outlived their deadline at the end of a long partition. Held is how many holds and
	// trees were left when they should have been released: soon after that partition, and after the last call.
	Stranded, Held int
	// Last is the final state, as the validators in each seat export it, and then the observers. A ledger with fewer of
	// those than another begins again from its first.
	Last []State
	// History is what an auditor is shown. MemberHistory is what Member is shown.
	History, MemberHistory []Entry
	Member                 string
	Statuses               []Status
	// Followed and MemberFollowed are those histories as they were followed during the run, in many sittings, each from
	// the cursor of the last.
	Followed, MemberFollowed []Entry
	// Observed is the auditor's history on the word of the observers alone. It is nil if there are none.
	Observed []Entry
	// Served is Member's history as validators send it, before any SDK has sifted it.
	Served []Entry
	// Answers are the receipts of some reads.
	Answers []*wire.Receipt
	// Stops are the log lines of honest validators that stopped by themselves.
	Stops []string
	// KeptKeys are the key files that retired validators have not erased.
	KeptKeys []string
}

// State is committed values by key.
type State map[string]string

// Call is one intent under one id, which may be sent several times.
type Call struct {
	ID, Method string
	Signers    []string
	Args       string
	DryRun     bool
	Deadline   time.Duration
	// Expires is zero if each submission is signed afresh.
	Expires time.Time
	// Drafted says that the co-signers sign a file.
	Drafted bool
	Plan    Plan
	Sends   []*Send
	// Withdrawal, if not nil, is a signer's attempt to stop the call. Its outcome is the one that stands.
	Withdrawal *Send
}

// Name tells the call from those of other submitters.
func (c *Call) Name() string { return c.Signers[0] + "/" + c.ID }

// Plan is what a call does if it commits, worked out before it is sent.
type Plan struct {
	// Accesses are in program order.
	Accesses []Access
	// Moves are changes to balances.
	Moves map[string]int64
	// Writes are to keys that only one call may ever write.
	Writes State
	// Events are the ledger of each event, by the event's data.
	Events map[string]string
	// Parties are the members that an event names, by the event's data.
	Parties map[string][]string
	// Appends are the numbered log of each entry, by the entry.
	Appends map[string]string
	// Shuns labels a bump. The call is rejected as Shunned if it sees that one.
	Shuns string
	// Result is empty if it depends on other calls.
	Result string
	// Total, if not zero, is what the amounts in the result add up to.
	Total int64
	// Doom is the code with which the call must be rejected.
	Doom string
	// Impostor says that the id is another call's.
	Impostor bool
	// Calm says that nothing stands in the call's way.
	Calm bool
}

// Mode is how a register is touched.
type Mode string

// A bump reads a register and writes its next version. A peek takes no lock.
const (
	Get  Mode = "get"
	Peek Mode = "peek"
	Bump Mode = "bump"
)

// Access is one touch of a register. The call's result has the Version that it saw, under Label.
type Access struct {
	Mode       Mode
	Key, Label string
}

// Version is a register's value: how often it has been bumped, and the label of the last bump.
type Version struct {
	N  int64  `json:"n"`
	By string `json:"by"`
}

// Verdict is how the SDK ended a submission.
type Verdict string

// A dry run that would have committed is Accepted too.
const (
	Accepted Verdict = "accepted"
	Rejected Verdict = "rejected"
	Refused  Verdict = "refused"
	Unknown  Verdict = "unknown"
)

// Send is one submission. Times that never came are zero.
type Send struct {
	Sent, Saved, Applied time.Time
	// Abandoned says that the client hung up without waiting.
	Abandoned bool
	// Relay names the program that sent the call, if that was not the SDK. Its verdict comes with no certificate.
	Relay        string
	Verdict      Verdict
	Code, Reason string
	RetryAfter   time.Duration
	Outcome      *wire.Outcome
	Receipt      *wire.Receipt
}

// Read is one committed read. Its Value is empty if there is no such key, or if it failed with a Code.
type Read struct {
	Key, Value, Code string
	Sent, Done       time.Time
	// Forbidden says that the contract does not let the asker read the key.
	Forbidden bool
}

// Listing is all the pages that a member was given for a prefix.
type Listing struct {
	Asker, Prefix string
	Values        State
	Sent, Done    time.Time
}

// Book is a balance as a listing gave it, and the statements that followed, each from the cursor of the last.
type Book struct {
	Key string
	// Statements begin with the listing, as one that has only a closing balance.
	Statements []Statement
}

// Statement is all the sheets of one request.
type Statement struct {
	Opening, Closing int64
	Changes          []Change
	Sent, Done       time.Time
}

// Change is one line of a statement. Call is a Call's Name.
type Change struct {
	Root, Call      string
	Amount, Balance int64
}

// Entry is an outcome or an event from a ledger's history.
type Entry struct {
	Outcome *wire.Outcome
	Event   *wire.Event
	Receipt *wire.Receipt
}

// Status is what a member was told about a committed call.
type Status struct {
	Call   string
	Signed bool
	Status wire.Status
}

// Trial is a request for which the manual names the answer.
type Trial struct {
	Promise   Promise
	What, Got string
	// Want are the answers that are right.
	Want []string
}

// Overdue is one validator's word on the oldest hold of one root. At is by its ledger's time.
type Overdue struct {
	Ledger, Validator, Root string
	At                      time.Time
	Age                     time.Duration
	// Seats is the size of the ledger at that time.
	Seats int
}

// Guess is how operators ended a root's trees on a holder. Since is when the oldest of their holds began, by the holder's time.
type Guess struct {
	Ledger, Root string
	Since, Done  time.Time
}

// Fault is one thing that was done to the network.
type Fault struct {
	Command     string
	Began, Done time.Time
}

// TrialPrefix begins the id of a call that is sent in a Trial, and must never commit.
const TrialPrefix = "trial-"

// DealPrefix begins the ids of the deals that are sent at a rate of their own.
const DealPrefix = "deal-"

// Auditor is the member who may see everything.
const Auditor = "auditor"

// BatchRelay is the Relay of the lines of a batch.
const BatchRelay = "batch"

// BatchMethod is that of the lines of a batch, which rehearses one of them before it sends any.
const BatchMethod = "cash/bank.transfer"

// BatchMark is the method of the calls by which a batch claims its name. No contract has it.
const BatchMark = "cash/batch-prefix.mark"

// MarkPrefix begins the rest of the keys that only auditors may read.
const MarkPrefix = "mark/"

// Log is the rest of the key of each ledger's numbered log.
const Log = MarkPrefix + "log"

// Shunned is the code of a call that has seen the bump that its Plan shuns.
const Shunned = "shunned"

// EventName is the name of the events in a Plan.
const EventName = "marked"

// RegisterPrefix begins the rest of every register's key.
const RegisterPrefix = "register/"
