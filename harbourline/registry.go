package harbourline

import (
	"cmp"
	"strings"

	"harbourline.example/calltree/contract"
)

const (
	cargoes contract.Records[CargoTitle] = "cargo/"

	registryPledge  contract.Remote[pledge, pledged]   = "title/registry.pledge"
	registryRelease contract.Remote[release, released] = "title/registry.release"
)

// CargoTitle is the record title/registry/cargo/CARGO.
type CargoTitle struct {
	Owner   string `json:"owner"`
	Lien    bool   `json:"lien"`
	Version int64  `json:"version"`
}

func (v version) registry() contract.Program {
	return contract.Native{
		Methods: map[string]contract.Handler{
			"sell":           contract.Func(v.sell, contract.AnyMember),
			"inspect":        contract.Func(inspect, contract.AnyMember),
			"register_cargo": contract.Func(registerCargo, contract.SignedBy(CustomsService)),
			"pledge":         contract.Func(takePledge, ownRegion(Cash)),
			"release":        contract.Func(liftLien, ownRegion(Pool)),
		},
		Readable: func(_, key string) bool { return strings.HasPrefix(key, string(cargoes)) },
	}
}

// TitleChange is the events "sold", "pledged" (a sale that leaves a lien) and "released", which the institutions of the
// cargo's owners see.
type TitleChange struct {
	Cargo string `json:"cargo"`
	// Seller is empty in a release.
	Seller  string `json:"seller"`
	Owner   string `json:"owner"`
	Version int64  `json:"version"`
}

func (c TitleChange) announce(ctx contract.Context, name string) {
	ctx.EmitTo([]string{institutionOf(c.Owner), institutionOf(cmp.Or(c.Seller, c.Owner))}, name, c)
}

// convey passes a cargo from its owner to a buyer, and returns its new version.
func convey(ctx contract.Context, cargo, seller, buyer string, lien bool) int64 {
	title := existing(ctx, cargoes.GetForUpdate, "cargo", cargo)
	if title.Owner != seller {
		ctx.Reject(NotOwner, "%.64q does not own %s", seller, cargo)
	}
	if title.Lien {
		rejectEncumbered(ctx, cargo)
	}
	cargoes.Put(ctx, cargo, CargoTitle{Owner: buyer, Lien: lien, Version: title.Version + 1})
	return title.Version + 1
}

func rejectEncumbered(ctx contract.Context, cargo string) {
	ctx.Reject(Encumbered, "%s has a lien", cargo)
}

// Sale is the arguments of title/registry.sell.
type Sale struct {
	Cargo    string  `json:"cargo"`
	Seller   string  `json:"seller"`
	Buyer    string  `json:"buyer"`
	Price    int64   `json:"price"`
	Currency string  `json:"currency"`
	Country  string  `json:"country"`
	Insurer  *string `json:"insurer,omitempty"`
	Route
}

// Sold is the result of title/registry.sell.
type Sold struct {
	Version int64 `json:"version"`
	Duty    int64 `json:"duty"`
	Edition int64 `json:"edition"`
	Cost    int64 `json:"cost"`
	Tick    int64 `json:"tick"`
	Premium int64 `json:"premium"`
}

// uninsured is the registry's own part of Sold when there is no insurer.
type uninsured struct {
	Version int64 `json:"version"`
	Premium int64 `json:"premium"`
}

func (v version) sell(ctx contract.Context, sale Sale) (Sold, error) {
	sale.check(ctx)
	requireTrade(ctx, sale.Seller, sale.Buyer, sale.Price)
	version := convey(ctx, sale.Cargo, sale.Seller, sale.Buyer, false)
	TitleChange{sale.Cargo, sale.Seller, sale.Buyer, version}.announce(ctx, "sold")

	clearance, shipped := routed(officeClear, ctx.Ledger(), sale.Route), shipment{
		goods:   goods{Country: sale.Country, Value: sale.Price},
		payment: payment{Payer: sale.Buyer, Currency: sale.Currency, Route: sale.Route},
		Payee:   sale.Seller,
	}
	if sale.Insurer == nil {
		return contract.ForwardWith[Sold](ctx, clearance, shipped, uninsured{Version: version})
	}
	clearing := clearance.Start(ctx, shipped)
	insurer, cover := routed(coverBind, ctx.Ledger(), sale.Route), binding{
		Policy: Policy{Cargo: sale.Cargo, Insurer: *sale.Insurer, Value: sale.Price},
		Payer:  sale.Buyer,
	}
	insured := bound{Later: true}
	switch {
	case v == 1:
		insured = insurer.Call(ctx, application{binding: cover})
	case !v.paysFirst(sale.Price):
		insured = insurer.Call(ctx, application{binding: cover, Unpaid: &exchange{Due: sale.Price, Currency: sale.Currency}})
	}
	if insured.Later {
		clearing.Wait()
		insured = insurer.Call(ctx, application{binding: cover})
	}
	cleared := clearing.Wait()
	return Sold{version, cleared.Duty, cleared.Edition, cleared.Cost, cleared.Tick, insured.Premium}, nil
}

// CargoRef is the arguments of title/registry.inspect.
type CargoRef struct {
	Cargo string `json:"cargo"`
}

// Inspection is the result of title/registry.inspect.
type Inspection struct {
	CargoTitle
	Loan int64 `json:"loan"`
}

func inspect(ctx contract.Context, ref CargoRef) (Inspection, error) {
	title := existing(ctx, cargoes.Get, "cargo", ref.Cargo)
	return Inspection{title, routed(fundOwed, ctx.Ledger(), Route{}).Call(ctx, ref).Loan}, nil
}

// Registration is the arguments of title/registry.register_cargo, which customs and the owner's institution sign.
type Registration struct {
	Cargo string `json:"cargo"`
	Owner string `json:"owner"`
}

func registerCargo(ctx contract.Context, r Registration) (none, error) {
	if !cargoName.MatchString(r.Cargo) {
		ctx.Reject(contract.Invalid, "a cargo is named by 1 to 64 letters, digits, - or _, not %.64q", r.Cargo)
	}
	requireAccountName(ctx, r.Owner)
	ctx.RequireSigner(institutionOf(r.Owner))
	cargoes.Insert(ctx, r.Cargo, CargoTitle{Owner: r.Owner})
	ctx.Emit("cargo_registered", r)
	return none{}, nil
}

type pledge struct {
	Seller  string  `json:"seller"`
	Drawing drawing `json:"drawing"`
}

type revision struct {
	Version int64 `json:"version"`
}

type pledged struct {
	revision
	underwriting
}

// takePledge locks the cargo late, because only another ledger can release that lock.
func takePledge(ctx contract.Context, p pledge) (pledged, error) {
	insured := routed(fundDraw, ctx.Ledger(), Route{}).Call(ctx, p.Drawing)
	version := convey(ctx, p.Drawing.Cover.Cargo, p.Seller, p.Drawing.Loan.Borrower, true)
	TitleChange{p.Drawing.Cover.Cargo, p.Seller, p.Drawing.Loan.Borrower, version}.announce(ctx, "pledged")
	return pledged{revision{version}, insured}, nil
}

type release struct {
	payment
	Cargo string `json:"cargo"`
	Due   int64  `json:"due"`
}

type released struct {
	revision
	conversion
}

// liftLien locks the cargo early, unlike takePledge. Locking late would make a repayment the slowest of the deals.
func liftLien(ctx contract.Context, r release) (released, error) {
	title := existing(ctx, cargoes.GetForUpdate, "cargo", r.Cargo)
	title.Lien = false
	title.Version++
	cargoes.Put(ctx, r.Cargo, title)
	TitleChange{Cargo: r.Cargo, Owner: title.Owner, Version: title.Version}.announce(ctx, "released")
	settle := routed(bankSettle, ctx.Ledger(), Route{})
	return contract.ForwardWith[released](ctx, settle, settlement{payment: r.payment, Due: r.Due}, revision{title.Version})
}
