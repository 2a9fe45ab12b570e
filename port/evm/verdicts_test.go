//go:build outside

package evm_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

// gagged allows a token that acts like another, and gives Alice an amount of it, or an id.
func (w *world) gagged(like evm.Token, value uint64) evm.Token {
	token := evm.Token{Name: must(tokens.ParseName("GAGGED")), Unique: like.Unique}
	token.Address = must(w.carrier.Create(w.Context(), anvil.Gagged, like.Address))
	w.want("confirmed", w.order(port.Instruct, evm.Allow(token)))
	w.do(w.alice, w.place.Approve(token), anvil.Mint(token.Address, w.alice.Address(), value))
	return token
}

// busyWithout has each of a token's functions revert, and then run out of gas, and wants a try to be busy every time.
func (w *world) busyWithout(act tokens.Act, token evm.Token, signatures ...string) {
	w.Helper()
	for _, signature := range signatures {
		for _, sentence := range []string{"paused", ""} {
			w.do(w.bob, anvil.Gag(token.Address, signature, sentence))
			w.starves = sentence == ""
			if got := w.answers(w.Connector, w.page(w.try(act, token, 7))); len(got) != 1 || got[0].State != port.Busy {
				w.Errorf("while %s fails with %q, a try is answered %+v", signature, sentence, got)
			}
		}
	}
	w.starves = false
}

func TestOutsideNoSilenceOfACoinIsAVerdict(t *testing.T) {
	w := newWorld(t)
	coin := w.gagged(w.coin, opening)
	w.busyWithout(tokens.ActPay, coin, "balanceOf(address)", "transferFrom(address,address,uint256)", "transfer(address,uint256)")
	w.do(w.alice, chain.Message{To: coin.Address, Input: chain.Input("approve(address,uint256)", w.place.Address, 6)})
	w.busyWithout(tokens.ActPay, coin, "allowance(address,address)")
	w.want("held", w.pay(coin, 6))
}

func TestOutsideNoSilenceOfADeedIsAVerdict(t *testing.T) {
	w := newWorld(t)
	deed := w.gagged(w.deed, 7)
	w.busyWithout(tokens.ActDeliver, deed, "ownerOf(uint256)", "transferFrom(address,address,uint256)")
	w.want("not_owner", w.try(tokens.ActDeliver, deed, 8))
	for _, sentence := range []string{"ERC721: invalid token ID", "ERC721: owner query for nonexistent token"} {
		w.do(w.bob, anvil.Gag(deed.Address, "ownerOf(uint256)", sentence))
		w.want("not_owner", w.try(tokens.ActDeliver, deed, 8))
	}
	w.do(w.alice, chain.Message{To: deed.Address, Input: chain.Input("setApprovalForAll(address,bool)", w.place.Address, false)})
	w.busyWithout(tokens.ActDeliver, deed, "isApprovedForAll(address,address)", "getApproved(uint256)")
}

func TestOutsideASilentTokenHidesNoShortfallOfAnother(t *testing.T) {
	w := newWorld(t)
	silent := w.gagged(w.coin, opening)
	w.want("held", w.pay(w.coin, 10))
	w.do(w.bob, anvil.Gag(silent.Address, "balanceOf(address)", "paused"))
	running := func() connector.Books {
		return must(w.witness(evm.Finality{}, nil).Books(t.Context(), connector.Inquiry{}))
	}
	require.Equal(t, []string{"GAGGED"}, running().LeftOut)
	require.Empty(t, running().Problems)
	require.Len(t, w.books().Problems, 1)
	w.do(w.bob, chain.Message{To: w.coin.Address, Input: chain.Input("burn(address,uint256)", w.place.Address, 1)})
	require.Equal(t, []string{"the port's holds and vault come to 10 COIN, but it has only 9"}, running().Problems)
}
