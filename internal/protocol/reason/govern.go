package reason

// Why a proposal was not enacted, where it would have done other than its approvers saw.
var (
	RotationWaits = define("rotation_waits", "seat %s still waits for %s to take it, and only one seat can change hands at a time")
	HasLeft       = define("has_left", "%s has already given up its seat, and needs new keys to come back")
	RunsAlready   = define("runs_already", "version %s of contract %s is running already, so it is too late to put it off")
	OtherPeer     = define("other_peer",
		"ledger %s is known here under other validators, at epoch %s: name those or later ones, or give a new ledger a new name")
)

// Why an observer was not admitted, or not removed.
var (
	BadObserver      = define("bad_observer", "the observer's name, keys or addresses are malformed")
	ObserverClashes  = define("observer_clashes", "%s has that name or that node key already")
	TooManyObservers = define("too_many_observers", "a ledger has at most %s observers")
	NoObserver       = define("no_observer", "the ledger has no observer %s")
)

// Why a tree was not settled.
var (
	NoConsent   = define("no_consent", "the root may have decided otherwise, so this is a guess, and it was not approved as one")
	RootMayAct  = define("root_may_act", "the tree's deadline has not passed, so its root may yet commit it")
	NoProof     = define("no_proof", "nothing shows that the root committed the tree with a vote of this ledger's")
	FencedSince = define("fenced_since", "the tree has been fenced here since this was proposed")
	CommitHeld  = define("commit_held", "the root's commit of the tree has come here, so it cannot be aborted")
	StillFenced = define("still_fenced", "a tree of ledger %s is fenced here, and must be settled before that ledger comes back")
	Unread      = define("unread", "the root's commit of the tree may be among the batches that a fence has held up here")
)

// RegisteredSince refuses a tree that reaches a ledger which its root had not registered when the tree began.
var RegisteredSince = define("registered_since", "ledger %s registered ledger %s after the tree had begun")

// Why a ledger's size was not changed, or a ledger of another size not registered.
var (
	UnsoundSet = define("unsound_set",
		"the validators would not be 4 to 31 with distinct, sound names and keys, and addresses of the form host:port")
	NotOneSeat = define("not_one_seat",
		"this does not add or remove one of the %s seats that the ledger now has: propose it again")
	PeersNeedSeven = define("peers_need_seven", "a ledger must have seven validators until %s has switched to format 5")
	ResizeWaits    = define("resize_waits", "the ledger is waiting to change to %s seats, which must end or be called off first")
)
