package reason

// Why a tree was refused around a cut.
var (
	Closed = define("closed", "ledger %s has been recovered, and takes no calls until its peers have accepted that "+
		"and its operators have reopened it")
	CutOff = define("cut", "ledger %s was recovered while the call was undecided")
)

// ContractStopped refuses a call or a read that would run a version which a cut has brought back.
var ContractStopped = define("contract_stopped",
	"ledger %s had replaced version %s of contract %s before its cut, and its operators have yet to propose the successor again")

// RejectedBeforeCut is for a call that a cut has barred.
var RejectedBeforeCut = define("rejected_before_cut", "the call was rejected or withdrawn in a block that %s has since lost")

// WithdrawalNoted is a closed ledger's answer to a withdrawal.
var WithdrawalNoted = define("withdrawal_noted",
	"ledger %s will not run the call, but is closed after a cut: ask again once it is open, as a lost block may have committed it")

// Why a cut was not accepted.
var (
	BadCut         = define("bad_cut", "the cut is malformed, or is not signed by a majority of the validators known here")
	OtherSuccessor = define("other_successor", "this cut of ledger %s has been accepted already, or a rival that it must supersede")
	CutIsBehind    = define("cut_is_behind", "ledger %s is known here at epoch %s, so it must sign another cut, which ends that one")

	CutByReplacedKeys = define("cut_by_replaced_keys",
		"ledger %s has gone on to epoch %s, and fewer than %s of those validators have signed the cut: its keys may have been stolen")
)

// Unconfirmed refuses whoever would read a ledger, and has no seat.
var Unconfirmed = define("unconfirmed", "ledger %s has been recovered, and is closed to all but its validators "+
	"until their operators have enacted `propose reopen`")

// Why a ledger is not reopened.
var (
	Unanswered     = define("unanswered", "the ledger has yet to hear from %s, which may know of a grant that was taken away")
	OtherInventory = define("other_inventory",
		"the ledger's grants or held trees have changed since this was proposed: propose it again")
	UnheardGuess = define("unheard_guess",
		"a held tree may have been aborted by %s, which has not answered, so this must be a guess")
)
