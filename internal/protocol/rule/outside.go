package rule

// The rules of format 8 for ports and timers after a cut or a new founding.
const (
	PaidCallsWait    Rule = 8 // a call that a port or a peer may have carried out in lost blocks is decided only as a split
	TimersKeepPlaces Rule = 8 // a timer's id comes from its place in the call that sets it, and not from its name
	PeersCutsHold    Rule = 8 // a peer's cut holds the timers whose firings reach that peer
)
