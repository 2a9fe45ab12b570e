package workload

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ops/jsonl"
)

// The largest first state that a workload may ask for.
const (
	MaxRecords = 1_000_000_000 // accounts, or cargoes, in one region
	MaxRegions = 64
)

// Cargo is the record of a cargo.
type Cargo struct {
	Owner   string `json:"owner"`
	Lien    bool   `json:"lien"`
	Version int64  `json:"version"`
}

// Tariff is the record of a country's tariff.
type Tariff struct {
	Bps       int64 `json:"bps"`
	Embargoed bool  `json:"embargoed"`
	Edition   int64 `json:"edition"`
}

// Rate is the record of a currency's rate.
type Rate struct {
	Rate int64 `json:"rate"`
	Tick int64 `json:"tick"`
}

// Genesis is the scenario's first state. A value in it is a Cargo, a Tariff, a Rate, or an int64 for a balance.
type Genesis struct {
	Accounts int `json:"accounts"`         // in each region
	Cargoes  int `json:"cargoes"`          // in each region
	Regions  int `json:"regions,omitzero"` // zero means one
	// Balances gives some balances another first value.
	Balances map[string]int64 `json:"-"`
}

const accountBalance = int64(1e13)

var firstRates = map[string]int64{"EUR": 920_000, "SGD": 1_340_000, "JPY": 1_500_000}

// fixedState is the keys of one region that do not depend on the number of accounts and cargoes.
var fixedState = func() map[string]any {
	state := map[string]any{}
	fill := func(prefix string, names []string, value any) {
		for _, name := range names {
			state[prefix+name] = value
		}
	}
	fill(TariffKey, Countries, Tariff{Bps: 250})
	fill(DutyKey, Countries, int64(0))
	fill(CapacityKey, Insurers, int64(1e15))
	fill(PremiumsKey, Insurers, int64(0))
	fill(PositionKey, Currencies, int64(1e15))
	fill(FundsKey, Pools, int64(1e15))
	fill(LineKey, Institutions, int64(1e14))
	for currency, rate := range firstRates {
		state[RateKey+currency] = Rate{Rate: rate}
	}
	return state
}()

// Check says what is wrong with the sizes.
func (g Genesis) Check() error {
	return cmp.Or(
		within("accounts", g.Accounts, 1, MaxRecords),
		within("cargoes", g.Cargoes, 0, MaxRecords),
		within("regions", g.Regions, 0, MaxRegions),
	)
}

func within[T int | int64 | float64](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, and must be from %v to %v", name, value, low, high)
}

// Ledgers names the ledgers of every region.
func (g Genesis) Ledgers() []string {
	var ledgers []string
	for region := range Region(max(g.Regions, 1)) {
		for _, kind := range Kinds {
			ledgers = append(ledgers, region.Name(kind))
		}
	}
	return ledgers
}

// Has reports whether there is such a region.
func (g Genesis) Has(region Region) bool { return int(region) < max(g.Regions, 1) }

// Value is the first value of a key, or nil if there is no such key at genesis.
func (g Genesis) Value(key string) any {
	if balance, ok := g.Balances[key]; ok {
		return balance
	}
	region, key := SplitRegion(key)
	if !g.Has(region) {
		return nil
	}
	if rest, ok := strings.CutPrefix(key, BalanceKey); ok {
		if account, currency, _ := strings.Cut(rest, "/"); g.HasAccount(account) && slices.Contains(Currencies, currency) {
			return accountBalance
		}
	}
	if rest, ok := strings.CutPrefix(key, CargoKey+"c"); ok {
		if number, ok := decimal(rest); ok && number < g.Cargoes {
			return Cargo{Owner: Account(number % g.Accounts)}
		}
	}
	return fixedState[key]
}

// HasAccount reports whether each region has an account of this name.
func (g Genesis) HasAccount(account string) bool {
	institution, digits, _ := strings.Cut(account, ":")
	number, ok := decimal(digits)
	return ok && number < g.Accounts && institution == signer(number)
}

// Keys yields every key that a ledger has at genesis.
func (g Genesis) Keys(ledger string) iter.Seq[string] {
	region, kind := SplitRegion(ledger)
	return func(yield func(string) bool) {
		for n := 0; kind == Cash && n < g.Accounts*len(Currencies); n++ {
			if !yield(region.Name(BalanceKey + Account(n/len(Currencies)) + "/" + Currencies[n%len(Currencies)])) {
				return
			}
		}
		for n := 0; kind == Title && n < g.Cargoes; n++ {
			if !yield(region.Name(CargoKey + cargoName(n))) {
				return
			}
		}
		for _, key := range slices.Sorted(maps.Keys(fixedState)) {
			if LedgerOf(key) == kind && !yield(region.Name(key)) {
				return
			}
		}
	}
}

func cargoName(number int) string { return "c" + strconv.Itoa(number) }

// WriteState writes a ledger's first state as a state file.
func (g Genesis) WriteState(ledger string, w io.Writer) error {
	out := jsonl.NewWriter(w)
	var line struct {
		Key   string `json:"key"`
		Value any    `json:"value"`
	}
	for line.Key = range g.Keys(ledger) {
		line.Value = g.Value(line.Key)
		if !out.Write(&line) {
			break
		}
	}
	return out.Flush()
}
