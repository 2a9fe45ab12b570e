package harbourline_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"strconv"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
	"harbourline.example/calltree/harbourline"
)

func TestAnIDBelongsToOneSubmitterOnOneRoot(t *testing.T) {
	network := start(t)
	network.CallWithID("INV/1", "fx/desk.remit", with(remittance), "b").MustCommit(nil)
	network.CallWithID("INV/1", "fx/desk.remit", with(remittance, "a:0", "b:1", "b:1", "a:0"), "a").MustCommit(nil)
	network.CallWithID("INV/1", "fx-2/desk.remit", with(remittance, "}", `,"via":"customs"}`), "b").MustCommit(nil)
	network.CallWithID("INV/1", "title/registry.sell", with(sale), "b", "a").MustCommit(nil)
	network.CallWithID("INV/1", "cash-2/bank.finance", with(financing, "}", `,"via":"insurance"}`), "b", "a").MustCommit(nil)
	state := network.State()
	for _, key := range []string{
		"customs/office/declaration/fx/b", "customs/office/declaration/fx/a", "customs/office/declaration/fx-2/b",
		"customs/office/declaration/title/b", "insurance/cover/policy/title/b", "insurance/cover/policy/cash-2/b",
	} {
		if state[key+"/INV/1"] == "" {
			t.Errorf("there is no %s/INV/1", key)
		}
	}
}

// Each amount is on one side or the other of something that the signers may not read.
func TestARejectionTellsAPayerWithoutTheMoneyNothing(t *testing.T) {
	network := start(t)
	network.Call("customs/office.set_tariff", with(`{"country":"BR","bps":10000,"embargoed":false}`), "customs").MustCommit(nil)
	network.Call("title/registry.sell", with(sale, "NL", "BR", "1000001", "1000"), "b", "a").MustCommit(nil)
	network.Call("title/registry.register_cargo", with(`{"cargo":"c1","owner":"a:0"}`), "customs", "a").MustCommit(nil)
	network.Call("cash/bank.open_account", with(`{"account":"b:none"}`), "b").MustCommit(nil)
	for _, c := range []struct {
		secret, method, args string
		below, above         int64
	}{
		{"a balance", "fx/desk.remit", string(with(remittance, "EUR", "USD", "50000", "N")), math.MaxInt64 / 2, math.MaxInt64},
		{"the position", "fx/desk.remit", string(with(remittance, "50000", "N")), plenty / 2, 2 * plenty},
		{"the capacity", "title/registry.sell", string(with(sale, "1000001", "N")), plenty / 2, 2 * plenty},
		{"the capacity", "cash/bank.finance", string(with(financing, "5000", "N")), plenty / 2, 2 * plenty},
		{"the duty", "title/registry.sell", string(with(sale, "NL", "BR", "1000001", "N")), math.MaxInt64 - 2000, math.MaxInt64},
	} {
		answer := func(amount int64) string {
			args := with(c.args, "b:1", "b:none", "c0", "c1", ":N", ":"+strconv.FormatInt(amount, 10))
			call := network.Call(c.method, args, "b", "a")
			return call.Code + " in " + call.Method + ": " + call.Reason
		}
		if below, above := answer(c.below), answer(c.above); below != above {
			t.Errorf("%s shows %s:\n%s\n%s", c.method, c.secret, below, above)
		}
	}
}

// A rejection shows how far each branch got, so it is not enough that the pool refuses the advance.
func TestADutyThatNobodyCouldPayIsNotTriedInAFinancing(t *testing.T) {
	network := start(t)
	network.Call("customs/office.set_tariff", with(`{"country":"BR","bps":10000,"embargoed":false}`), "customs").MustCommit(nil)
	price := strconv.Itoa(math.MaxInt64 - 2000)
	args := with(financing, "NL", "BR", "5000", price, "4000", price, "a:0", "b:1", "b:1", "a:full") // That buyer has the premium.
	call := network.Call("cash/bank.finance", args, "b", "a")
	if call.Ledger != "customs" {
		t.Errorf("customs took the duty, and then %v", call)
	}
}

// withEmptyAccount has an account with no money, and a second cargo for it to buy.
func withEmptyAccount(t *testing.T) *contracttest.Network {
	network := start(t)
	network.Call("cash/bank.open_account", with(`{"account":"b:none"}`), "b").MustCommit(nil)
	network.Call("customs/office.set_tariff", with(`{"country":"NL","bps":0,"embargoed":false}`), "customs").MustCommit(nil)
	network.Call("title/registry.register_cargo", with(`{"cargo":"c1","owner":"a:0"}`), "customs", "a").MustCommit(nil)
	return network
}

// nearlyEmpty also has a position and a capacity of half a million dollars.
func nearlyEmpty(t *testing.T) *contracttest.Network {
	network := withEmptyAccount(t)
	network.Call("title/registry.sell", with(sale, "1000001", strconv.Itoa(plenty/20*19)), "b", "a").MustCommit(nil)
	return network
}

// measure has that account try an amount on either side of what is left, and says how the rejections differ.
func measure(network *contracttest.Network, method, args string) error {
	answer := func(amount int) string {
		call := network.Call(method, with(args, "b:1", "b:none", "c0", "c1", ":N", ":"+strconv.Itoa(amount)), "b", "a")
		return call.Code + " in " + call.Method + ": " + call.Reason
	}
	if below, above := answer(plenty/1000), answer(plenty/12); below != above {
		return fmt.Errorf("the rejections differ: %s; %s", below, above)
	}
	return nil
}

func TestASmallDealTellsAPayerWithoutTheMoneyNothing(t *testing.T) {
	for method, args := range map[string]json.RawMessage{
		"fx/desk.remit":       with(remittance, "50000", "N"),
		"title/registry.sell": with(sale, "1000001", "N", `,"insurer":"ins1"`, ""),
		"cash/bank.finance":   with(financing, "5000", "N"),
	} {
		if err := measure(nearlyEmpty(t), method, string(args)); err != nil {
			t.Errorf("%s: %v", method, err)
		}
	}
}

// The buyer borrows the whole price. It has nothing, or the premium and too little for the duty.
func TestAFullAdvanceTellsABuyerWithoutTheMoneyNothing(t *testing.T) {
	for _, cash := range []int{0, plenty / 1000} {
		network := nearlyEmpty(t)
		network.Call("customs/office.set_tariff", with(`{"country":"NL","bps":10000,"embargoed":false}`), "customs").MustCommit(nil)
		fund(network, cash)
		if err := measure(network, "cash/bank.finance", string(with(financing, "5000", "N", "4000", "N"))); err != nil {
			t.Errorf("with %d: %v", cash, err)
		}
	}
}

// fund gives the empty account some USD.
func fund(network *contracttest.Network, amount int) {
	if amount > 0 {
		deposit := harbourline.Deposit{Account: "b:none", Amount: int64(amount), Currency: harbourline.USD}
		network.Call("cash/bank.deposit", deposit, "b", harbourline.Treasury).MustCommit(nil)
	}
}

// A rejection's tree shows how far each branch got. Every buyer has the premium, and none can be seen to have the price.
func TestAnInsurerWaitsForThePaymentOfABuyerThatSeemsShort(t *testing.T) {
	for _, c := range []struct {
		price          int
		currency, code string
	}{
		{plenty / 1000, "EUR", ""},
		{plenty / 12, "EUR", contract.Insufficient},
		{plenty/1000 + 1, "USD", contract.Insufficient},
		{plenty / 12, "USD", contract.Insufficient},
	} {
		network := nearlyEmpty(t)
		fund(network, plenty/1000)
		euros := harbourline.Deposit{Account: "b:none", Amount: int64(c.price), Currency: "EUR"}
		network.Call("cash/bank.deposit", euros, "b", harbourline.Treasury).MustCommit(nil)
		release := network.HoldBack(contracttest.Message{Method: "customs/office.clear"})
		args := with(sale, "b:1", "b:none", "c0", "c1", "1000001", strconv.Itoa(c.price), "EUR", c.currency)
		call := network.CallWithID("d1", "title/registry.sell", args, "b", "a")
		if holds := network.Holds(); call.Decided || len(holds) != 1 {
			t.Errorf("at %d %s, before the payment: %v, and %v", c.price, c.currency, call, holds)
		}
		if release(); !call.Decided || call.Code != c.code {
			t.Errorf("at %d %s: %v", c.price, c.currency, call)
		}
		insured := network.State()["insurance/cover/policy/title/b/d1"] != "" && strings.Contains(string(call.Result), `"premium":3000`)
		charged := network.Balance("cash/bank/balance/b:none/USD") == plenty/1000-3000
		if insured != call.Committed() || charged != insured {
			t.Errorf("at %d %s, insured is %t and charged is %t after %v", c.price, c.currency, insured, charged, call)
		}
	}
}

// A rejection's tree lists its calls. A sale that has to wait for the charge of a premium has that call in its tree.
func TestASaleDoesNotShowThatItsInsurerIsNearlyFull(t *testing.T) {
	charges := func(network *contracttest.Network) bool {
		release := network.HoldBack(contracttest.Message{Method: "cash/bank.charge"})
		call := network.Call("title/registry.sell", with(sale, "b:1", "b:none", "c0", "c1"), "b", "a")
		waits := !call.Decided
		release()
		call.MustAbort(contract.Insufficient)
		return waits
	}
	if ample, low := charges(withEmptyAccount(t)), charges(nearlyEmpty(t)); ample != low {
		t.Errorf("the tree has a charge: %t with ample capacity, and %t with little", ample, low)
	}
}

func TestASaleThatIsPaidForRunsAlikeWhateverItsInsurerHasLeft(t *testing.T) {
	holds := func(network *contracttest.Network) int {
		defer network.HoldBack(contracttest.Message{Method: "customs/office.clear"})()
		network.Call("title/registry.sell", with(sale, "c0", "c1"), "b", "a")
		return len(network.Holds())
	}
	if ample, low := holds(withEmptyAccount(t)), holds(nearlyEmpty(t)); ample != low || ample < 2 {
		t.Errorf("before the payment, there are %d holds with ample capacity, and %d with little", ample, low)
	}
}

// Twice the amount is wanted only of a currency whose rate the bank does not know.
func TestAnInsurerDoesNotWaitForABuyerThatHasThePriceInUSD(t *testing.T) {
	network := withEmptyAccount(t)
	fund(network, 1000001)
	defer network.HoldBack(contracttest.Message{Method: "customs/office.clear"})()
	network.Call("title/registry.sell", with(sale, "b:1", "b:none", "EUR", "USD"), "b", "a")
	if holds := network.Holds(); len(holds) < 2 {
		t.Errorf("before the payment, the only holds are %v", holds)
	}
}

// The buyer's share is 1,000, the premium 15 and the duty 125.
func TestAFinancingThatItsBuyerCanJustAffordCommits(t *testing.T) {
	network := start(t)
	network.Call("cash/bank.open_account", with(`{"account":"b:none"}`), "b").MustCommit(nil)
	fund(network, 1139)
	network.Call("cash/bank.finance", with(financing, "b:1", "b:none"), "b", "a").MustAbort(contract.Insufficient)
	fund(network, 1)
	network.Call("cash/bank.finance", with(financing, "b:1", "b:none"), "b", "a").MustCommit(nil)
	if left := network.Balance("cash/bank/balance/b:none/USD"); left != 0 {
		t.Errorf("the buyer has %d left", left)
	}
}

// All the financings begin before any of them learns its duty. The first buyer seems short of the price, and the second does not.
func TestFinancingsOfOneBuyerDoNotStarveEachOther(t *testing.T) {
	for _, c := range []struct {
		advance, affordable int
	}{{5000, 2}, {4000, 10}} {
		network := start(t)
		network.Call("cash/bank.open_account", with(`{"account":"b:none"}`), "b").MustCommit(nil)
		fund(network, c.affordable*(5000-c.advance+15+125))
		release := network.HoldBack(contracttest.Message{From: "cash"})
		calls := make([]*contracttest.Submission, 30)
		for i := range calls {
			cargo := "new" + strconv.Itoa(i)
			registration := with(`{"cargo":"c0","owner":"a:0"}`, "c0", cargo)
			network.Call("title/registry.register_cargo", registration, "customs", "a").MustCommit(nil)
			args := with(financing, "b:1", "b:none", "c0", cargo, "4000", strconv.Itoa(c.advance))
			calls[i] = network.Call("cash/bank.finance", args, "b", "a")
		}
		release()
		outcomes := map[string]int{}
		for _, call := range calls {
			if call.Decided {
				outcomes[call.Code]++
			}
		}
		if want := map[string]int{"": c.affordable, contract.Insufficient: len(calls) - c.affordable}; !maps.Equal(outcomes, want) {
			t.Errorf("with an advance of %d, the outcomes are %v, and not %v", c.advance, outcomes, want)
		}
	}
}

// The charges are 1,015 and a duty, which might be the whole price of 5,000. A large deal waits whatever its buyer has.
func TestAFinancingPledgesBeforeItIsPaidOnlyIfItsBuyerHasTheMostThatItCanCost(t *testing.T) {
	for _, c := range []struct {
		price, cash int
		early       bool
	}{{5000, 6014, false}, {5000, 6015, true}, {plenty / 5, plenty, false}} {
		network := withEmptyAccount(t)
		fund(network, c.cash)
		network.HoldBack(contracttest.Message{Method: "customs/office.assess"})
		network.Call("cash/bank.finance", with(financing, "b:1", "b:none", "5000", strconv.Itoa(c.price)), "b", "a")
		if holds := network.Holds(); len(holds) > 0 != c.early {
			t.Errorf("at %d with %d, the holds before the duty is known are %v", c.price, c.cash, holds)
		}
	}
}

func TestVersionOneOfAFinancingStillPledgesForABuyerThatSeemsShort(t *testing.T) {
	network := withEmptyAccount(t)
	network.Activate(harbourline.Cash, harbourline.ContractOf(harbourline.Cash), 1)
	network.HoldBack(contracttest.Message{Method: "customs/office.assess"})
	network.Call("cash/bank.finance", with(financing, "b:1", "b:none"), "b", "a")
	if len(network.Holds()) == 0 {
		t.Error("nothing is held before the duty is known")
	}
}

func TestDealsCommitAtEachStepOfTheUpgrade(t *testing.T) {
	order := []string{harbourline.FX, harbourline.Insurance, harbourline.Cash, harbourline.Title, harbourline.Customs}
	for done := range order {
		for _, deal := range deals[:4] {
			network := start(t)
			for _, kind := range order[done:] {
				network.Activate(kind, harbourline.ContractOf(kind), 1)
			}
			call := network.Call(deal.method, with(deal.args), everybody...)
			if !call.Committed() || !sameJSON(t, call.Result, deal.result) {
				t.Errorf("after %v: %v", order[:done], call)
			}
		}
	}
}

// The payer has too little for the bank to be sure of it, but enough.
func TestADealThatItsPayerCanJustAffordCommits(t *testing.T) {
	network := start(t)
	network.Call("cash/bank.open_account", with(`{"account":"b:just"}`), "b").MustCommit(nil)
	network.Call("cash/bank.transfer", with(`{"payer":"b:1","payee":"b:just","amount":46000,"currency":"EUR"}`), "b").MustCommit(nil)
	network.Call("fx/desk.remit", with(remittance, "b:1", "b:just"), "b").MustCommit(nil)
	for key, want := range map[string]int64{
		"cash/bank/balance/b:just/EUR": 0, "cash/bank/balance/a:0/USD": plenty + 50_000,
		"fx/desk/position/EUR": plenty + 46_000, "fx/desk/position/USD": plenty - 50_000,
	} {
		if got := network.Balance(key); got != want {
			t.Errorf("%s is %d, and not %d", key, got, want)
		}
	}
}

func TestALargeDealMovesWhatVersion1Did(t *testing.T) {
	for method, args := range map[string][]byte{
		"title/registry.sell": with(sale, "1000001", "300000001"),
		"cash/bank.finance":   with(financing, "5000", "300000001"),
		"fx/desk.remit":       with(remittance, "50000", "300000001"),
	} {
		var moved [2]map[string]string
		var results [2]string
		for i := range moved {
			network := start(t)
			for kind := range firstState {
				network.Activate(kind, harbourline.ContractOf(kind), uint32(i+1))
			}
			before := network.State()
			call := network.CallWithID("d1", method, with(string(args)), "b", "a")
			call.MustCommit(nil)
			results[i], moved[i] = string(call.Result), map[string]string{}
			for key, value := range changes(network, before) {
				if i == 1 {
					key = strings.Replace(key, "/"+strings.Split(method, "/")[0]+"/b/d1", "/d1", 1)
				}
				moved[i][key] = value
			}
		}
		if results[0] != results[1] || !maps.Equal(moved[0], moved[1]) {
			t.Errorf("%s gave %v, and changed\n%v in version 1, and\n%v in version 2", method, results, moved[0], moved[1])
		}
	}
}
