package harbourline

import (
	"strings"

	"harbourline.example/calltree/contract"
)

const (
	tariffs      contract.Records[Tariff]      = "tariff/"
	declarations contract.Records[Declaration] = "declaration/"
	duties       contract.Balances             = "duty/"

	officeClear  contract.Remote[shipment, cleared]  = "customs/office.clear"
	officeScreen contract.Remote[shipment, Remitted] = "customs/office.screen"
	officeAssess contract.Remote[goods, assessment]  = "customs/office.assess"
)

// Tariff is the record customs/office/tariff/COUNTRY.
type Tariff struct {
	Bps       int64 `json:"bps"`
	Embargoed bool  `json:"embargoed"`
	Edition   int64 `json:"edition"`
}

// Declaration is the record customs/office/declaration/ROOT/SUBMITTER/ID.
type Declaration struct {
	Country string `json:"country"`
	Value   int64  `json:"value"`
	Duty    int64  `json:"duty"`
}

func (v version) office() contract.Program {
	return contract.Native{
		Methods: map[string]contract.Handler{
			"set_tariff": contract.Func(setTariff, contract.SignedBy(CustomsService)),
			"assess":     contract.Func(v.assess, anyRegion(Cash)),
			"clear":      contract.Func(v.clearShipment, anyRegion(Title)),
			"screen":     contract.Func(v.screen, anyRegion(FX)),
		},
		Readable: func(_, key string) bool { return strings.HasPrefix(key, string(tariffs)) },
	}
}

// TariffChange is the arguments of customs/office.set_tariff.
type TariffChange struct {
	Country   string `json:"country"`
	Bps       int64  `json:"bps"`
	Embargoed bool   `json:"embargoed"`
}

type edition struct {
	Edition int64 `json:"edition"`
}

func setTariff(ctx contract.Context, change TariffChange) (edition, error) {
	if change.Bps < 0 || change.Bps > basisPoints {
		ctx.Reject(contract.Invalid, "bps must be from 0 to %d, not %d", basisPoints, change.Bps)
	}
	next := existing(ctx, tariffs.GetForUpdate, "country", change.Country).Edition + 1
	tariffs.Put(ctx, change.Country, Tariff{Bps: change.Bps, Embargoed: change.Embargoed, Edition: next})
	ctx.Emit("tariff_set", change)
	return edition{next}, nil
}

// tradingTariff returns the tariff of a country that is not embargoed, and keeps it so until the tree is decided.
func tradingTariff(ctx contract.Context, country string) Tariff {
	tariff := existing(ctx, tariffs.Get, "country", country)
	if tariff.Embargoed {
		ctx.Reject(Embargoed, "%s is embargoed", country)
	}
	return tariff
}

type goods struct {
	Country string `json:"country"`
	Value   int64  `json:"value"`
}

type assessment struct {
	Duty    int64 `json:"duty"`
	Edition int64 `json:"edition"`
}

func (v version) assess(ctx contract.Context, g goods) (assessment, error) {
	assessed := dutyOn(ctx, g)
	v.levy(ctx, v.deal(ctx, Cash), g, assessed.Duty)
	return assessed, nil
}

func dutyOn(ctx contract.Context, g goods) assessment {
	tariff := tradingTariff(ctx, g.Country)
	return assessment{Duty: up(ctx, g.Value, tariff.Bps, basisPoints), Edition: tariff.Edition}
}

func (v version) levy(ctx contract.Context, deal string, g goods, duty int64) {
	if v > 1 {
		sum(ctx, g.Value, duty) // A duty that nobody could pay must not be tried against what has been collected.
	}
	duties.Credit(ctx, g.Country, duty)
	declarations.Insert(ctx, deal, Declaration{Country: g.Country, Value: g.Value, Duty: duty})
}

// shipment is goods or money crossing a border, for which the payee gets their value.
type shipment struct {
	goods
	payment
	Payee string `json:"payee"`
}

func (s shipment) settlement(due int64) settlement {
	return settlement{payment: s.payment, Due: due, Payee: s.Payee, Amount: s.Value}
}

type cleared struct {
	assessment
	conversion
}

func (v version) clearShipment(ctx contract.Context, s shipment) (cleared, error) {
	assessed := dutyOn(ctx, s.goods)
	v.levy(ctx, v.deal(ctx, Title), s.goods, assessed.Duty)
	due := sum(ctx, s.Value, assessed.Duty)
	return contract.ForwardWith[cleared](ctx, routed(bankSettle, callerLedger(ctx), Route{}), s.settlement(due), assessed)
}

func (v version) screen(ctx contract.Context, s shipment) (Remitted, error) {
	tariff := tradingTariff(ctx, s.Country)
	declarations.Insert(ctx, v.deal(ctx, FX), Declaration{Country: s.Country, Value: s.Value})
	settle := routed(bankSettle, callerLedger(ctx), Route{})
	return contract.ForwardWith[Remitted](ctx, settle, s.settlement(s.Value), edition{tariff.Edition})
}
