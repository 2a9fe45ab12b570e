// Package harbourline is calltree's first application: a trade-finance consortium whose deals move cargo titles, cash,
// duty, insurance, currency and loans across six ledgers. It is written against the public contract API alone.
package harbourline

import "harbourline.example/calltree/contract"

// Codes that only these contracts reject a call with.
const (
	NotOwner   = "not_owner"
	Encumbered = "encumbered"
	Embargoed  = "embargoed"
)

// The members with powers of their own.
const (
	RateFeed       = "ratefeed"
	CustomsService = "customs"
	// Treasury vouches for cash that enters the consortium.
	Treasury = "treasury"
)

// Version is the contracts' newest version, on which a new ledger should begin.
const Version = 2

// Contracts returns every version of the six contracts, newest first. Each ledger runs the contract that [ContractOf] names.
func Contracts() (all []contract.Definition) {
	for v := version(Version); v > 0; v-- {
		all = append(all,
			contract.Definition{Name: ContractOf(Cash), Version: uint32(v), Program: v.bank()},
			contract.Definition{Name: ContractOf(Title), Version: uint32(v), Program: v.registry()},
			contract.Definition{Name: ContractOf(Customs), Version: uint32(v), Program: v.office()},
			contract.Definition{Name: ContractOf(Insurance), Version: uint32(v), Program: v.cover()},
			contract.Definition{Name: ContractOf(FX), Version: uint32(v), Program: v.desk()},
			contract.Definition{Name: ContractOf(Pool), Version: uint32(v), Program: fund()},
		)
	}
	return all
}

// version is the receiver of the methods that differ between versions. Ledgers replay their blocks, so what an earlier
// version does must never change.
type version uint32

// deal names the records that a deal writes. An id belongs to one submitter on one root, so the name has all three. A caller
// is always in the deal's own region, and each method is part of only one kind of deal.
func (v version) deal(ctx contract.Context, rootKind string) string {
	if v == 1 {
		return ctx.RawID()
	}
	_, home, _ := splitLedger(callerLedger(ctx))
	return ledgerName(rootKind, home) + "/" + ctx.Submitter() + "/" + ctx.RawID()
}

// largeAmount is a million dollars.
const largeAmount = 100_000_000

// paysFirst reports whether a deal must take its payer's money before it draws on an FX position or an insurer's capacity.
// Whether those suffice shows in the rejection, so a member could otherwise measure them with dry runs of any size. Paying
// first costs a round trip, so a smaller deal does so only where that is free, or where its payer seems to lack the money.
func (v version) paysFirst(amount int64) bool { return v > 1 && amount > largeAmount }

// peek returns a balance as it was last committed, and holds up no deal.
func peek(ctx contract.Context, b contract.Balances, key string) (amount int64, found bool) {
	return contract.Records[int64](b).Peek(ctx, key)
}

// none is the result of a method that has nothing to say.
type none struct{}

// existing returns a record, or rejects the call if there is none. The read is one of the methods of its Records.
func existing[T any](ctx contract.Context, read func(contract.Context, string) (T, bool), what, key string) T {
	record, found := read(ctx, key)
	if !found {
		ctx.Reject(contract.NotFound, "there is no %s %.64q", what, key)
	}
	return record
}
