package ledger

// Every hop of a deal waits for a block to be decoded and checked, which takes a quarter as long as executing it. A payload's
// hash, its requests and each of its deliveries have nothing to do with each other, so they need not wait in turn.

// SideBySide is a Verifier with which Decode shares out its work. The block is the same as without.
type SideBySide struct {
	Verifier
	// Spread does some jobs in any order, and returns when all are done. A job may call it again.
	Spread func(jobs int, do func(job int))
	// Unpacked is called as soon as the block's Claims may be asked for, and must use no more of it. It is not called for a
	// payload that cannot be read.
	Unpacked func(*Block)
}

// sharedPayloadBytes is about the size from which sharing a payload out saves more time than waking the threads takes.
const sharedPayloadBytes = 16 << 10

// decoder reads one payload.
type decoder struct {
	SideBySide
	consortium []byte
	ledger     string
}

func newDecoder(consortium []byte, ledger string, size int, verifier Verifier) *decoder {
	help, lent := verifier.(SideBySide)
	if !lent {
		help = SideBySide{Verifier: verifier, Unpacked: func(*Block) {}}
	}
	if !lent || size < sharedPayloadBytes {
		help.Spread = inOrder
	}
	return &decoder{help, consortium, ledger}
}

func inOrder(jobs int, do func(job int)) {
	for job := range jobs {
		do(job)
	}
}

func (d *decoder) all(jobs ...func()) { d.Spread(len(jobs), func(i int) { jobs[i]() }) }
