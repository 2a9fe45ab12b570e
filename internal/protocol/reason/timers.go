package reason

// Why a timer could not be set or removed.
var (
	NoTimers       = define("no_timers", "timers need ledger %s to be in format 7")
	BadTimerName   = define("bad_timer_name", "a timer's name must be 1 to %s bytes of UTF-8 text")
	BadTimerTime   = define("bad_timer_time", "the time of the timer %s is not between the years 1970 and 9999")
	TimerTooLarge  = define("timer_too_large", "the timer %s may have at most %s bytes of arguments and %s parties")
	TooManyTimers  = define("too_many_timers", "contract %s has its limit of timers, which is %s in all and %s for one submitter")
	TimerMayRepeat = define("timer_may_repeat", "ledger %s has not heard %s since its cut, and this call may have set the timer "+
		"before; if it has not fired there, make the call under a new UUIDv7, or see `propose timers --unheard`")
	NoTimer = define("no_timer", "there is no timer %s: it has fired, or was removed, or was never set")
)

// Why a timer has not fired.
var (
	TimerRemoved = define("timer_removed", "the timer %s was removed or set again just as it fell due")
	TimerUnfit   = define("timer_unfit", "version %s of the contract has no method %s that takes the timer's arguments")
	TimerInDoubt = define("timer_in_doubt",
		"ledger %s has lost blocks in which this timer may have fired, so it waits until its contract sets it again or removes it, "+
			"or `propose timers` says whether it has")
	TimerHeld = define("timer_held",
		"lost blocks may have removed this timer, so it is held until its contract sets it again or `propose timers %s` releases it")
	TimerAwaitsPeer = define("timer_awaits_peer",
		"ledger %s has had a cut, which may have lost a payment, so this timer is held until `propose timers %s` releases it")
)

// Why held timers were not released.
var (
	OtherHold   = define("other_hold", "the ledger has held or released timers since the proposal was made")
	NotHeld     = define("not_held", "%s is not the beginning of contract/name for timers that are held")
	TooManyKept = define("too_many_kept", "at most %s prefixes of timers can stay held")
)

// Why the operators' word on timers in doubt was not taken.
var (
	NotInDoubt   = define("not_in_doubt", "%s is not the contract/name of a timer that is in doubt")
	TimerInUse   = define("timer_in_use", "a deal that is undecided has locked the timer %s")
	NamedTwice   = define("named_twice", "%s and %s can stand for the same timer")
	TooManyNamed = define("too_many_named", "a proposal can name at most %s timers or prefixes, of at most %s bytes")
	NotUnheard   = define("not_unheard", "no timer waits for word from %s, or its lost deals have yet to be reconciled")
)

// Why one of Starlark's functions for dates and numbers failed.
var (
	ScriptYear      = define("script_year", "%s: %s: a time must be in Unix milliseconds, and between the years 1 and 9999")
	ScriptAddend    = define("script_addend", "%s: sum: got %s, want int")
	ScriptPad       = define("script_pad", "%s: pad: the number must not be negative and must fit the width, which is at most %s")
	ScriptRounding  = define("script_rounding", "%s: divide: the rounding must be half_even, half_up, down, up, floor or ceiling")
	ScriptNoDivisor = define("script_no_divisor", "%s: divide: division by zero")
)
