package blockpath

import "time"

// On a full machine, all followers are slow. Most do no harm, since five others make their ledgers' certificates. But a ledger
// with three slow followers goes at the pace of the quickest of them, and that one should have the cores first.

// neededFor is how long a follower counts as needed after its ledger has waited for it.
const neededFor = time.Second

// noteNeeded is called once a block has been certified. The ledger has waited for this validator if its share was late, and is
// in the certificate all the same. A lying leader can sway that, but gains only a change in this validator's priority.
func (c *certifier) noteNeeded(r *round) {
	if c.seat >= 0 && r.certificate.GetSigners()&(1<<c.seat) != 0 && r.at.Sub(r.seen) > greatestGap+2*c.pace.trip {
		c.neededUntil = c.now.Add(neededFor)
	}
}
