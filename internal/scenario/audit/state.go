package audit

import (
	"errors"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/internal/scenario/workload"
)

// keySet sums up a set of keys, so that two large sets can be compared without holding either.
type keySet struct {
	count int
	sum   fingerprint
}

func (s keySet) with(key string) keySet    { return keySet{s.count + 1, s.sum + fingerprintOf(key)} }
func (s keySet) without(key string) keySet { return keySet{s.count - 1, s.sum - fingerprintOf(key)} }

// note records that a key which the genesis lacks has been created, or deleted again.
func (b *books) note(key string, exists bool) {
	if ledger := workload.LedgerOf(key); exists {
		b.created[ledger] = b.created[ledger].with(key)
	} else {
		b.created[ledger] = b.created[ledger].without(key)
	}
}

// expectedKeys is a ledger's keys at the end, apart from the balances of zero, which a state file may leave out.
func (b *books) expectedKeys(ledger string) keySet {
	keys := b.created[ledger]
	for key := range b.genesis.Keys(ledger) {
		if _, isBalance := b.genesis.Value(key).(int64); !isBalance || b.settledBalance(key) != (serial.Amount{}) {
			keys = keys.with(key)
		}
	}
	return keys
}

// untouchedCargo is a quick way to pass the cargoes that no commit has written, which may be a hundred million.
func (b *books) untouchedCargo(key string, value jsontext.Value) bool {
	first, isCargo := b.genesis.Value(key).(workload.Cargo)
	_, folded := b.titles.folded[fingerprintOf(key)]
	return isCargo && !folded && b.titles.live[key] == nil &&
		string(value) == `{"owner":"`+first.Owner+`","lien":false,"version":0}`
}

// CheckState compares the state after the run with what the history comes to. It must follow Finish.
func (a *Auditor) CheckState(state *jsonl.Reader) error {
	found := map[string]keySet{}
	for {
		var line struct {
			Key   string         `json:"key"`
			Value jsontext.Value `json:"value"`
		}
		if err := state.Read(&line); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if !a.books.untouchedCargo(line.Key, line.Value) && !a.books.couldRead(line.Key, line.Value, serial.Span{}) {
			a.wrong("wrong final state", "%s is %s", line.Key, line.Value)
		}
		if ledger := workload.LedgerOf(line.Key); string(line.Value) != "0" {
			found[ledger] = found[ledger].with(line.Key)
		}
	}
	for _, ledger := range a.workload.Genesis.Ledgers() {
		if expected := a.books.expectedKeys(ledger); found[ledger] != expected {
			a.wrong("wrong final state", "%s has %d keys, and not the right %d", ledger, found[ledger].count, expected.count)
		}
	}
	return nil
}
