package harbourline_test

import (
	"fmt"
	"slices"
	"testing"
)

func TestWhoMaySeeAStatement(t *testing.T) {
	network := start(t)
	for key, want := range map[string]bool{
		"cash/bank/balance/a:0/USD": true, "pool/fund/line/a": true,
		"cash/bank/balance/b:1/USD": false, "cash/bank/balance/ab:1/USD": false,
		"pool/fund/line/b": false, "pool/fund/funds/main": false,
		"customs/office/duty/NL": false, "fx/desk/position/USD": false, "insurance/cover/premiums/ins1": false,
	} {
		if network.MaySeeStatement("a", key) != want {
			t.Errorf("may a see the statement of %s? want %v", key, want)
		}
	}
}

func TestPayeesAndOwnersAreTold(t *testing.T) {
	const transfer = `{"payer":"b:1","payee":"a:0","amount":7,"currency":"EUR"}`
	for _, deal := range []struct {
		method, args string
		signers      []string
		// Each event is followed by those who see it without having signed.
		want []string
	}{
		{"cash/bank.transfer", transfer, []string{"b"}, []string{"paid " + transfer + " [a]"}},
		{"fx/desk.remit", remittance, []string{"b"}, []string{
			`paid {"payer":"b:1","payee":"a:0","amount":50000,"currency":"USD"} [a]`,
		}},
		{"title/registry.sell", sale, []string{"b", "a"}, []string{
			`paid {"payer":"b:1","payee":"a:0","amount":1000001,"currency":"USD"} []`,
			`sold {"cargo":"c0","seller":"a:0","owner":"b:1","version":1} []`,
		}},
		{"cash/bank.finance", financing, []string{"b", "a"}, []string{
			`paid {"payer":"b:1","payee":"a:0","amount":5000,"currency":"USD"} []`,
			`pledged {"cargo":"c0","seller":"a:0","owner":"b:1","version":1} []`,
		}},
		{"pool/fund.repay", repayment, []string{"b"}, []string{`released {"cargo":"lent","seller":"","owner":"b:1","version":2} []`}},
	} {
		network := start(t)
		network.Call(deal.method, with(deal.args), deal.signers...).MustCommit(nil)
		var got []string
		for _, event := range network.Events() {
			got = append(got, fmt.Sprintf("%s %s %v", event.Name, event.Data, event.Parties))
		}
		if slices.Sort(got); !slices.Equal(got, deal.want) {
			t.Errorf("%s: got %q, want %q", deal.method, got, deal.want)
		}
	}
}
