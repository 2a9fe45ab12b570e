package reason

// Why a tree was refused around a cut.
var (
	Closed = define("closed", "ledger %s has been recovered, and takes no calls until its peers have accepted that")
	CutOff = define("cut", "ledger %s was recovered while the call was undecided")
)

// Why a cut was not accepted.
var (
	BadCut         = define("bad_cut", "the cut is malformed, or is not signed by a majority of the validators known here")
	OtherSuccessor = define("other_successor", "this cut of ledger %s has been accepted already, or a rival that it must supersede")
	CutIsBehind    = define("cut_is_behind", "ledger %s is known here at epoch %s, so it must sign another cut, which ends that one")
)

// LostUnderID is all that a root can say of a call whose id is that of a commit which it has lost.
var LostUnderID = define("lost_under_id", "a call with this id committed and other ledgers have kept it, but ledger %s has "+
	"lost it in a cut, and cannot tell whether it was this one; it will not run again, so look there before you agree it afresh")

// What a ledger cannot tell after a cut that went back further than some ledger's records.
var (
	Unreconciled = define("unreconciled", "ledger %s has lost calls in a cut and cannot list them, so this id may have committed "+
		"on other ledgers; it will not run until %s has looked there, and has said what it found with `calltree reconcile`")
	MaybeSplit = define("maybe_split", "the call committed, but ledger %s has lost blocks of that time in a cut, and with them "+
		"any part that it had; look for that part there")
	BadReconciliation = define("bad_reconciliation", "a reconciliation has only cut, which must be %s, committed, which is a list "+
		"of ids, and more")
)
