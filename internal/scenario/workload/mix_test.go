package workload_test

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/seven"
)

type arguments struct {
	Cargo, Seller, Buyer, Payer, Payee, Currency, Insurer, Via string
	Price, Amount, Advance                                     int64
}

func generate(t *testing.T, name string, change func(*workload.Mix)) *workload.Workload {
	t.Helper()
	mix, err := workload.Lookup(name)
	if err != nil {
		t.Fatal(err)
	}
	change(&mix)
	w, err := mix.Generate()
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func lines(t *testing.T, w *workload.Workload) (all []*workload.Line) {
	t.Helper()
	for line, err := range w.Lines {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, line)
	}
	return all
}

func eachDeal(t *testing.T, w *workload.Workload, visit func(line *workload.Line, method string, args arguments)) {
	t.Helper()
	for _, line := range lines(t, w) {
		if _, method := workload.SplitRegion(line.Call); workload.IsDeal(method) {
			var args arguments
			if err := json.Unmarshal(line.Args, &args); err != nil {
				t.Fatal(err)
			}
			visit(line, method, args)
		}
	}
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want/10 {
		t.Errorf("%s is %.4f, want about %.4f", what, got, want)
	}
}

func TestTheStandardMixHasTheScenariosShape(t *testing.T) {
	w := generate(t, "standard", func(m *workload.Mix) { m.Rate, m.Duration = 1000, 100*time.Second })
	counts, payers, firstMs := map[string]float64{}, map[string]float64{}, map[string]float64{}
	eachDeal(t, w, func(line *workload.Line, method string, args arguments) {
		counts["deals"]++
		counts[method]++
		payer, amount := cmp.Or(args.Buyer, args.Payer), max(args.Price, args.Amount)
		since, used := firstMs[args.Cargo]
		switch {
		case args.Currency == workload.USD, args.Advance != 0 && args.Advance != args.Price*8/10:
			t.Fatalf("wrong terms: %s", line.Args)
		case method == workload.Repay:
			if !used || line.AtMs-since < 4999 {
				t.Fatalf("%s repays too early", line.ID)
			}
			return
		case payer == cmp.Or(args.Seller, args.Payee), amount < 1e4, amount > 1e7, used && line.AtMs-since > 50.001:
			t.Fatalf("wrong parties, amount or cargo: %s", line.Args)
		case used:
			counts["second offers"]++
		case args.Cargo != "":
			firstMs[args.Cargo] = line.AtMs
		}
		if payers[payer]++; method == workload.Sell && args.Insurer != "" {
			counts["insured"]++
		}
		if amount < 1e5 {
			counts["small"]++
		}
	})
	for _, line := range lines(t, w) {
		if !workload.IsDeal(line.Call) {
			counts[cmp.Or(line.Call, "reads")]++
		}
	}
	for what, want := range map[string]float64{
		"deals": 100_000, workload.Sell: 50_000, "insured": 20_000, workload.Remit: 30_000, workload.Finance: 15_000,
		workload.Repay: 5000, "second offers": 500, "small": 95_000 / 3, "reads": 10_000,
		workload.SetRate: 3000, workload.SetTariff: 20,
	} {
		near(t, what, counts[what], want)
	}
	ranked := slices.Sorted(maps.Values(payers))
	slices.Reverse(ranked)
	const harmonic = 12.09 // of 100,000
	near(t, "the first payer's deals", ranked[0], 95_000/harmonic)
	near(t, "the fourth payer's deals", ranked[3], 95_000/harmonic/4)
	if w.Genesis.Cargoes != len(firstMs) {
		t.Errorf("the genesis has %d cargoes for %d", w.Genesis.Cargoes, len(firstMs))
	}
}

func TestRegionsShareSomeDeals(t *testing.T) {
	w := generate(t, "standard", func(m *workload.Mix) { m.Regions, m.Duration = 3, 5*time.Second })
	counts := map[string]float64{}
	eachDeal(t, w, func(line *workload.Line, _ string, args arguments) {
		home, _ := workload.SplitRegion(line.Call)
		counts[home.Name("cash")]++
		if abroad, _ := workload.SplitRegion(args.Via); args.Via != "" && abroad != home {
			counts["abroad"]++
		}
	})
	for what, want := range map[string]float64{"cash": 5000, "cash-2": 5000, "cash-3": 5000, "abroad": 4500} {
		near(t, what, counts[what], want)
	}
}

func TestBurstsKeepTheMeanRate(t *testing.T) {
	deals, inGaps := 0.0, 0.0
	eachDeal(t, generate(t, "bursts", func(m *workload.Mix) { m.Duration = 4 * time.Second }),
		func(line *workload.Line, _ string, _ arguments) {
			if deals++; math.Mod(line.AtMs, 2000) > 550 {
				inGaps++
			}
		})
	if near(t, "deals", deals, 12_000); inGaps > 0 {
		t.Errorf("%v deals fall between bursts", inGaps)
	}
}

func TestEveryNamedMixRepeatsAndReadsBack(t *testing.T) {
	example := strings.NewReplacer("SITE", "virginia", "LEDGER", "cash", "PEER", "fx", "HOW", "forge")
	for _, named := range workload.Catalogue {
		t.Run(named.Usage, func(t *testing.T) {
			file := func(seed uint64) string {
				return written(t, generate(t, example.Replace(named.Usage), func(m *workload.Mix) {
					m.Rate, m.Duration, m.Accounts, m.Seed = 20, 6*time.Second, 100, seed
				}))
			}
			first := file(1)
			if first != file(1) || first == file(2) {
				t.Error("the seed does not decide the workload")
			}
			if w, err := read(first); err != nil || written(t, w) != first {
				t.Errorf("it does not read back: %v", err)
			}
		})
	}
}

func TestRandomFaultsHitAtMostTwoOfALedger(t *testing.T) {
	kinds := map[string]bool{}
	for seed := range uint64(20) {
		w := generate(t, "random", func(m *workload.Mix) { m.Rate, m.Duration, m.Accounts, m.Seed = 0, 5*time.Minute, 10, seed })
		faulty := map[string]int{}
		for _, line := range w.Faults {
			switch kinds[line.Kind] = true; {
			case line.Kind == "recover":
				faulty[line.Ledger] = 0
			case line.Validator != "" && (line.Ms == nil || *line.Ms != 0):
				if faulty[line.Ledger]++; faulty[line.Ledger] > seven.Faulty {
					t.Fatalf("seed %d has too many faults on %s at %v ms", seed, line.Ledger, line.AtMs)
				}
			}
		}
	}
	if len(kinds) != 13 {
		t.Errorf("only these faults were drawn: %v", kinds)
	}
}

func TestABadMixIsRefused(t *testing.T) {
	for want, name := range map[string]string{"no workload is named": "nope", "is written cut:LEDGER:PEER": "cut:cash"} {
		if _, err := workload.Lookup(name); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	mix := workload.Standard()
	mix.Rate = math.NaN()
	if _, err := mix.Generate(); err == nil {
		t.Error("a rate that is no number was accepted")
	}
}

func TestEveryGenesisKeyHasAValue(t *testing.T) {
	first, keys := workload.Genesis{Accounts: 50, Cargoes: 70, Regions: 2}, 0
	for _, ledger := range first.Ledgers() {
		for key := range first.Keys(ledger) {
			if keys++; first.Value(key) == nil || workload.LedgerOf(key) != ledger {
				t.Errorf("%s on %s has no value", key, ledger)
			}
		}
	}
	if want := 2 * (50*4 + 70 + 16 + 16 + 7 + 50); keys != want {
		t.Errorf("%d keys, want %d", keys, want)
	}
	for _, key := range []string{
		"title/registry/cargo/c70", "title/registry/cargo/c07", "title-3/registry/cargo/c1", "title-1/registry/cargo/c1",
		"cash/bank/balance/inst01:1/USD", "cash/bank/balance/inst11:50/USD", "cash/bank/balance/inst01:0/GBP", "fx/desk/rate/USD",
	} {
		if value := first.Value(key); value != nil {
			t.Errorf("%s is %v", key, value)
		}
	}
}

func TestUUIDsAreDatedWhenTheyAreDueAndChangeNothingElse(t *testing.T) {
	const fromMs = 1_800_000_000_000
	plain := lines(t, generate(t, "standard", func(m *workload.Mix) { m.Duration = time.Second }))
	halve := func(m *workload.Mix) { m.Duration, m.UUIDs, m.UUIDsFromMs = time.Second, 0.5, fromMs }
	mixed := lines(t, generate(t, "standard", halve))
	var calls, uuids float64
	for i, line := range mixed {
		if line.AtMs != plain[i].AtMs || string(line.Args) != string(plain[i].Args) {
			t.Fatalf("line %d is %+v, and was %+v", i, line, plain[i])
		}
		if line.Call != "" {
			calls++
		}
		if ms, dated := request.IDDate(line.ID); dated {
			if uuids++; math.Abs(float64(ms-fromMs)-line.AtMs) > 1 {
				t.Fatalf("%s is due at %v", line.ID, line.AtMs)
			}
		}
	}
	near(t, "the share of UUIDs", uuids/calls, 0.5)
}
