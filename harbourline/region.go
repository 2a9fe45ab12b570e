package harbourline

import (
	"strconv"
	"strings"

	"harbourline.example/calltree/contract"
)

// The kinds of ledger. A region has one of each, and in the first region these are also their names.
const (
	Cash      = "cash"
	Title     = "title"
	Customs   = "customs"
	Insurance = "insurance"
	FX        = "fx"
	Pool      = "pool"
)

const firstRegion = 1

var contractNames = map[string]string{
	Cash: "bank", Title: "registry", Customs: "office", Insurance: "cover", FX: "desk", Pool: "fund",
}

// ContractOf names the contract that a ledger of any region runs, or is empty if the ledger is not Harbourline's.
func ContractOf(ledger string) string {
	if kind, _, ok := splitLedger(ledger); ok {
		return contractNames[kind]
	}
	return ""
}

// ledgerName names a region's ledger of one kind: cash in the first region, and cash-2 in region 2.
func ledgerName(kind string, region int) string {
	if region == firstRegion {
		return kind
	}
	return kind + "-" + strconv.Itoa(region)
}

// splitLedger undoes ledgerName.
func splitLedger(name string) (kind string, region int, ok bool) {
	kind, suffix, regional := strings.Cut(name, "-")
	if !regional {
		return kind, firstRegion, true
	}
	region, err := strconv.Atoi(suffix)
	return kind, region, err == nil && region > firstRegion && suffix == strconv.Itoa(region)
}

// Route is the optional part of a deal's arguments that sends one step to another region.
type Route struct {
	// Via is a customs, insurance or FX ledger, such as customs-2, to use instead of the deal's own.
	Via *string `json:"via,omitempty"`
}

func (r Route) check(ctx contract.Context) {
	if r.Via == nil {
		return
	}
	_, home, _ := splitLedger(ctx.Ledger())
	if kind, region, ok := splitLedger(*r.Via); !ok || region == home || kind != Customs && kind != Insurance && kind != FX {
		ctx.Reject(contract.Invalid, "via must name another region's customs, insurance or fx ledger, not %.64q", *r.Via)
	}
}

// routed finds a method of the first region on the ledger that a deal uses for it. Home is any ledger of the deal's
// own region.
func routed[A, R any](method contract.Remote[A, R], home string, route Route) contract.Remote[A, R] {
	_, region, _ := splitLedger(home)
	if region == firstRegion && route.Via == nil {
		return method
	}
	kind, rest, _ := strings.Cut(string(method), "/")
	if route.Via != nil {
		if viaKind, viaRegion, _ := splitLedger(*route.Via); viaKind == kind {
			region = viaRegion
		}
	}
	return contract.Remote[A, R](ledgerName(kind, region) + "/" + rest)
}

// callerLedger is the ledger of the calling contract. A ledger that serves other regions finds the deal's own by it.
func callerLedger(ctx contract.Context) string {
	ledger, _, _ := strings.Cut(ctx.Caller(), "/")
	return ledger
}

// anyRegion allows the contract of every ledger of one kind.
func anyRegion(kind string) contract.Rule {
	name := ContractOf(kind)
	return func(ctx contract.Context) bool {
		ledger, caller, _ := strings.Cut(ctx.Caller(), "/")
		callerKind, _, ok := splitLedger(ledger)
		return ok && callerKind == kind && caller == name
	}
}

// ownRegion allows the contract of this region's ledger of one kind.
func ownRegion(kind string) contract.Rule {
	isKind := anyRegion(kind)
	return func(ctx contract.Context) bool {
		_, own, _ := splitLedger(ctx.Ledger())
		return isKind(ctx) && callerLedger(ctx) == ledgerName(kind, own)
	}
}
