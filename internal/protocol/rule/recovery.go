package rule

// The rules of format 6 for what a cut keeps.
const (
	RotationsOutliveCuts Rule = 6 // a rotation that has been enacted goes on waiting after a cut
	FinalBlocksKept      Rule = 6 // a cut that admits a loss may keep final blocks that have no certificates
	RejectionsBarred     Rule = 6 // a cut lists the calls that receipts show rejected in lost blocks, and those never run
	WholeCutsDoubted     Rule = 6 // after a whole cut too, a ledger takes its peers' word for what has been revoked
	UnshownSent          Rule = 6 // after its cut, a root sends each unacknowledged commit that the peer has not shown
)

// ShelvesByFounding gives each founding of a later ledger its own folder in storage. It goes by the format of its genesis.
const ShelvesByFounding Rule = 6
