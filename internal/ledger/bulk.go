package ledger

import (
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Anyone who has signed a call can send it again, and the ledger must then look up its memo, and rewrite that if the expiry
// is later. Neither is a job, so both must be cheap. A large outcome's result and trace are therefore kept apart from its
// memo, written once, and read only by the jobs that state them.

const bulkPrefix = "#b/"

func bulkKey(idKey string) string { return bulkPrefix + idKey[len(memoPrefix):] }

// setBulkAside makes a large memo small. Like a page, the bulk passes the state digest by.
func (l *ids) setBulkAside(key string, m *ledgerpb.Memo) {
	if len(m.Leaf) <= smallOutcome || m.Bulky || !l.has(rule.BulkSetAside) {
		return
	}
	outcome := memoOutcome(m)
	bulk := encode(&wire.Outcome{Result: outcome.Result, Trace: outcome.Trace})
	if len(bulk) == 0 {
		return
	}
	l.store.Store.Set(bulkKey(key), bulk)
	l.chain.BytesSinceCheckpoint += uint64(len(bulk))
	outcome.Result, outcome.Trace = nil, nil
	m.Leaf, m.Bulky = encode(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}}), true
}

// bulky reports whether the outcome that has been looked up lacks its result and its trace.
func (u *usedID) bulky() bool { return u.memo != nil && u.memo.Bulky }

// wholeOutcome is for jobs, which pay for the outcomes that they state.
func (l *ids) wholeOutcome(used *usedID) *wire.Outcome {
	if outcome := used.outcome; used.bulky() {
		bulk := decodeStored(l.store.Get(bulkKey(idKey(outcome.Signers[0], outcome.Id))), &wire.Outcome{})
		outcome.Result, outcome.Trace = bulk.Result, bulk.Trace
	}
	return used.outcome
}

// dropBulk is called when a memo is retired, or is about to be replaced by that of a retry.
func (l *ids) dropBulk(key string, m *ledgerpb.Memo) {
	if m.Bulky {
		l.store.Delete(bulkKey(key))
	}
}
