package audit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unique"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/internal/scenario/workload"
)

// title is a cargo together with its loan, which always change in the same commit.
type title struct {
	owner, pool   unique.Handle[string]
	version, loan int64
}

func (t title) lien() bool { return t.loan != 0 }

// books are what every key has held, as far back as anything remains to be judged.
type books struct {
	genesis  workload.Genesis
	titles   *records[title] // by the cargo's key
	tariffs  *records[workload.Tariff]
	rates    *records[workload.Rate]
	inserts  *records[fingerprint] // declarations and policies, as canonical JSON
	balances map[string]*serial.Balance
	folded   map[fingerprint]serial.Amount // the balances that are not live
	created  map[string]keySet             // by ledger, the keys that exist now and did not at genesis
}

const null = "null"

func newBooks(genesis workload.Genesis) *books {
	return &books{
		genesis: genesis,
		titles: newRecords(func(key string) title {
			return title{owner: unique.Make(genesis.Value(key).(workload.Cargo).Owner)}
		}),
		tariffs:  newRecords(func(key string) workload.Tariff { return genesis.Value(key).(workload.Tariff) }),
		rates:    newRecords(func(key string) workload.Rate { return genesis.Value(key).(workload.Rate) }),
		inserts:  newRecords(func(string) fingerprint { return fingerprintOf(null) }),
		balances: map[string]*serial.Balance{}, folded: map[fingerprint]serial.Amount{}, created: map[string]keySet{},
	}
}

func (b *books) balance(key string) *serial.Balance {
	if b.balances[key] == nil {
		b.balances[key] = serial.NewBalance(key, b.settledBalance(key))
	}
	return b.balances[key]
}

func (b *books) settledBalance(key string) serial.Amount {
	if folded, ok := b.folded[fingerprintOf(key)]; ok {
		return folded
	}
	return serial.AmountOf(b.genesis.Value(key).(int64))
}

func (b *books) fold() {
	b.titles.fold()
	b.tariffs.fold()
	b.rates.fold()
	b.inserts.fold()
	for key, balance := range b.balances {
		if value, settled := balance.Fold(); settled {
			b.folded[fingerprintOf(key)] = value
			delete(b.balances, key)
		}
	}
}

// couldRead reports whether a committed read of a key could have given this value.
func (b *books) couldRead(key string, value jsontext.Value, during serial.Span) bool {
	text := workload.Canonical(value)
	switch b.genesis.Value(key).(type) {
	case int64:
		number, err := strconv.ParseInt(text, 10, 64)
		if live := b.balances[key]; live != nil {
			return err == nil && live.CouldBe(serial.AmountOf(number), during)
		}
		return err == nil && serial.AmountOf(number) == b.settledBalance(key)
	case workload.Cargo:
		return anyHasText(b.titles.during(key, during), cargoText, text)
	case workload.Tariff:
		return anyHasText(b.tariffs.during(key, during), tariffText, text)
	case workload.Rate:
		return anyHasText(b.rates.during(key, during), rateText, text)
	}
	region, plain := workload.SplitRegion(key)
	if cargo, ok := strings.CutPrefix(plain, workload.LoanKey); ok {
		if cargoKey := region.Name(workload.CargoKey + cargo); b.genesis.Value(cargoKey) != nil {
			return anyHasText(b.titles.during(cargoKey, during), loanText, text)
		}
	}
	return slices.Contains(b.inserts.during(key, during), fingerprintOf(text))
}

func anyHasText[V any](values []V, textOf func(V) string, text string) bool {
	return slices.ContainsFunc(values, func(value V) bool { return textOf(value) == text })
}

// These write values as workload.Canonical does.

func cargoText(t title) string {
	return fmt.Sprintf(`{"lien":%t,"owner":"%s","version":%d}`, t.lien(), t.owner.Value(), t.version)
}

func loanText(t title) string {
	if !t.lien() {
		return null
	}
	return fmt.Sprintf(`{"amount":%d,"borrower":"%s","pool":"%s"}`, t.loan, t.owner.Value(), t.pool.Value())
}

func tariffText(t workload.Tariff) string {
	return fmt.Sprintf(`{"bps":%d,"edition":%d,"embargoed":%t}`, t.Bps, t.Edition, t.Embargoed)
}

func rateText(r workload.Rate) string { return fmt.Sprintf(`{"rate":%d,"tick":%d}`, r.Rate, r.Tick) }
