package harbourline_test

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
	"harbourline.example/calltree/harbourline"
)

const (
	plenty = 1_000_000_000

	sale      = `{"cargo":"c0","seller":"a:0","buyer":"b:1","price":1000001,"currency":"EUR","country":"NL","insurer":"ins1"}`
	financing = `{"cargo":"c0","seller":"a:0","buyer":"b:1","price":5000,"advance":4000,` +
		`"pool":"main","insurer":"ins1","country":"NL"}`
	repayment  = `{"cargo":"lent","currency":"EUR"}`
	remittance = `{"payer":"b:1","payee":"a:0","amount":50000,"currency":"EUR","country":"NL"}`
)

var firstState = map[string]map[string]any{
	"cash": {
		"bank/balance/a:0/USD": plenty, "bank/balance/a:0/EUR": plenty,
		"bank/balance/b:1/USD": plenty, "bank/balance/b:1/EUR": plenty,
		"bank/balance/a:full/USD": math.MaxInt64, "bank/balance/b:poor/USD": 102_600,
	},
	"title": {
		"registry/cargo/c0":   harbourline.CargoTitle{Owner: "a:0"},
		"registry/cargo/lent": harbourline.CargoTitle{Owner: "b:1", Lien: true, Version: 1},
	},
	"customs": {
		"office/tariff/NL": harbourline.Tariff{Bps: 250, Edition: 3}, "office/duty/NL": 0,
		"office/tariff/BR": harbourline.Tariff{Embargoed: true}, "office/duty/BR": 0,
	},
	"insurance": {"cover/capacity/ins1": plenty, "cover/premiums/ins1": 0},
	"fx": {
		"desk/rate/EUR": harbourline.Rate{Rate: 920_000, Tick: 7}, "desk/position/USD": plenty, "desk/position/EUR": plenty,
	},
	"pool": {
		"fund/funds/main": plenty, "fund/line/b": plenty, "fund/line/a": plenty,
		"fund/loan/lent": harbourline.Loan{Pool: "main", Borrower: "b:1", Amount: 4001},
	},
}

// start runs two regions.
func start(t testing.TB) *contracttest.Network {
	config := contracttest.Config{Members: append([]string{harbourline.Treasury}, everybody...)}
	for _, kind := range slices.Sorted(maps.Keys(firstState)) {
		contracts := slices.DeleteFunc(harbourline.Contracts(), func(d contract.Definition) bool {
			return d.Name != harbourline.ContractOf(kind)
		})
		for _, name := range []string{kind, kind + "-2"} {
			config.Ledgers = append(config.Ledgers, contracttest.Ledger{Name: name, Contracts: contracts, State: firstState[kind]})
		}
	}
	return contracttest.New(t, config)
}

// with returns arguments with some replaced.
func with(args string, replacements ...string) json.RawMessage {
	return json.RawMessage(strings.NewReplacer(replacements...).Replace(args))
}

func sameJSON(t *testing.T, got []byte, want string) bool {
	var a, b map[string]json.RawMessage
	if json.Unmarshal(got, &a) != nil || json.Unmarshal([]byte(want), &b) != nil {
		t.Fatalf("%s or %s is not an object", got, want)
	}
	return maps.EqualFunc(a, b, slices.Equal)
}

// changes returns the keys that differ from an earlier state, with "" for one that is gone.
func changes(network *contracttest.Network, before map[string]string) map[string]string {
	changed := network.State()
	for key, value := range before {
		if now := changed[key]; now == value {
			delete(changed, key)
		} else {
			changed[key] = now
		}
	}
	return changed
}

var deals = []struct {
	method, args, result string
	changes              map[string]string
	inner                []string
}{
	{
		"title/registry.sell", sale, `{"version":1,"duty":25001,"edition":3,"cost":943002,"tick":7,"premium":3001}`,
		map[string]string{
			"title/registry/cargo/c0":               `{"owner":"b:1","lien":false,"version":1}`,
			"customs/office/declaration/title/b/d1": `{"country":"NL","value":1000001,"duty":25001}`,
			"insurance/cover/policy/title/b/d1":     `{"cargo":"c0","insurer":"ins1","value":1000001}`,
			"customs/office/duty/NL":                "25001",
			"insurance/cover/capacity/ins1":         "998999999", "insurance/cover/premiums/ins1": "3001",
			"cash/bank/balance/b:1/EUR": "999056998", "cash/bank/balance/b:1/USD": "999996999", "cash/bank/balance/a:0/USD": "1001000001",
			"fx/desk/position/USD": "998974998", "fx/desk/position/EUR": "1000943002",
		},
		[]string{"customs/office.clear", "cash/bank.settle", "fx/desk.convert", "insurance/cover.bind", "cash/bank.charge"},
	},
	{
		"cash/bank.finance", financing, `{"version":1,"duty":125,"edition":3,"premium":15}`,
		map[string]string{
			"title/registry/cargo/c0":              `{"owner":"b:1","lien":true,"version":1}`,
			"customs/office/declaration/cash/b/d1": `{"country":"NL","value":5000,"duty":125}`,
			"insurance/cover/policy/cash/b/d1":     `{"cargo":"c0","insurer":"ins1","value":5000}`,
			"pool/fund/loan/c0":                    `{"pool":"main","borrower":"b:1","amount":4000}`,
			"customs/office/duty/NL":               "125",
			"insurance/cover/capacity/ins1":        "999995000", "insurance/cover/premiums/ins1": "15",
			"cash/bank/balance/b:1/USD": "999998860", "cash/bank/balance/a:0/USD": "1000005000",
			"pool/fund/funds/main": "999996000", "pool/fund/line/b": "999996000",
		},
		[]string{"title/registry.pledge", "pool/fund.draw", "insurance/cover.underwrite", "customs/office.assess"},
	},
	{
		"pool/fund.repay", repayment, `{"version":2,"due":4022,"cost":3701,"tick":7}`,
		map[string]string{
			"title/registry/cargo/lent": `{"owner":"b:1","lien":false,"version":2}`,
			"pool/fund/loan/lent":       "",
			"pool/fund/funds/main":      "1000004022", "pool/fund/line/b": "1000004001", "cash/bank/balance/b:1/EUR": "999996299",
			"fx/desk/position/USD": "999995978", "fx/desk/position/EUR": "1000003701",
		},
		[]string{"title/registry.release", "cash/bank.settle", "fx/desk.convert"},
	},
	{
		"fx/desk.remit", remittance, `{"edition":3,"cost":46000,"tick":7}`,
		map[string]string{
			"customs/office/declaration/fx/b/d1": `{"country":"NL","value":50000,"duty":0}`,
			"cash/bank/balance/b:1/EUR":          "999954000", "cash/bank/balance/a:0/USD": "1000050000",
			"fx/desk/position/USD": "999950000", "fx/desk/position/EUR": "1000046000",
		},
		[]string{"customs/office.screen", "cash/bank.settle", "fx/desk.convert"},
	},
	{
		"fx/desk.remit", string(with(remittance, "EUR", "USD")), `{"edition":3,"cost":50000,"tick":0}`,
		map[string]string{
			"customs/office/declaration/fx/b/d1": `{"country":"NL","value":50000,"duty":0}`,
			"cash/bank/balance/b:1/USD":          "999950000", "cash/bank/balance/a:0/USD": "1000050000",
		},
		[]string{"customs/office.screen", "cash/bank.settle"},
	},
	{
		"title/registry.inspect", `{"cargo":"lent"}`, `{"owner":"b:1","lien":true,"version":1,"loan":4001}`,
		nil, []string{"pool/fund.owed"},
	},
	{"pool/fund.statement", `{"pool":"main"}`, `{"funds":1000000000}`, nil, nil},
	{
		"cash/bank.transfer", `{"payer":"a:0","payee":"b:1","amount":5,"currency":"EUR"}`, `{}`,
		map[string]string{"cash/bank/balance/a:0/EUR": "999999995", "cash/bank/balance/b:1/EUR": "1000000005"}, nil,
	},
	{
		"fx/desk.set_rate", `{"currency":"EUR","rate":9}`, `{"tick":8}`,
		map[string]string{"fx/desk/rate/EUR": `{"rate":9,"tick":8}`}, nil,
	},
	{
		"customs/office.set_tariff", `{"country":"NL","bps":0,"embargoed":true}`, `{"edition":4}`,
		map[string]string{"customs/office/tariff/NL": `{"bps":0,"embargoed":true,"edition":4}`}, nil,
	},
}

var everybody = []string{"b", "a", harbourline.RateFeed, harbourline.CustomsService}

func TestCallsChangeWhatTheScenarioSays(t *testing.T) {
	for _, deal := range deals {
		network := start(t)
		before := network.State()
		call := network.CallWithID("d1", deal.method, with(deal.args), everybody...)
		if call.MustCommit(nil); !sameJSON(t, call.Result, deal.result) {
			t.Errorf("%v, want %s", call, deal.result)
		}
		if got := changes(network, before); !maps.Equal(got, deal.changes) {
			t.Errorf("%s changed\n%v, want\n%v", deal.method, got, deal.changes)
		}
	}
}

func TestFailureAtAnyNodeRestoresEverything(t *testing.T) {
	network := start(t)
	before := network.State()
	for _, deal := range deals {
		for _, method := range append([]string{deal.method}, deal.inner...) {
			restore := network.Fail(method)
			call := network.Call(deal.method, with(deal.args), everybody...)
			if restore(); call.Method != method || len(changes(network, before))+len(network.Holds()) > 0 {
				t.Errorf("failing %s: %v, leaving %v and %v", method, call, changes(network, before), network.Holds())
			}
		}
	}
}

func TestInnerMethodsRefuseClients(t *testing.T) {
	network := start(t)
	for _, deal := range deals {
		for _, method := range deal.inner {
			network.Call(method, with(`{}`), everybody...).MustAbort(contract.Unauthorized)
		}
	}
}

func TestRejections(t *testing.T) {
	const sell, finance, repay, remit = "title/registry.sell", "cash/bank.finance", "pool/fund.repay", "fx/desk.remit"
	both, most := []string{"b", "a"}, "9223372036854775807"
	network := start(t)
	before := network.State()
	for _, c := range []struct {
		code, method string
		args         json.RawMessage
		signers      []string
	}{
		{contract.Invalid, sell, with(sale, "1000001", "0"), both},
		{contract.Invalid, sell, with(sale, "1000001", "1.0"), both},
		{contract.Invalid, sell, with(sale, `"ins1"`, "null"), both},
		{contract.Invalid, sell, with(sale, "b:1", "a:0"), both},
		{contract.Invalid, sell, with(sale, "1000001", most, `,"insurer":"ins1"`, ""), both},
		{contract.Invalid, sell, with(sale, "}", `,"via":"cash-2"}`), both},
		{contract.Invalid, finance, with(financing, "4000", "5001"), both},
		{contract.Invalid, finance, with(financing, "4000", "0"), both},
		{contract.Invalid, remit, with(remittance, "a:0", "a:full"), both},
		{contract.Invalid, "fx/desk.set_rate", with(`{"currency":"EUR","rate":0}`), everybody},
		{contract.Invalid, "customs/office.set_tariff", with(`{"country":"NL","bps":10001,"embargoed":false}`), everybody},
		{contract.Invalid, "customs/office.set_tariff", with(`{"country":"NL","bps":1}`), everybody},
		{contract.Unauthorized, sell, with(sale), []string{"a"}},
		{contract.Unauthorized, finance, with(financing), []string{"b"}},
		{contract.Unauthorized, repay, with(repayment), []string{"a"}},
		{contract.Unauthorized, remit, with(remittance), []string{"a"}},
		{contract.Unauthorized, "fx/desk.set_rate", with(`{"currency":"EUR","rate":1}`), both},
		{contract.Unauthorized, "customs/office.set_tariff", with(`{"country":"NL","bps":1,"embargoed":false}`), both},
		{contract.NotFound, sell, with(sale, "c0", "c9"), both},
		{contract.NotFound, sell, with(sale, "ins1", ""), both},
		{contract.NotFound, sell, with(sale, "EUR", "GBP"), both},
		{contract.NotFound, sell, with(sale, "NL", "XX"), both},
		{contract.NotFound, sell, with(sale, "}", `,"via":"fx-9"}`), both},
		{contract.NotFound, finance, with(financing, "main", "p0"), both},
		{contract.NotFound, repay, with(repayment, "lent", "c0"), both},
		{contract.NotFound, remit, with(remittance, "a:0", ""), both},
		{contract.NotFound, "fx/desk.set_rate", with(`{"currency":"USD","rate":1}`), everybody},
		{harbourline.NotOwner, sell, with(sale, "a:0", "a:full"), both},
		{harbourline.NotOwner, finance, with(financing, "a:0", "a:full"), both},
		{harbourline.Encumbered, sell, with(sale, "c0", "lent", "a:0", "b:1", "b:1", "a:0"), both},
		{harbourline.Encumbered, finance, with(financing, "c0", "lent", "a:0", "b:1", "b:1", "a:0"), both},
		{harbourline.Embargoed, remit, with(remittance, "NL", "BR"), both},
		{harbourline.Embargoed, finance, with(financing, "NL", "BR"), both},
		// The price with its duty is 102,500, and the premium in the other branch 300.
		{contract.Insufficient, sell, with(sale, "b:1", "b:poor", "EUR", "USD", "1000001", "100000"), both},
	} {
		if call := network.Call(c.method, c.args, c.signers...); call.Code != c.code {
			t.Errorf("%s: %v; want %s", c.args, call, c.code)
		}
	}
	if changed := changes(network, before); len(changed)+len(network.Holds()) > 0 {
		t.Errorf("left %v and %v", changed, network.Holds())
	}
}

func TestDealCannotOverwriteAnothersDeclaration(t *testing.T) {
	network := start(t)
	network.Activate(harbourline.Customs, "office", 1) // Only there can two deals have one name.
	network.CallWithID("d1", "fx/desk.remit", with(remittance), "b").MustCommit(nil)
	network.CallWithID("d1", "title/registry.sell", with(sale), "a", "b").MustAbort(contract.Invalid)
}

func TestConversionDoesNotOverflowOnTheWay(t *testing.T) {
	network := start(t)
	network.Call("fx/desk.set_rate", with(`{"currency":"EUR","rate":9223372036854775807}`), harbourline.RateFeed).MustCommit(nil)
	network.Call("fx/desk.remit", with(remittance, "50000", "2"), "b").MustAbort(contract.Insufficient)
	network.Call("fx/desk.remit", with(remittance, "50000", "1000001"), "b").MustAbort(contract.Invalid)
	network.Call("fx/desk.remit", with(remittance, "50000", "9000000"), "b").MustAbort(contract.Invalid)
}

func TestViaMovesOneLedgerToAnotherRegion(t *testing.T) {
	for _, deal := range deals[:4] {
		for _, abroad := range []string{harbourline.Customs, harbourline.Insurance, harbourline.FX} {
			network, want := start(t), map[string]string{}
			for key, value := range deal.changes {
				if !strings.HasPrefix(key, abroad+"/") {
					key = strings.Replace(key, "/", "-2/", 1)
				}
				want[strings.Replace(key, "/b/d1", "-2/b/d1", 1)] = value
			}
			before, args := network.State(), with(deal.args, "}", `,"via":"`+abroad+`"}`)
			network.CallWithID("d1", strings.Replace(deal.method, "/", "-2/", 1), args, everybody...).MustCommit(nil)
			if got := changes(network, before); !maps.Equal(got, want) {
				t.Errorf("%s via %s changed\n%v, want\n%v", deal.method, abroad, got, want)
			}
		}
	}
}

func TestWhoMayRead(t *testing.T) {
	network := start(t)
	for key, want := range map[string]bool{
		"title/registry/cargo/c0": true, "pool/fund/loan/lent": true, "pool/fund/funds/main": true,
		"customs/office/tariff/NL": true, "fx/desk/rate/EUR": true, "cash/bank/balance/a:0/USD": true, "pool/fund/line/a": true,
		"cash/bank/balance/b:1/USD": false, "cash/bank/balance/ab:1/USD": false, "pool/fund/line/b": false, "pool/fund/line/ab": false,
		"customs/office/duty/NL": false, "customs/office/declaration/d1": false, "fx/desk/position/USD": false,
		"insurance/cover/capacity/ins1": false, "insurance/cover/premiums/ins1": false, "insurance/cover/policy/d1": false,
	} {
		if network.MayRead("a", key) != want {
			t.Errorf("may a read %s? want %v", key, want)
		}
	}
}

func TestTradeAfterGenesis(t *testing.T) {
	const open, deposit, register = "cash/bank.open_account", "cash/bank.deposit", "title/registry.register_cargo"
	network := start(t)
	opening := harbourline.Opening{Account: "b:new"}
	network.Call(open, opening, "a").MustAbort(contract.Unauthorized)
	network.Call(open, harbourline.Opening{Account: "b:x/USD"}, "b").MustAbort(contract.Invalid)
	network.Call(open, opening, "b").MustCommit(nil)
	network.Call(open, opening, "b").MustAbort(contract.Invalid)

	cash := harbourline.Deposit{Account: "b:new", Amount: 2000, Currency: "USD"}
	network.Call(deposit, cash, "b").MustAbort(contract.Unauthorized)
	network.Call(deposit, cash, harbourline.Treasury).MustAbort(contract.Unauthorized)
	network.Call(deposit, cash, "b", harbourline.Treasury).MustCommit(nil)

	cargo := harbourline.Registration{Cargo: "tea", Owner: "a:0"}
	network.Call(register, cargo, "a").MustAbort(contract.Unauthorized)
	network.Call(register, cargo, harbourline.CustomsService).MustAbort(contract.Unauthorized)
	network.Call(register, cargo, "a", harbourline.CustomsService).MustCommit(nil)
	network.Call(register, cargo, "a", harbourline.CustomsService).MustAbort(contract.Invalid)

	tea := harbourline.Sale{Cargo: "tea", Seller: "a:0", Buyer: "b:new", Price: 1000, Currency: "USD", Country: "NL"}
	network.Call("title/registry.sell", tea, "b", "a").MustCommit(nil)
	if got := network.Balance("cash/bank/balance/b:new/USD"); got != 975 || len(network.Events()) != 5 {
		t.Errorf("the buyer has %d, after the events %v", got, network.Events())
	}
}
