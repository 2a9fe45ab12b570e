// Package rule names every rule of a ledger that has ever changed, with the format that brought it in.
//
// A log must replay to the headers that were certified, and validators of two releases must sign the same headers until their
// ledger switches. So an old rule is never deleted. Code asks for the new one by its name here, and compares no format itself.
package rule

// Rule is one change to what a ledger does or sends. Its value is the first format that follows it.
type Rule uint32

// In reports whether a format follows the rule.
func (r Rule) In(format uint32) bool { return format >= uint32(r) }

// The rules of format 3.
const (
	AppliedInHeads        Rule = 3 // a stream's head says how many batches have been applied
	BoundedBatches        Rule = 3 // a head and a batch have today's limits of size
	BulkSetAside          Rule = 3 // the bulk of a large outcome is stored apart from its memo
	DroppedCommits        Rule = 3 // the root records who dropped a commit
	DryRunsNoted          Rule = 3 // a dry run is noted, so that a repeat of it is known
	EscapedIDs            Rule = 3 // contracts see ids escaped, and records as they do today
	ExpelledStampsIgnored Rule = 3 // an expelled ledger's stamp counts only for a commit that is in doubt
	FatesRecorded         Rule = 3 // a participant remembers the commits and settlements of trees that it voted in
	FaultsDoubted         Rule = 3 // another ledger's fault is believed, and passed on, only as far as it can know
	FieldsOfFormat3       Rule = 3 // messages are read with the fields that format 3 added
	FullDisks             Rule = 3 // readings say when disks are full, and the ledger then refuses new work
	HeavyTreesParked      Rule = 3 // a very heavy tree is parked at the next sweep
	LateSegmentsShed      Rule = 3 // a segment that cannot finish in time is refused before it runs
	ChecksRemembered      Rule = 3 // a block says whether all its signatures passed, so that they need no second check
	Postings              Rule = 3 // every committed change to a balance is stated
	PromptWounds          Rule = 3 // an older tree wounds a younger one after one round trip
	ProvenLineage         Rule = 3 // a call that comes back to a ledger proves its place in the tree
	ReadsFollowCommits    Rule = 3 // an answer about keys or books is tied to the commits before it
	RestingCheckpoints    Rule = 3 // checkpoints are rarer on a busy ledger, and after one that was asked for
	RoomForCommits        Rule = 3 // a block applies only so many bytes for each root
	RootsUncrowded        Rule = 3 // a third ledger's trees cannot fill the stream to their root
	SaltSeeds             Rule = 3 // the salts of a block's leaves come from one seed
	ScriptConversions     Rule = 3 // Starlark has the conversions and raw_id, and today's prices
	TooOldStaysSo         Rule = 3 // an id that was too old stays so if the horizon goes back
	TreesKeepFormat       Rule = 3 // a tree notes the format in which it came, and ends under those rules
	WaitsTimed            Rule = 3 // a segment notes when it began to wait for a hold
	WorkIsMetered         Rule = 3 // decoding, applying, parking, reading pages and searching holds are paid for
)

// The rules of format 4.
const (
	ActivationsChecked   Rule = 4 // an activation may be repeated, put off or called off, and never runs another source
	ClosedTrees          Rule = 4 // an answer about a fate says when the tree can no longer come
	DependentsRetryLast  Rule = 4 // a tree that was refused for depending on funds is retried with a new priority
	DryBalancesFresh     Rule = 4 // a dry run sees what has committed to a balance that it has changed
	ElapsedTimeSent      Rule = 4 // a call says how long its tree has run
	ExactValues          Rule = 4 // contracts get whole pages of a scan, and cannot store a value that reads back differently
	FieldsKept           Rule = 4 // a replaced version of a contract cannot drop what a later one wrote
	FieldsOfFormat4      Rule = 4 // messages are read with the fields that format 4 added
	ForwardUnwinds       Rule = 4 // a Forward counts only if it still stands when the method ends
	ForwardedCallsFail   Rule = 4 // a tree fails when its answer comes from an expelled ledger
	FullStreamsHoldBack  Rule = 4 // a full stream holds back its lane, and refuses calls from any lane
	FundsWaitsEnd        Rule = 4 // a wait for funds ends early when it cannot succeed
	HandoversKept        Rule = 4 // a ledger keeps its peers' handovers
	HorizonRemembered    Rule = 4 // the ledger remembers the furthest that its horizon has reached
	LagsMeasured         Rule = 4 // a ledger measures how far each peer's clock is behind, and stamps batches for it
	LatecomersExcused    Rule = 4 // a peer that has never spoken to a ledger that joined later is not missing
	OldContractsNoted    Rule = 4 // the switch notes which contracts may have keys that were written unescaped
	OwedAcknowledgements Rule = 4 // an acknowledgement that cannot be sent stays owed
	PlannedLimits        Rule = 4 // a ledger that leaves format 1 takes from its genesis the limits that format 1 did not have
	ProvableCommits      Rule = 4 // votes carry secrets, which prove how much of a tree the root committed
	ReadingsClamped      Rule = 4 // no seat's reading stays ahead of the ledger's time, and a setback is dated
	ReadmissionsChecked  Rule = 4 // an expelled ledger comes back only as it was, and the time is noted
	RotationsChecked     Rule = 4 // one rotation waits at a time, can be called off, and cannot seat a key that has left
	SplitsAnnounced      Rule = 4 // a split is an event, and its outcome says who has not answered
	CosignersAreMembers  Rule = 4 // a co-signer who is no member is refused like any wrong signature
	UnknownTripsAreLong  Rule = 4 // a peer whose round trip is not known is given longer
	VersionsNamed        Rule = 4 // a call must name the version of a contract that has been upgraded
	WithdrawalsStand     Rule = 4 // a withdrawal bars dry runs and later attempts, whoever submitted the draft
	WithholdingNoted     Rule = 4 // a stream remembers that a message was left out of it
	Witnesses            Rule = 4 // peers witness a ledger's registrations and settlements
)

// The rules of format 5 for contracts.
const (
	ForwardReturns   Rule = 5 // Forward returns, and counts only if its method then returns with no result and no error
	WholeScans       Rule = 5 // a scan misses no record, and shows each as it is when the loop reaches it
	TypesJudged      Rule = 5 // a type that would lose a field in JSON is never written, and no other is suspected of that
	FailedRulesShown Rule = 5 // a rule for reading that fails is an error, and not a denial
	CutReasonsMarked Rule = 5 // a contract's reason that is too long says that it has been cut
	RawIDsLocated    Rule = 5 // keys from ids that were not escaped are looked for only where governance says that they are
)

// The rules of format 5.

const Cuts Rule = 5 // a ledger keeps records of its commits, and can go on by a cut or accept a peer's

const SettlementsChecked Rule = 5 // a settlement carries other ledgers' statements, and a settled commit keeps its id

// AnySize lets a ledger and its peers have 4 to 31 validators, where they had to have seven.
const AnySize Rule = 5
const Observers Rule = 5      // governance admits those who follow the ledger without a seat
const EnactedFormats Rule = 5 // a proposal raises the format, and headers state it; readings no longer do either

const FieldsOfFormat5 Rule = 5 // messages are read with the fields that format 5 added

const OpenProposals Rule = 5 // a proposal may have many changes, and stays open until it expires or its subjects change

const Sites Rule = 5 // a ledger keeps its validators' sites

const MembersStored Rule = 5 // members are keys of the store, so that a checkpoint writes only those that have changed

const AgesLent Rule = 5 // a tree that waits for funds lends its age to those that it waits for

const BranchesTakeTurns Rule = 5 // parallel branches that compete for a balance take turns at it in a retry

const CallsCarryFormat Rule = 5 // a call says which format all the ledgers on its way from the root have

const HiddenNotJudged Rule = 5 // a dry run does not judge a balance that none of its signers may read

const RejectionsKept Rule = 5 // the withdrawal of a rejected call keeps that rejection
// Farewells lets a validator leave its last votes beside its key. An earlier binary would vote again without withdrawing them.
const Farewells Rule = 5

// FieldsOfFormat6 has messages read with the fields that format 6 added. Its other rules are in the files beside this one.
const FieldsOfFormat6 Rule = 6

// FieldsOfFormat7 has messages read with the fields that format 7 added. Its other rules are in the files beside this one.
const FieldsOfFormat7 Rule = 7

// FieldsOfFormat8 has messages read with the fields that format 8 added. Its other rules are in the files beside this one.
const FieldsOfFormat8 Rule = 8
