package main

import (
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/scenario/inmemory"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// settings are what a recording is made from.
type settings struct {
	Load          string
	Rate, Seconds float64
	BlockMs       int64
	Cargoes       int
	Seed          uint64
	Limits        string
}

// quotes runs on the ledger cash, beside the bank.
const quotes = `
def price(ctx, seed):
    total = seed
    for day in range(1400):
        total = (total * 31 + day) % 1000003
    ctx.put("quote/%d" % seed, {"price": total})
    return {"price": total}

def count(ctx, counter):
    key = "counter/%d" % counter
    seen = ctx.get_for_update(key) or {"times": 0}
    ctx.put(key, {"times": seen["times"] + 1})

method(price, takes = {"seed": int}, any_member = True)
method(count, takes = {"counter": int}, any_member = True)
`

const (
	accounts = 10_000
	// The first accounts of a local load are empty. A chain of payments passes through chainLength of them.
	emptyAccounts = 4096
	chainLength   = 16
	counters      = 4
)

// localLoads are calls that stay on the ledger cash. Each function returns the nth.
var localLoads = map[string]func(n int, random *rand.Rand) workload.Line{
	// A Starlark method that takes about 200 µs.
	"script": func(n int, random *rand.Rand) workload.Line {
		return localCall("quotes.price", random.IntN(accounts), map[string]int{"seed": n})
	},
	// Each payment spends what the one before it brought.
	"chains": func(n int, random *rand.Rand) workload.Line {
		if n%chainLength == 0 {
			return payment(fullAccount(random), (n+1)%emptyAccounts, 100)
		}
		return payment(n%emptyAccounts, (n+1)%emptyAccounts, 100)
	},
	// One account pays out a little more than it gets, so that about one of its payments in ten is rejected.
	"dry": func(_ int, random *rand.Rand) workload.Line {
		if random.IntN(2) == 0 {
			return payment(fullAccount(random), 0, 90)
		}
		return payment(0, fullAccount(random), 100)
	},
	// Every call reads and writes one of a few records.
	"counters": func(_ int, random *rand.Rand) workload.Line {
		return localCall("quotes.count", random.IntN(accounts), map[string]int{"counter": random.IntN(counters)})
	},
}

func fullAccount(random *rand.Rand) int { return emptyAccounts + random.IntN(accounts-emptyAccounts) }

func payment(payer, payee int, amount int64) workload.Line {
	return localCall("bank.transfer", payer, harbourline.Transfer{
		Payer: workload.Account(payer), Payee: workload.Account(payee), Amount: amount, Currency: harbourline.USD,
	})
}

func localCall(method string, account int, args any) workload.Line {
	signer, _, _ := strings.Cut(workload.Account(account), ":")
	encoded, _ := json.Marshal(args) // They are only strings and integers.
	return workload.Line{Call: workload.Cash + "/" + method, Signers: []string{signer}, Args: encoded}
}

// lines returns the first state, and the calls.
func (s settings) lines() (workload.Genesis, iter.Seq2[*workload.Line, error], error) {
	if nth := localLoads[s.Load]; nth != nil {
		genesis := workload.Genesis{Accounts: accounts, Balances: map[string]int64{}}
		for n := range emptyAccounts {
			genesis.Balances[workload.BalanceKey+workload.Account(n)+"/"+harbourline.USD] = 0
		}
		return genesis, func(yield func(*workload.Line, error) bool) {
			random := rand.New(rand.NewPCG(s.Seed, 0))
			for n := range int(s.Rate * s.Seconds) {
				line := nth(n, random)
				line.ID, line.AtMs = "d"+strconv.Itoa(n), float64(n)*1000/s.Rate
				if !yield(&line, nil) {
					return
				}
			}
		}, nil
	}
	mix, err := workload.Lookup(s.Load)
	if err != nil {
		return workload.Genesis{}, nil, err
	}
	mix.Rate, mix.Duration, mix.Reads = s.Rate, time.Duration(s.Seconds*float64(time.Second)), 0
	mix.Cargoes, mix.Seed = s.Cargoes, s.Seed
	load, err := mix.Generate()
	if err != nil {
		return workload.Genesis{}, nil, err
	}
	return load.Genesis, load.Lines, nil
}

// consortium raises the limits far enough for 100,000 deals a second.
func (s settings) consortium(genesis workload.Genesis) (testbed.Config, error) {
	config := inmemory.ConfigOf(genesis)
	limits := &wire.Limits{
		Trees: 400_000, LocksPerRoot: 100_000, HoldsPerRoot: 1_000_000, BlockSteps: 8_000_000,
		StreamWindowBytes: 64 << 20, BytesPerRoot: 1 << 30,
	}
	if err := json.Unmarshal([]byte(s.Limits), limits); err != nil {
		return config, fmt.Errorf("reading the limits: %w", err)
	}
	program, err := script.Compile("quotes", quotes)
	for i := range config.Ledgers {
		each := &config.Ledgers[i]
		each.Limits = limits
		if each.Name == workload.Cash {
			each.Contracts = append(each.Contracts, contract.Definition{Name: "quotes", Version: 1, Program: program})
		}
	}
	return config, err
}
