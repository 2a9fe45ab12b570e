package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/scenario/workload"
)

var ringAccounts = []string{"inst01:0", "inst02:1", "inst03:2"}

// transfer is a commit that may have taken effect at any time from fromMs to toMs.
type transfer struct{ payer, payee, amount, fromMs, toMs int }

// transfersRun has only these commits, on accounts that begin with these amounts.
func transfersRun(t *testing.T, balances [3]int, transfers []transfer) run {
	t.Helper()
	var state bytes.Buffer
	for _, ledger := range workload.Kinds {
		must(t, workload.Genesis{Accounts: 3, Cargoes: 2}.WriteState(ledger, &state))
	}
	r := run{workload: `{"genesis":{"accounts":3,"cargoes":2}}` + "\n", state: state.String()}
	keyOf := func(account int) string { return "cash/bank/balance/" + ringAccounts[account] + "/USD" }
	for account, balance := range balances {
		r.workload += fmt.Sprintf(`{"set":%q,"value":%d}`+"\n", keyOf(account), balance)
	}
	slices.SortStableFunc(transfers, func(x, y transfer) int { return cmp.Compare(x.fromMs, y.fromMs) })
	for n, x := range transfers {
		payer := ringAccounts[x.payer]
		r.workload += fmt.Sprintf(`{"at_ms":%d,"id":"t%d","call":"cash/bank.transfer","signers":[%q],`+
			`"args":{"payer":%q,"payee":%q,"amount":%d,"currency":"USD"}}`+"\n",
			x.fromMs, n, payer[:6], payer, ringAccounts[x.payee], x.amount)
		r.history += fmt.Sprintf(`{"id":"t%d","at_ms":%[2]d,"sent_ms":%[2]d,"started_ms":%[2]d,"decided_ms":%[2]d,"saved_ms":%[3]d,`+
			`"applied_ms":%[3]d,"outcome":"committed","result":{}}`+"\n", n, x.fromMs, x.toMs)
		balances[x.payer] -= x.amount
		balances[x.payee] += x.amount
	}
	r.history += `{"at_ms":999,"holds":{"cash":{},"title":{},"customs":{},"insurance":{},"fx":{},"pool":{}}}` + "\n"
	for account, balance := range balances {
		r.state = regexp.MustCompile(`(`+keyOf(account)+`","value":)\d+`).ReplaceAllString(r.state, "${1}"+strconv.Itoa(balance))
	}
	return r
}

func TestARingOfEmptyAccountsCannotPayEachOther(t *testing.T) {
	ring := []transfer{{0, 1, 10, 100, 200}, {1, 2, 10, 110, 210}, {2, 0, 10, 120, 220}}
	for name, c := range map[string]struct {
		balances [3]int
		others   []transfer
		want     []string
	}{
		"nobody has anything":         {[3]int{}, nil, []string{"overdraft"}},
		"everybody has too little":    {[3]int{9, 9, 9}, nil, []string{"overdraft"}},
		"the first has enough":        {[3]int{10, 0, 0}, nil, nil},
		"the last has enough":         {[3]int{0, 0, 10}, nil, nil},
		"enough is gathered later":    {[3]int{5, 5, 0}, []transfer{{0, 1, 5, 300, 310}}, []string{"overdraft"}},
		"enough is gathered in time":  {[3]int{5, 5, 0}, []transfer{{0, 1, 5, 190, 310}}, nil},
		"it was split up beforehand":  {[3]int{10, 0, 0}, []transfer{{0, 1, 5, 10, 20}}, []string{"overdraft"}},
		"it may have been split late": {[3]int{10, 0, 0}, []transfer{{0, 1, 5, 10, 150}}, nil},
	} {
		for _, size := range roundSizes {
			if kinds, _ := transfersRun(t, c.balances, slices.Concat(ring, c.others)).audit(t, size); !slices.Equal(kinds, c.want) {
				t.Errorf("%s, in rounds of %d: found %q, want %q", name, size, kinds, c.want)
			}
		}
	}
}

func TestScarceMoneyThatGoesRoundRaisesNoAlarm(t *testing.T) {
	for seed := range uint64(50) {
		random, first := rand.New(rand.NewPCG(seed, 0)), [3]int{5, 0, 0}
		balances := first
		var transfers []transfer
		for atMs := 100; atMs < 800; atMs += random.IntN(10) {
			if payer := random.IntN(3); balances[payer] > 0 {
				payee, amount := (payer+1+random.IntN(2))%3, 1+random.IntN(balances[payer])
				x := transfer{payer, payee, amount, atMs - random.IntN(60), atMs + random.IntN(60)}
				balances[x.payer], balances[x.payee] = balances[x.payer]-x.amount, balances[x.payee]+x.amount
				transfers = append(transfers, x)
			}
		}
		for _, size := range roundSizes {
			if kinds, _ := transfersRun(t, first, transfers).audit(t, size); kinds != nil {
				t.Errorf("seed %d, in rounds of %d: %q", seed, size, kinds)
			}
		}
	}
}
