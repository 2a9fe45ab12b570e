// Package workload reads, writes and generates workloads of the Harbourline scenario.
package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The ledgers of one region.
const (
	Cash      = "cash"
	Title     = "title"
	Customs   = "customs"
	Insurance = "insurance"
	FX        = "fx"
	Pool      = "pool"
)

// The methods that a client may call, as they are named in the first region.
const (
	Sell      = "title/registry.sell"
	Finance   = "cash/bank.finance"
	Repay     = "pool/fund.repay"
	Remit     = "fx/desk.remit"
	Inspect   = "title/registry.inspect"
	Statement = "pool/fund.statement"
	Transfer  = "cash/bank.transfer"
	SetRate   = "fx/desk.set_rate"
	SetTariff = "customs/office.set_tariff"
)

// What keys begin with in the first region.
const (
	BalanceKey     = "cash/bank/balance/"
	CargoKey       = "title/registry/cargo/"
	TariffKey      = "customs/office/tariff/"
	DutyKey        = "customs/office/duty/"
	DeclarationKey = "customs/office/declaration/"
	CapacityKey    = "insurance/cover/capacity/"
	PremiumsKey    = "insurance/cover/premiums/"
	PolicyKey      = "insurance/cover/policy/"
	RateKey        = "fx/desk/rate/"
	PositionKey    = "fx/desk/position/"
	FundsKey       = "pool/fund/funds/"
	LineKey        = "pool/fund/line/"
	LoanKey        = "pool/fund/loan/"
)

// The signers that are not institutions.
const (
	RateFeed       = "ratefeed"
	CustomsOfficer = "customs"
	Auditor        = "auditor"
	Treasury       = "treasury"
)

// USD is the currency that prices are in.
const USD = "USD"

// The scenario's fixed names.
var (
	Kinds        = []string{Cash, Title, Customs, Insurance, FX, Pool}
	Currencies   = []string{USD, "EUR", "SGD", "JPY"}
	Countries    = []string{"SG", "NL", "US", "CN", "AE", "BR", "DE", "JP"}
	Insurers     = numbered("ins%d", 8)
	Pools        = append([]string{"main"}, numbered("p%d", 9)...)
	Institutions = numbered("inst%02d", 40)
	Members      = slices.Concat(Institutions, []string{RateFeed, CustomsOfficer, Auditor, Treasury})
)

func numbered(format string, count int) []string {
	names := make([]string, count)
	for n := range names {
		names[n] = fmt.Sprintf(format, n+1)
	}
	return names
}

// IsDeal reports whether a method, as named in the first region, is one of the four deals.
func IsDeal(method string) bool {
	return method == Sell || method == Finance || method == Repay || method == Remit
}

// Account names an account by its number.
func Account(number int) string {
	return signer(number) + ":" + strconv.Itoa(number)
}

func signer(account int) string { return Institutions[account%len(Institutions)] }

// Institution is the member that signs for an account.
func Institution(account string) string {
	institution, _, _ := strings.Cut(account, ":")
	return institution
}

// LedgerOf is the ledger that a method or a key is on.
func LedgerOf(name string) string {
	ledger, _, _ := strings.Cut(name, "/")
	return ledger
}

// Region is one copy of the six ledgers, counted from 0. The first has the plain names, and the second has cash-2,
// title-2 and so on.
type Region int

// Name gives a ledger, method or key of the first region its name in this one.
func (r Region) Name(name string) string {
	if r == 0 {
		return name
	}
	ledger := LedgerOf(name)
	return ledger + "-" + strconv.Itoa(int(r)+1) + name[len(ledger):]
}

// SplitRegion undoes Region.Name.
func SplitRegion(name string) (Region, string) {
	ledger := LedgerOf(name)
	kind, suffix, _ := strings.Cut(ledger, "-")
	if number, ok := decimal(suffix); ok && number > 1 {
		return Region(number - 1), kind + name[len(ledger):]
	}
	return 0, name
}

// DealName is the last part of the keys of a deal's declaration and policy.
func DealName(method, submitter, id string) string {
	return LedgerOf(method) + "/" + submitter + "/" + id
}

// Locate names a key or ledger of the first region as a deal uses it. The deal's "via" argument, if it has one, names
// a ledger that takes the place of the home region's ledger of that kind.
func Locate(name string, home Region, via string) string {
	if abroad, kind := SplitRegion(via); kind == LedgerOf(name) {
		return abroad.Name(name)
	}
	return home.Name(name)
}

// decimal parses a whole number that is written in the one plain way.
func decimal(text string) (int, bool) {
	if text == "" || text[0] < '0' || text[0] == '0' && len(text) > 1 {
		return 0, false
	}
	number, err := strconv.Atoi(text)
	return number, err == nil
}
