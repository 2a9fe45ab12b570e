package ledger

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A ledger that is founded on another's state must not run that one's ids again. So a first state may list them, and each is
// then too old for good. Their outcomes stay behind, since no certificate of the new ledger could vouch for those.
//
//	#used/HASH           true      an id that had a final outcome, by the hash in its stub's key
//	#used/SUBMITTER/ID   true      the same, as a person writes it
//	#used/uuids-until    a time    every UUIDv7 of that Unix millisecond or an earlier one
//	#used/raw-ids:NAME   true      a contract that may have keys from ids that were not escaped, as facts.go explains
//	#used/cuts           a count   of the cuts so far, and one for the export, which may lack blocks too
//	#used/cuts:HEAD      a count   what that was at the last entry of a numbered log, if it was not zero
//
// Those counts keep the numbers of logs and the ids of ports' orders from being given again.
//
// After a cut, a ledger may not know all the ids that its lost blocks have used: see unlisted.go. Its export then has the line
// #used/unreconciled:PEER. No first state may have that, so operators must put the missing ids in its place.
//
// Operators compare their exports, which are of different blocks. The list therefore says nothing that changes while an idle
// ledger turns its memos into stubs, or forgets them.
const (
	// UsedPrefix begins those keys, in a first state and in the store.
	UsedPrefix         = "#used/"
	usedUUIDsKey       = UsedPrefix + "uuids-until"
	rawIDsPrefix       = UsedPrefix + "raw-ids:"
	unreconciledPrefix = UsedPrefix + "unreconciled:"
	usedCutsKey        = UsedPrefix + "cuts"
	// mostInheritedCuts leaves room in an order's id for the ledger's own.
	mostInheritedCuts = 1 << 15
)

// predecessor is what a ledger was told of the ids that were used before it was founded.
type predecessor struct {
	exists  bool
	untilMs int64
	cuts    uint32
	// These are set until the ledger has taken them over.
	hasTimers, hasPorts bool
	// oldContracts are treated as new versions of the predecessor's, since version numbers begin afresh.
	oldContracts map[string]*ledgerpb.OldContract
}

// CountsCuts reports whether a key of a first state is the one that every export has.
func CountsCuts(key string) bool { return key == usedCutsKey }

func usedKey(submitter, id string) string {
	return UsedPrefix + stubKey(submitter, id)[len(stubPrefix):]
}

func readPredecessor(store Store) (p predecessor) {
	store.Scan(UsedPrefix, "", func(string, []byte) bool { p.exists = true; return false })
	store.Scan(inheritedPrefix, "", func(string, []byte) bool { p.hasTimers = true; return false })
	store.Scan(inheritedPortPrefix, "", func(string, []byte) bool { p.hasPorts = true; return false })
	if p.exists {
		cuts, _ := binary.Uvarint(store.Get(usedCutsKey))
		p.cuts = uint32(cuts)
		p.untilMs, _ = strconv.ParseInt(string(store.Get(usedUUIDsKey)), 10, 64) // It is zero if there is none.
		p.oldContracts = map[string]*ledgerpb.OldContract{}
		store.Scan(rawIDsPrefix, "", func(key string, _ []byte) bool {
			name := strings.Clone(key[len(rawIDsPrefix):])
			p.oldContracts[name] = &ledgerpb.OldContract{Name: name}
			return true
		})
	}
	return p
}

// cutsEver counts the ledger's cuts, with those of its predecessors.
func (l *shared) cutsEver() uint32 { return l.predecessor.cuts + l.charter.Cuts }

func keysWith(store Scanner, prefix string) (keys []string) {
	store.Scan(prefix, "", func(key string, _ []byte) bool {
		keys = append(keys, strings.Clone(key))
		return true
	})
	return keys
}

func decodeExported(value []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(value))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// importOwn returns the key and the value under which a line is stored, if that is not a contract's.
func importOwn(key string, value []byte) (storedKey string, stored []byte, err error) {
	switch {
	case key == usedCutsKey || strings.HasPrefix(key, usedCutsKey+":"):
		cuts, err := strconv.ParseUint(string(value), 10, 32)
		if err != nil || cuts > mostInheritedCuts {
			return "", nil, fmt.Errorf("the value of %.200s is %.80s, which is not a count of cuts", key, value)
		}
		return strings.Replace(key, usedCutsKey+":", logCutsPrefix, 1), binary.AppendUvarint(nil, cuts), nil
	case strings.HasPrefix(key, UsedPrefix):
		storedKey, err = checkUsed(key, value)
	case strings.HasPrefix(key, AppliedPrefix):
		storedKey, err = importApplied(key, value)
	case strings.HasPrefix(key, request.TimerPrefix):
		storedKey = inheritedPrefix + key[len(request.TimerPrefix):]
		_, err = importedTimer(key, value)
	case strings.HasPrefix(key, PortPrefix):
		storedKey = inheritedPortPrefix + key[len(PortPrefix):]
		_, err = parsePortLine(key[len(PortPrefix):], value)
	default:
		return "", nil, nil
	}
	return storedKey, bytes.Clone(value), err
}

func (l *ids) usedByPredecessor(submitter, id string) bool {
	dateMs, dated := request.IDDate(id)
	return l.predecessor.exists && (dated && dateMs <= l.predecessor.untilMs || l.store.Get(usedKey(submitter, id)) != nil)
}

// checkUsed returns the key under which a line about used ids is stored.
func checkUsed(key string, value []byte) (string, error) {
	if key == usedUUIDsKey {
		return key, checkTime(key, value)
	}
	if peer, open := strings.CutPrefix(key, unreconciledPrefix); open {
		return "", fmt.Errorf("%.200s says that a cut may have lost ids, which would run again: have members look for their calls in "+
			"the history of %.80s, add a line %sSUBMITTER/ID for each, and then delete this line", key, peer, UsedPrefix)
	}
	if err := checkTrue(key, value); err != nil {
		return "", err
	}
	if name, raw := strings.CutPrefix(key, rawIDsPrefix); raw {
		return key, request.CheckName("contract", name)
	}
	submitter, id, named := strings.Cut(key[len(UsedPrefix):], "/")
	if named {
		return usedKey(submitter, id), request.CheckCallRef(&wire.CallRef{Submitter: submitter, Id: id})
	}
	if hash, err := base64.RawURLEncoding.DecodeString(submitter); err != nil || len(hash) != stubHashBytes {
		return "", fmt.Errorf("key %.200q must be %sSUBMITTER/ID, or as it was exported", key, UsedPrefix)
	}
	return key, nil
}

func checkTime(key string, value []byte) error {
	if ms, err := strconv.ParseInt(string(value), 10, 64); err != nil || ms < 0 || ms > latestTime {
		return fmt.Errorf("the value of %.200s is %.80s, which is not a time in Unix milliseconds", key, value)
	}
	return nil
}

func checkTrue(key string, value []byte) error {
	if string(value) != "true" {
		return fmt.Errorf("the value of %.200s must be true", key)
	}
	return nil
}

// unreconciledKeys names the peers that may have applied calls of which this ledger has no record.
func (l *losses) unreconciledKeys() (keys []string) {
	for _, period := range l.charter.Cut.GetUnlisted() {
		if period.Unreconciled {
			keys = append(keys, unreconciledPrefix+period.Peer)
		}
	}
	for _, p := range l.peers {
		if l.closed() && !p.isStranger() && !l.lossesWith(p).heard() {
			keys = append(keys, unreconciledPrefix+p.Peer())
		}
	}
	return keys
}

// exportUsed yields every id that must never run again.
func (e Estate) exportUsed(yield func(key string, value []byte) bool) {
	l := e.l
	untilMs := max(l.predecessor.untilMs, l.retention.LostMs)
	for _, party := range l.retention.Parties {
		untilMs = max(untilMs, party.ForgottenMs)
	}
	for _, period := range l.charter.Cut.GetUnlisted() {
		untilMs = max(untilMs, period.UntilMs)
	}
	keys := l.unreconciledKeys()
	for _, known := range l.charter.Known {
		if l.oldContract(known.Name) != nil || !l.has(rule.OldContractsNoted) && l.hasRunFormat2() {
			keys = append(keys, rawIDsPrefix+known.Name)
		}
	}
	l.store.Scan(UsedPrefix, "", func(key string, _ []byte) bool {
		if key != usedUUIDsKey && key != usedCutsKey {
			keys = append(keys, strings.Clone(key))
		}
		return true
	})
	l.store.Scan(stubPrefix, "", func(key string, value []byte) bool {
		if request.Over(&wire.Outcome{Status: decodeStub(value).status}) {
			keys = append(keys, UsedPrefix+key[len(stubPrefix):])
		}
		return true
	})
	l.store.Scan(memoPrefix, "", func(key string, _ []byte) bool {
		submitter, id := splitIDKey(key)
		if dateMs, ok := l.forgettable(id); ok && dateMs <= l.clock.TimeMs {
			untilMs = max(untilMs, dateMs)
		} else if request.Over(memoOutcome(l.readMemo(key).Memo)) {
			keys = append(keys, usedKey(submitter, id))
		}
		return true
	})
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if !yield(key, []byte("true")) {
			return
		}
	}
	if untilMs > 0 {
		yield(usedUUIDsKey, strconv.AppendInt(nil, untilMs, 10))
	}
}
