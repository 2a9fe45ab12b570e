package ledger

import (
	"maps"
	"math"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/survey"
	"harbourline.example/calltree/wire"
)

// Survey gathers what depends on a contract from a snapshot of the store, so it runs beside the ledger and changes nothing.
// Drafts and delegates are hidden even from auditors, and are included only for a validator.
func (v *View) Survey(store Scanner, contract string, forValidator bool) *wire.SurveyResponse {
	s := surveyor{v, store, contract}
	found := &wire.SurveyResponse{Timers: s.timers()}
	found.MoreRecords = !sampler{store, func(key string, stored []byte) {
		value := hold.Value(stored)
		found.Records = append(found.Records, &wire.StateEntry{Key: key, Json: value.JSON(), Balance: value.IsBalance()})
	}}.sample(contract+"/", limits.SurveyRecords)
	if forValidator {
		found.Drafts, found.Delegates = s.drafts(), s.delegates()
	}
	return found
}

type surveyor struct {
	view     *View
	store    Scanner
	contract string
}

func (s surveyor) tally() *survey.Tally { return survey.Of(s.view.Validators.Ledger, s.contract) }

func (s surveyor) timers() *wire.Uses {
	tally, prefix := s.tally(), timerKey(s.contract, "")
	count := func(key string, stored []byte) {
		set := decodeTimer(stored)
		tally.Timer(key[len(prefix):], set.Method, set.OnReject, set.Args)
	}
	last, left := "", limits.SurveyTimers
	s.store.Scan(prefix, "", func(key string, stored []byte) bool {
		left--
		if left >= 0 {
			last = key
			count(key, stored)
		}
		return left >= 0
	})
	if left < 0 {
		tally.More = true
		sampler{s.store, func(key string, stored []byte) {
			if key > last {
				count(key, stored)
			}
		}}.sample(prefix, limits.SurveyRecords)
	}
	return tally.Uses
}

func (s surveyor) drafts() *wire.Uses {
	tally, left := s.tally(), limits.SurveyDrafts
	s.store.Scan(draftPrefix, "", func(key string, stored []byte) bool {
		if left <= 0 {
			tally.More = true
			return false
		}
		left -= sampleCost(key, stored)
		call := decodeStored(decodeStored(stored, &wire.SharedDraft{}).Call, &wire.Call{})
		if tally.Owns(call.Method) && call.ExpiresMs >= s.view.TimeMs && !s.hasEnded(call) {
			tally.Draft(call)
		}
		return true
	})
	return tally.Uses
}

// hasEnded reports whether a draft has been withdrawn, or its id has been used up.
func (s surveyor) hasEnded(call *wire.Call) bool {
	store := &digestingStore{Store: scanned{scanner: s.store}, sample: func(string) {}}
	if store.Get(withdrawnKey(&request.Call{Call: call, Intent: request.Intent(call)})) != nil {
		return true
	}
	later := &shared{version: s.view.Format, chain: &ledgerpb.Chain{Height: math.MaxUint64}}
	used := (&ids{losses: &losses{&state{shared: later, store: store}}}).readMemo(idKey(call.Signers[0], call.Id))
	return used != nil && request.Over(memoOutcome(used.Memo))
}

func (s surveyor) delegates() *wire.Uses {
	tally := s.tally()
	for _, member := range slices.Sorted(maps.Keys(s.view.Delegates)) {
		byName := func(a, b *wire.Delegate) int { return strings.Compare(a.Name, b.Name) }
		for _, d := range slices.SortedFunc(slices.Values(s.view.Delegates[member]), byName) {
			if d.ExpiresMs >= s.view.TimeMs {
				tally.Delegate(member, d.Name, d.Methods)
			}
		}
	}
	return tally.Uses
}

// scanned is a snapshot as a store that has only Get.
type scanned struct {
	Store
	scanner Scanner
}

func (s scanned) Get(key string) (value []byte) {
	s.scanner.Scan(key, "", func(first string, stored []byte) bool {
		if first == key {
			value = stored
		}
		return false
	})
	return value
}
