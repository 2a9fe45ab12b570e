package client

import (
	"errors"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
)

// Only a ledger can say what a key may be shown, since the key may be revoked or out of scope. So a submission shares nothing
// with one of the same call under other keys. It is a stranger, which waits until that flight has ended, and is then sent for
// itself.

// publicKeys names the keys that sign a flight, or have signed its draft. It may ask an HSM, so it is not for the ledger's loop.
func (f *flight) publicKeys() string {
	var keys []byte
	add := func(key []byte) { keys = append(append(keys, byte(len(key))), key...) }
	for _, key := range f.keys {
		var own []byte
		if key != nil {
			own, _ = identity.PublicKey(key) // A key that fails here cannot sign either.
		}
		add(own)
	}
	for _, given := range f.given {
		add(given.GetPublicKey())
		add(given.GetSecond().GetPublicKey())
	}
	return string(keys)
}

var errOtherKeys = errors.New("the call was under way with other keys, and was not sent with these")

// beginStrangers follows the end of the flight that they have waited for.
func (c *calls) beginStrangers(f *flight, err error) {
	strangers := c.strangers[f]
	delete(c.strangers, f)
	_, atCut := errors.AsType[*receipt.UnacceptedError](err)
	for _, next := range strangers {
		w := next.waiters[0]
		if c.closed || atCut { // It cannot be sent, and the other flight may have committed the call.
			w.saved(nil, unknown(CodePending, c.route.ledger, errOtherKeys).about(next.draft.call))
			continue
		}
		if f.outcome != nil {
			w.after = f.outcome.Statement.Header().Height
		}
		next.rival = false
		c.add(time.Now(), next)
	}
}
