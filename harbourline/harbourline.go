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

// Contracts returns the six contracts. Each ledger runs the one that [ContractOf] names.
func Contracts() []contract.Definition {
	return []contract.Definition{
		{Name: ContractOf(Cash), Version: 1, Program: bank()},
		{Name: ContractOf(Title), Version: 1, Program: registry()},
		{Name: ContractOf(Customs), Version: 1, Program: office()},
		{Name: ContractOf(Insurance), Version: 1, Program: cover()},
		{Name: ContractOf(FX), Version: 1, Program: desk()},
		{Name: ContractOf(Pool), Version: 1, Program: fund()},
	}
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
