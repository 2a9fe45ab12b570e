package audit

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/scenario/workload"
)

// codes is a set of reasons to reject a call.
type codes uint8

const (
	invalid codes = 1 << iota
	unauthorized
	notFound
	notOwner
	encumbered
	embargoed
	insufficient
)

var codesByName = map[string]codes{
	"invalid": invalid, "unauthorized": unauthorized, "not_found": notFound, "not_owner": notOwner,
	"encumbered": encumbered, "embargoed": embargoed, "insufficient": insufficient,
}

func (c codes) String() string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(codesByName)), func(name string) bool { return c&codesByName[name] == 0 })
	return strings.Join(names, ", ")
}

func (c codes) when(holds bool) codes {
	if holds {
		return c
	}
	return 0
}

var neededArguments = map[string][]string{
	workload.Sell:      {"cargo", "seller", "buyer", "price", "currency", "country"},
	workload.Finance:   {"cargo", "seller", "buyer", "price", "advance", "pool", "insurer", "country"},
	workload.Repay:     {"cargo", "currency"},
	workload.Remit:     {"payer", "payee", "amount", "currency", "country"},
	workload.Inspect:   {"cargo"},
	workload.Statement: {"pool"},
	workload.Transfer:  {"payer", "payee", "amount", "currency"},
	workload.SetRate:   {"currency", "rate"},
	workload.SetTariff: {"country", "bps", "embargoed"},
}

var innerMethods = []string{
	"customs/office.clear", "customs/office.assess", "customs/office.screen", "cash/bank.settle", "cash/bank.charge",
	"fx/desk.convert", "insurance/cover.bind", "insurance/cover.underwrite", "title/registry.pledge",
	"title/registry.release", "pool/fund.draw", "pool/fund.owed",
}

// call is a call of a method that clients may call. A buyer is its payer, a seller its payee, and a price its amount.
type call struct {
	method  string // as it is named in the first region
	home    workload.Region
	signers []string

	cargo, payer, payee, currency, country, insurer, pool, via string
	amount, advance, rate, bps                                 int64
	embargoed                                                  bool
}

func (c *call) key(prefix, rest string) string { return workload.Locate(prefix, c.home, c.via) + rest }

func (c *call) signedFor(account string) bool {
	return slices.Contains(c.signers, workload.Institution(account))
}

func (c *call) trades() bool { return c.method == workload.Sell || c.method == workload.Finance }

func (c *call) clears() bool { return c.trades() || c.method == workload.Remit }

func (c *call) converts() bool {
	return workload.IsDeal(c.method) && c.method != workload.Finance && c.currency != workload.USD
}

// parseCall also returns the codes that the call may be rejected with whatever else has happened: none for a sound call.
// The call is nil if clients may not call its method.
func parseCall(line *workload.Line, genesis workload.Genesis) (*call, codes) {
	home, method := workload.SplitRegion(line.Call)
	switch {
	case genesis.Has(home) && slices.Contains(innerMethods, method):
		return nil, unauthorized
	case !genesis.Has(home) || neededArguments[method] == nil:
		return nil, notFound
	}
	c := &call{method: method, home: home, signers: line.Signers}
	faults := c.takeArguments(line.Args, genesis)
	if faults&invalid != 0 {
		return c, faults | unauthorized // A malformed call has no well-defined signers.
	}
	twoSided := c.clears() || method == workload.Transfer
	faults |= invalid.when(twoSided && c.payer == c.payee || c.advance > c.amount)
	return c, faults | unauthorized.when(!c.authorized())
}

func (c *call) authorized() bool {
	switch c.method {
	case workload.SetRate:
		return slices.Contains(c.signers, workload.RateFeed)
	case workload.SetTariff:
		return slices.Contains(c.signers, workload.CustomsOfficer)
	case workload.Remit, workload.Transfer:
		return c.signedFor(c.payer)
	}
	return !c.trades() || c.signedFor(c.payer) && c.signedFor(c.payee)
}

func (c *call) takeArguments(args jsontext.Value, genesis workload.Genesis) (faults codes) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(args), jsontext.AllowDuplicateNames(true))
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return invalid
	}
	missing := len(neededArguments[c.method])
	for decoder.PeekKind() == '"' {
		token, _ := decoder.ReadToken() // The workload's reader has checked the syntax.
		name := token.String()
		value, _ := decoder.ReadValue()
		switch {
		case slices.Contains(neededArguments[c.method], name):
			missing--
		case name == "insurer" && c.method == workload.Sell:
		case name == "via" && workload.IsDeal(c.method) && genesis.Regions > 1:
		default:
			faults |= invalid
		}
		faults |= c.takeArgument(name, value, genesis)
	}
	return faults | invalid.when(missing != 0)
}

func (c *call) takeArgument(name string, value jsontext.Value, genesis workload.Genesis) codes {
	switch name {
	case "price", "amount":
		return takeNumber(&c.amount, value, 1, math.MaxInt64)
	case "advance":
		return takeNumber(&c.advance, value, 1, math.MaxInt64)
	case "rate":
		return takeNumber(&c.rate, value, 1, math.MaxInt64)
	case "bps":
		return takeNumber(&c.bps, value, 0, 10_000)
	case "embargoed":
		c.embargoed = value.Kind() == 't'
		return invalid.when(!c.embargoed && value.Kind() != 'f')
	}
	text, err := jsontext.AppendUnquote(make([]byte, 0, 64), value)
	if err != nil {
		return invalid
	}
	return c.takeName(name, string(text), genesis)
}

func takeNumber(into *int64, value jsontext.Value, low, high int64) codes {
	number, err := strconv.ParseInt(string(value), 10, 64)
	*into = number
	return invalid.when(err != nil || number < low || number > high)
}

func (c *call) takeName(argument, name string, genesis workload.Genesis) codes {
	exists := true
	switch argument {
	case "buyer", "payer":
		c.payer, exists = name, genesis.HasAccount(name)
	case "seller", "payee":
		c.payee, exists = name, genesis.HasAccount(name)
	case "cargo":
		c.cargo, exists = name, genesis.Value(workload.CargoKey+name) != nil
	case "currency":
		c.currency, exists = name, slices.Contains(workload.Currencies, name) && (name != workload.USD || c.method != workload.SetRate)
	case "country":
		c.country, exists = name, slices.Contains(workload.Countries, name)
	case "insurer":
		c.insurer, exists = name, slices.Contains(workload.Insurers, name)
	case "pool":
		c.pool, exists = name, slices.Contains(workload.Pools, name)
	case "via":
		abroad, kind := workload.SplitRegion(name)
		if abroad == c.home || kind != workload.Customs && kind != workload.Insurance && kind != workload.FX {
			return invalid
		}
		c.via, exists = name, genesis.Has(abroad)
	}
	return notFound.when(!exists)
}
