package reason

// Why the evidence of a settlement was not believed.
var (
	BadStatement = define("bad_statement",
		"the statement of ledger %s is not certified by its validators as they are known here. If they have changed, propose again")
	BadReceipt = define("bad_receipt", "the receipt does not show that the root certified a commit of this attempt")
)

// Why the evidence does not justify a settlement.
var (
	CommitUnshown = define("commit_unshown", "no ledger has the root's proof of a commit, and no receipt of one was given")
	ClaimUnproved = define("claim_unproved", "%s claims to have applied the tree, but has no proof from the root, "+
		"so one of them is faulty: bring a receipt of the commit, or expel that ledger too")
	CommitUncertified = define("commit_uncertified", "nothing that the root has certified shows the commit, and a faulty ledger "+
		"could have made it up: bring a receipt, or expel %s if you doubt its word, or else commit as a guess")
	AbortedElsewhere = define("aborted_elsewhere", "it has been settled as an abort on %s, so it cannot be committed")
	AppliedElsewhere = define("applied_elsewhere", "it has been applied on %s, so it cannot be aborted")
	RootCommitted    = define("root_committed", "its root has committed it, so it cannot be aborted")
	Unheard          = define("unheard", "there is no statement from %s, which may have ended the tree: get one, or expel it too")
	Unrecorded       = define("unrecorded", "a ledger may have applied the tree and kept no record (%s)")
	StillOpen        = define("still_open", "%s could still take part in the tree: "+
		"each must expel %s, and see its deadline pass, or else accept a cut of that root which came after the tree")
	NotItsTurn  = define("not_its_turn", "it is not this ledger's turn: %s must settle the tree first")
	FenceFirst  = define("fence_first", "it is not this ledger's turn: the tree must first be fenced on %s")
	BehindFence = define("behind_fence", "the root's commit may be among the batches that a fence has held up on %s: "+
		"first settle the fenced trees whose commits have come, and then allow up to a minute for the rest to be read")
	Unwitnessed = define("unwitnessed", "a restore from a backup could still undo the other ledger's step, "+
		"since that has no witness: %s and %s must be in touch")
	NoWitness = define("no_witness", "a restore from a backup could still undo the other ledger's step, "+
		"since that has no witness: %s and a ledger that %s has not expelled must each have registered the other, and be in touch")
)

// SettledBefore refuses a tree of a root that has lost its record of an earlier one with the same id.
var SettledBefore = define("settled_before", "ledger %s has committed its part of a call with this id by a settlement, "+
	"and the root has lost that call: do not send it under a new id")

// NotOpenYet refuses a settlement on a ledger that is closed after a cut.
var NotOpenYet = define("not_open_yet", "the ledger is closed, and its cut may have lost a fence or a guess that a peer "+
	"will give back: settle the tree once it has opened")

// CommitInLine refuses a settlement or a fence of a tree whose commit only waits for its turn on a numbered log.
var CommitInLine = define("commit_in_line", "the tree of ledger %s with the serial %s is committed here already, and is applied "+
	"once that ledger's other trees on its numbered logs are decided, so settle those")
