package limits

// Timers.
const (
	TimerNameBytes  = 256
	TimerArgsBytes  = 4 << 10
	TimerMarksBytes = 32              // of digests, by which a firing shows its timer's terms
	LatestTimerMs   = 253402300799999 // the end of the year 9999

	Timers          = 1_000_000 // of one contract
	SponsoredTimers = 250_000   // of those, that one submitter's calls have led to
	TimerUnitBytes  = 512       // a timer counts once more against both for each so many bytes

	FiringsPerSecond = 3000 // on one ledger, in a second of active time
	Firings          = 2000 // of one contract that are undecided
	FiringsOfALine   = 300  // that a line may have even so. That is more than one submitter can fill of a shared line
	// TimerPace is how many times faster than active time the timers' clock may catch up. An idle ledger needs 4 to keep up.
	TimerPace = 10

	FirstTimerRetryMs = 250 // after a refusal, doubling with each
	LastTimerRetryMs  = 30_000
	RefusalPauseMs    = 2 // by which each refusal of a retry puts off the next in its line

	TimersInSharedLines = 256 // of one submitter's in a contract. The rest have lines of their own
	TimerLines          = 512 // of one contract
	FreshTimersMs       = 500 // for which a timer may pass a crowd that fell due before it

	// A timer is chained if a firing has set it. No member has paid for that with a call.
	ChainGapMs       = 1000    // before a chained timer can fire
	ChainedAtOnce    = 250_000 // firings of one contract's chained timers
	ChainedPerSecond = 100     // and after that
)

// KeptTimerPrefixes is how many exceptions a release of held timers may have, and how many names a verdict may.
const KeptTimerPrefixes = 1000
