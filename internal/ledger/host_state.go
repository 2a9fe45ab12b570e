package ledger

import (
	"encoding/binary"
	"unicode/utf8"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
)

// taker gives the holds that most methods need.
type taker interface {
	Read(owner *hold.Owner, at tree.Position, key string, mode hold.Mode) (hold.Value, hold.Verdict)
	Write(owner *hold.Owner, at tree.Position, key string, value hold.Value) hold.Verdict
	AddInAnyOrder(owner *hold.Owner, at tree.Position, key string, amount int64) hold.Verdict
	AddBesideRivals(owner *hold.Owner, at tree.Position, key string, amount int64, order hold.Order) hold.Verdict
}

// table is for the rest, which no trial can take.
func (h *host) table() *hold.Table {
	h.ledger.inTurn()
	return h.ledger.holds
}

func (h *host) Get(key string, lock contract.Lock) []byte {
	if answer, replayed := h.begin('g', key); replayed {
		return answer
	}
	var value hold.Value
	verdict := hold.Granted
	if lock != contract.Unlocked && h.lockLog(key, false) {
		lock = contract.Unlocked
	}
	switch lock {
	case contract.Unlocked:
		value = h.peek(h.fullKey(key))
	case contract.ForUpdate:
		value, verdict = h.ledger.taker.Read(h.owner(), h.at, h.keyToEdit(key), hold.Exclusive)
	default:
		value, verdict = h.read(h.fullKey(key))
	}
	h.obey(verdict, key)
	record := value.JSON()
	h.end('g', key, record, 0)
	return record
}

func (h *host) Put(key string, value []byte) {
	if _, replayed := h.begin('p', key); !replayed {
		h.refuseKeyOfLog(key)
		h.checkValue(value)
		h.keepFields(key, value)
		h.obey(h.ledger.taker.Write(h.owner(), h.at, h.keyToEdit(key), hold.Record(value)), key)
		h.end('p', key, nil, len(value))
	}
}

func (h *host) Delete(key string) {
	if _, replayed := h.begin('d', key); !replayed {
		h.refuseKeyOfLog(key)
		h.keepFields(key, nil)
		h.obey(h.ledger.taker.Write(h.owner(), h.at, h.keyToEdit(key), nil), key)
		h.end('d', key, nil, 0)
	}
}

func (h *host) Scan(prefix, after string, limit int) []contract.Entry {
	answer, replayed := h.begin('s', prefix)
	if !replayed {
		if limit < 1 || limit > limits.ScanEntries {
			h.reject(contract.Failed, reason.BadScanLimit, limits.ScanEntries)
		}
		h.lockLog(prefix, true)
		base := h.segment.contract + "/"
		after = after[:min(len(after), limits.KeyBytes)] // The rest is beyond the end of any key, and so orders none.
		room := limits.TreeBytes - int(h.segment.presence.BytesUsed)
		found, verdict := h.table().Scan(h.owner(), h.at, h.fullPrefix(prefix), base+after, limit, room)
		h.obey(verdict, prefix)
		for _, each := range found {
			answer = appendField(appendField(answer, each.Key[len(base):]), each.Value.JSON())
		}
		h.end('s', prefix, answer, 0)
	}
	var entries []contract.Entry
	for len(answer) > 0 {
		var key, value []byte
		key, answer = cutField(answer)
		value, answer = cutField(answer)
		entries = append(entries, contract.Entry{Key: string(key), Value: value})
	}
	return entries
}

func (h *host) Open(key string) bool {
	answer, replayed := h.begin('o', key)
	if !replayed {
		h.refuseKeyOfLog(key)
		created, verdict := h.table().Open(h.owner(), h.at, h.fullKey(key))
		h.obey(verdict, key)
		if created {
			answer = []byte{1}
		}
		h.end('o', key, answer, 0)
	}
	return answer != nil
}

func (h *host) Add(key string, amount int64) {
	if _, replayed := h.begin('a', key); !replayed {
		h.refuseKeyOfLog(key)
		verdict := h.add(key, amount)
		h.awaitOtherBranches(verdict, key, amount)
		h.obey(verdict, key)
		h.segment.Passed = false
		h.revive(key, amount)
		h.ledger.noteRoom(h.owner(), h.fullKey(key), amount)
		h.end('a', key, nil, 0)
	}
}

func (h *host) Balance(key string) (int64, bool) {
	answer, replayed := h.begin('b', key)
	if !replayed {
		h.refuseKeyOfLog(key)
		amount, verdict := h.table().Amount(h.owner(), h.at, h.fullKey(key))
		if verdict != hold.Missing {
			h.obey(verdict, key)
			answer = binary.AppendVarint(nil, amount)
		}
		h.end('b', key, answer, 0)
	}
	amount, _ := binary.Varint(answer)
	return amount, answer != nil
}

func (h *host) owner() *hold.Owner { return &h.segment.presence.owner }

func (h *host) newestWait() *hold.Waiter { return h.owner().Waiters()[len(h.owner().Waiters())-1] }

func (h *host) fullKey(key string) string {
	if key == "" {
		h.reject(contract.Invalid, reason.EmptyKey)
	}
	return h.fullPrefix(key)
}

func (h *host) fullPrefix(prefix string) string {
	// A key is often read and then written.
	if h.lastKey != "" && h.lastKey[len(h.segment.contract)+1:] == prefix {
		return h.lastKey
	}
	full := h.segment.contract + "/" + prefix
	if len(full) > limits.KeyBytes || !utf8.ValidString(prefix) {
		h.reject(contract.Invalid, reason.BadKey, limits.KeyBytes)
	}
	h.lastKey = full
	return full
}

func (h *host) checkValue(value []byte) {
	if len(value) == 0 || len(value) > limits.ValueBytes {
		h.reject(contract.Failed, reason.BadValue, limits.ValueBytes)
	}
}

// obey returns only if a hold was granted.
func (h *host) obey(verdict hold.Verdict, key string) {
	switch verdict {
	case hold.Granted:
	case hold.Unclaimed:
		h.ledger.trial.giveUp()
	case hold.Queued, hold.Uncertain:
		h.wait = h.newestWait()
		if h.ledger.has(rule.WaitsTimed) {
			h.segment.WaitingSinceMs = h.ledger.clock.TimeMs
		}
		h.unwind()
	case hold.Insufficient:
		h.reject(contract.Insufficient, reason.TooLow, key)
	case hold.Overflow:
		h.reject(contract.Invalid, reason.TooHigh, key)
	case hold.Missing:
		h.reject(contract.NotFound, reason.NoBalance, key)
	case hold.WrongKind:
		h.reject(contract.Failed, reason.WrongKind, key)
	case hold.Unordered:
		h.reject(contract.Failed, reason.Unordered, key)
	case hold.Undecided:
		h.reject(contract.Conflict, reason.DryUndecided, key)
	case hold.Competing:
		h.reject(contract.Conflict, reason.BranchesCompete, key)
	case hold.Capped:
		h.fail(h.ledger.overloaded(reason.HoldsCapped, h.owner().Root))
	case hold.TooLarge:
		h.reject(contract.Failed, reason.TreeTooLarge, limits.TreeBytes)
	}
}
