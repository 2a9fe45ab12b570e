package evm

import (
	"context"
	"math/rand/v2"
	"time"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

// Change is a change to a port's contract. Its authority can make any, after the delay. The ledger's governance can make those of
// Allow, Retire, SetStepGas and SetFollower at once, as the terms of an instruction.
type Change []byte

// Allow adds tokens.
func Allow(list ...Token) Change {
	return chain.Input("allow((bytes16,(address,bool,uint8,bool))[])", listings(list))
}

// Retire keeps a token out of new deals other than withdrawals, or lets it in again. Whatever is wrong with a retired token's
// books no longer stops the port, and the vault pays no more in it.
func Retire(token tokens.Name, retired bool) Change {
	return chain.Input("retire(bytes16,bool)", chain.Left(token[:]), retired)
}

// A port begins with LeastStepGas.
const (
	LeastStepGas = 1_000_000
	MostStepGas  = 4_000_000
)

// SetStepGas changes the gas with which each order runs. It may be at most a quarter of a block's.
func SetStepGas(gas uint32) Change { return chain.Input("setStepGas(uint32)", uint64(gas)) }

// SetFollower has another contract check the ledger's certificates.
func SetFollower(follower chain.Address) Change { return chain.Input("setFollower(address)", follower) }

// SetAuthority passes the authority on.
func SetAuthority(authority chain.Address) Change {
	return chain.Input("setAuthority(address)", authority)
}

// Overrule carries out orders that no ledger has certified.
func Overrule(orders ...port.Order) Change {
	var list chain.List
	for _, order := range orders {
		list = append(list, chain.Tuple{int(order.Verb), chain.Left(order.ID[:]), order.Terms})
	}
	return chain.Input("overrule((uint8,bytes16,bytes)[])", list)
}

// VaultOrders returns the orders with which the authority makes a deposit from an address, or a withdrawal to one.
func VaultOrders(
	ctx context.Context, at chain.View, act tokens.Act, token tokens.Name, owner chain.Address, amount uint64,
) ([]port.Order, error) {
	member, err := at.Word(ctx, "members(address)", owner)
	terms := tokens.Terms{
		Act: act, Token: token, Member: [16]byte(member[:]), Payer: owner, Payee: owner, Value: chain.Word(chain.Encode(amount)),
	}.Encode()
	id := port.NewID(ownSeries, rand.Uint64())
	return []port.Order{{Verb: port.Try, ID: id, Terms: terms}, {Verb: port.Confirm, ID: id, Terms: terms}}, err
}

// ownSeries is the series of the ids of the authority's own tries. Those are in no tally.
const ownSeries = 1<<64 - 1

// Announce returns the message with which the authority starts a change's delay. It replaces any change that is waiting.
func (p Place) Announce(change Change) chain.Message {
	return chain.Message{To: p.Address, Input: chain.Input("announce(bytes)", []byte(change))}
}

// Due returns when the change that has been announced can be made, or zero if there is none.
func Due(ctx context.Context, at chain.View) (time.Time, error) {
	due, err := at.Word(ctx, "due()")
	if due.Uint64() == 0 {
		return time.Time{}, err
	}
	return time.Unix(int64(due.Uint64()), 0).UTC(), err
}

// Enact returns the message with which anyone makes the change that is due.
func (p Place) Enact() chain.Message {
	return chain.Message{To: p.Address, Input: chain.Input("enact()")}
}

// Link returns the message with which an address lets a member spend what it has approved.
func (p Place) Link(member string) chain.Message {
	return chain.Message{To: p.Address, Input: chain.Input("link(string)", member)}
}

// Approvals returns the messages that an address has yet to send so that the port may take any amount of a token. Some tokens,
// such as USDT, change an allowance only from or to zero.
func (p Place) Approvals(ctx context.Context, at chain.View, token Token, owner chain.Address) ([]chain.Message, error) {
	if token.Unique {
		return []chain.Message{p.Approve(token)}, nil
	}
	allowed, err := at.Of(token.Address).Word(ctx, "allowance(address,address)", owner, p.Address)
	const ampleBits = 200
	switch bits := allowed.Int().BitLen(); {
	case err != nil || bits > ampleBits:
		return nil, err
	case bits == 0:
		return []chain.Message{p.Approve(token)}, nil
	}
	return []chain.Message{{To: token.Address, Input: chain.Input("approve(address,uint256)", p.Address, 0)}, p.Approve(token)}, nil
}

// Approve returns the message with which an address lets the port take any amount of a token.
func (p Place) Approve(token Token) chain.Message {
	if token.Unique {
		return chain.Message{To: token.Address, Input: chain.Input("setApprovalForAll(address,bool)", p.Address, true)}
	}
	var unlimited chain.Word
	for i := range unlimited {
		unlimited[i] = 0xff
	}
	return chain.Message{To: token.Address, Input: chain.Input("approve(address,uint256)", p.Address, unlimited)}
}
