package ledger

import (
	"math/bits"

	"harbourline.example/calltree/wire"
)

// fullForMs is how long a reading that says that disks are full is believed. A leader could otherwise repeat old ones.
const fullForMs = 5000

// disksFull reports whether an honest seat says that there is no room for more work.
//
// A validator that is short of space takes no new calls. But the calls that wait in the ledger's queues, and those that
// other ledgers send, may write far more than any reserve, and a validator cannot refuse them by itself: every one must
// execute a block alike. So it says so in its readings, and the ledger refuses them.
func (l *Ledger) disksFull(readings []*wire.Reading) bool {
	var seats uint
	for _, reading := range readings {
		if !reading.DiskFull || reading.TimeMs < l.clock.TimeMs-fullForMs {
			continue
		}
		if seat := l.charter.Validators.Seat(reading.Signature.GetPublicKey()); seat >= 0 {
			seats |= 1 << seat
		}
	}
	return bits.OnesCount(seats) > l.charter.Validators.Faulty()
}
