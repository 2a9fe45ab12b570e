package contract

import "slices"

// Rule says who may call a method. It may look at the caller and the signers, but not at state.
type Rule func(Context) bool

// AnyMember lets any member call the method directly. It lets no contract call it.
func AnyMember(ctx Context) bool { return ctx.Caller() == "" }

// SignedBy allows a direct call that one of these members has signed. It lets no contract call the method.
func SignedBy(members ...string) Rule {
	return func(ctx Context) bool { return AnyMember(ctx) && slices.ContainsFunc(members, ctx.SignedBy) }
}

// CalledBy allows these contracts, each written ledger/contract. To allow a contract on another ledger is to believe
// what that ledger's validators certify about the arguments and the signers.
func CalledBy(contracts ...string) Rule {
	return func(ctx Context) bool { return ctx.Caller() != "" && slices.Contains(contracts, ctx.Caller()) }
}
