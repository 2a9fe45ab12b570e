package rule

// The rules of format 8 for timers, and for retries that kept them waiting.
const (
	TimersInLines     Rule = 8 // first firings, retries, rationed timers and a member's crowd of timers wait in separate lines
	TimersKeepTurns   Rule = 8 // a refused timer keeps its age and its turns itself, and is queued anew when the time is set back
	TimersToldParties Rule = 8 // only a timer's parties hear of it, also when it is replaced, and nobody else hears who they are
	LateHoldersAge    Rule = 8 // a call that misses its deadline after it may have had a lock loses its age
)
