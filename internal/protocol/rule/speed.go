package rule

// The rules of format 7 for fast execution.
const (
	Forecasts         Rule = 7 // a reader behind a waiting writer goes on with what that will write, and votes once it has the lock
	IndependentInputs Rule = 7 // each input has its own random numbers, and each of a block's calls its own age
	PeersGreeted      Rule = 7 // an idle ledger measures the round trip to each peer before any tree needs it
)

// The rules of format 7 for what validators send each other.
const (
	OpenSlots         Rule = 7 // distant validators vote in several slots at once, and anticipate several blocks
	AnticipatedShares Rule = 7 // a validator sends its own ledger the share of a block that is not final yet
	PlacedLeaders     Rule = 7 // leaders are chosen by distance, and hand the lead over themselves
	Handicaps         Rule = 7 // seats tell each other how long they would hold blocks up, and one that limps does not lead
	ToldShedding      Rule = 7 // a validator tells the others while it sheds load
	CopiedChanges     Rule = 7 // a validator that has been away may ask for only what later checkpoints have changed
	PackedBatches     Rule = 7 // batches travel compressed from one ledger to another
	TighterBlocks     Rule = 7 // a leader compresses its blocks with an encoder that finds more, and they expand as before
)

// The rules of format 8 for what validators send each other.
const (
	QuietShares   Rule = 8 // a distant validator sends its share only to the seats that will join it
	QuietVotes    Rule = 8 // it sends its votes only to the leader, and to the seats that have lately made a quorum
	ToldHoldUps   Rule = 8 // a seat tells the leader how long their link holds each block up
	ToldOverloads Rule = 8 // a validator that sheds load also says whether its oldest call can still be on time
)
