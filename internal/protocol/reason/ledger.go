package reason

// Why a call did not start.
var (
	NotAMember     = define("not_a_member", "signer %s is not a member")
	OtherKey       = define("other_key", "signer %s is not a member of ledger %s under the key that signed")
	KeyChanging    = define("key_changing", "signer %s is changing its key, and ledger %s does not accept the one that signed")
	CallExpired    = define("call_expired", "the call expired %s ms ago")
	ExpiresTooLate = define("expires_too_late", "the call expires more than %s hours ahead")
	TooManyTrees   = define("too_many_trees", "%s trees are in flight")
	NoContract     = define("no_contract", "ledger %s has no contract %s")
	NoMethod       = define("no_method", "contract %s has no method %s")
	CallerBarred   = define("caller_barred", "%s may not call this method")
	SignersBarred  = define("signers_barred", "a call signed by %s may not call this method")
	ClocksDiffer   = define("clocks_differ", "the time of ledger %s is far ahead of that of ledger %s")
	CallTooLate    = define("call_too_late", "the call came after the tree's deadline")
	FalseCall      = define("false_call", "ledger %s sent a call that does not fit what is known of its tree")
	Misplaced      = define("misplaced", "two calls to ledger %s disagree about their order in the tree")
	FalseFailure   = define("false_failure", "ledger %s reported a failure that it cannot know of")
	EarlyResult    = define("early_result", "ledger %s answered while a call beneath it was still running")
)

// A ledger has no room, or cannot reach another.
var (
	QueueFull      = define("queue_full", "too much of %s's work is waiting for a block")
	StreamFull     = define("stream_full", "the stream to %s is full")
	HoldsCapped    = define("holds_capped", "trees rooted at %s hold too much here")
	Unregistered   = define("unregistered", "ledger %s has not registered ledger %s")
	Expelled       = define("expelled", "ledger %s has expelled ledger %s")
	NoAnswer       = define("no_answer", "ledger %s gets no answer from ledger %s")
	NeverHeard     = define("never_heard", "ledger %s gets no answer from ledger %s, which may not have registered it")
	Stranded       = define("stranded", "%s is held by a tree whose root is out of reach: ledger %s gets no answer from ledger %s")
	DeadlinePassed = define("deadline_passed", "the tree was not decided by its deadline")
)

// A tree met the state, or another tree.
var (
	TooLow          = define("too_low", "%s is too low")
	TooHigh         = define("too_high", "%s would pass 2^63-1")
	NoBalance       = define("no_balance", "there is no %s")
	WrongKind       = define("wrong_kind", "%s is used both as a record and as a balance")
	Unordered       = define("unordered", "two branches of the tree touch %s, and no call or awaited result orders them")
	DryUndecided    = define("dry_undecided", "what a dry run finds in %s depends on an undecided tree")
	FundsDepend     = define("funds_depend", "whether %s suffices depends on other trees")
	CannotTakeTurns = define("cannot_take_turns", "parallel branches compete for %s, and one has come by a ledger of format 4, "+
		"so they cannot take turns until that has switched")
	OrderDepends    = define("order_depends", "whether the funds suffice for the parallel branches depends on other trees")
	BranchesCompete = define("branches_compete", "parallel branches compete for %s, and will take turns when the call is sent again")
	Wounded         = define("wounded", "an older tree needs %s")
)

// A method broke a rule or a limit.
var (
	Panicked          = define("panicked", "the contract panicked")
	PanickedWith      = define("panicked_with", "the contract panicked: %s")
	NotDeterministic  = define("not_deterministic", "the contract is not deterministic: it did something else when it was run again")
	AfterForward      = define("after_forward", "the method used its context after Forward, for example in a deferred function")
	ResultTooLarge    = define("result_too_large", "the result is larger than %s bytes")
	ArgumentsTooLarge = define("arguments_too_large", "the arguments for %s are larger than %s bytes")
	TooManyOperations = define("too_many_operations", "the method does more than %s operations")
	TreeTooLarge      = define("tree_too_large", "the tree uses more than %s bytes on one ledger")
	TooManySegments   = define("too_many_segments", "the tree runs more than %s segments on one ledger")
	TreeTooDeep       = define("tree_too_deep", "the tree is more than %s calls deep")
	TooManyCalls      = define("too_many_calls", "the method starts more than %s calls")
	NotAMethod        = define("not_a_method", `"%s" is not of the form ledger/contract.method`)
	NotStarted        = define("not_started", "the method waits for a call that it has not started")
	BadName           = define("bad_name", `%s "%s" must be 1 to %s letters, digits, - or _`)
	BadCode           = define("bad_code", `a contract cannot reject with the code "%s": %s`)
	BadScanLimit      = define("bad_scan_limit", "a scan's limit must be from 1 to %s")
	EmptyKey          = define("empty_key", "a key is empty")
	BadKey            = define("bad_key", "a key must be UTF-8, and at most %s bytes with its contract's name")
	BadValue          = define("bad_value", "a value must be from 1 to %s bytes")
	FieldsNotObjects  = define("fields_not_objects", "a forwarded call's result and the fields added to it must be JSON objects")
	FieldRepeated     = define("field_repeated", `a forwarded call's result and the fields added to it both have "%s"`)
)

// Why a query, or a part of one, was not answered.
var (
	QueryExpired   = define("query_expired", "the query expired %s ms ago")
	AnswerTooLarge = define("answer_too_large", "the answer is larger than %s bytes")
	ReadBarred     = define("read_barred", "%s may not read %s")
)

// Why a proposal was not enacted.
var (
	ProposalUsed    = define("proposal_used", "proposal number %s has been used; the next is %s")
	ProposalEarly   = define("proposal_early", "proposal number %s must wait for number %s")
	ProposalExpired = define("proposal_expired", "the proposal expired at %s")
	ProposalLasts   = define("proposal_lasts", "the proposal would stay open for more than %s days")
	ChangedSince    = define("changed_since", "%s has changed since this was proposed, so propose it again")
	CutSince        = define("cut_since", "the ledger has had a cut since this was proposed, so propose it again")
	OtherEra        = define("other_era", "it was proposed before the ledger's latest cut or switch of format, "+
		"or by an earlier release, so propose it again")
	VersionSkipped    = define("version_skipped", "a cut may have lost versions of contract %s, so a new one needs a number over %s")
	NoValidator       = define("no_validator", "there is no validator, newcomer or observer %s")
	NoChange          = define("no_change", "the proposal changes nothing")
	NegativeRetention = define("negative_retention", "the retention of ids is negative")
	BadMemberKey      = define("bad_member_key", "the key of member %s is neither a sound Ed25519 key nor a compressed P-256 one")
	BadOldKey         = define("bad_old_key", "the old key of member %s must be one that it has now, and go with a new one")
	NoMember          = define("no_member", "there is no member %s to remove")
	NoSeat            = define("no_seat", "there is no seat %s")
	BadValidators     = define("bad_validators",
		"the validators would not be seven with distinct, sound names and keys, and addresses of the form host:port")
	OwnPeer        = define("own_peer", "a ledger cannot register itself")
	Registered     = define("registered", "ledger %s is registered already, at epoch %s")
	NotExpelled    = define("not_expelled", "ledger %s has not been expelled, so only it may decide its trees")
	NoTree         = define("no_tree", "no tree of ledger %s with the serial %s is in doubt here")
	NeverVoted     = define("never_voted", "the tree never finished on this ledger, so it can only be aborted")
	VersionExists  = define("version_exists", "contract %s has a version %s already; deploy this source under a new number")
	DoesNotCompile = define("does_not_compile", "the source of contract %s does not compile")
)
