//go:build outside

package evm_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/wire"
)

func TestOutsideTheChainKnowsTheQuorumOfEverySize(t *testing.T) {
	w := newWorld(t)
	for seats := limits.FewestSeats; seats <= limits.MostSeats; seats++ {
		retired := w.ledger
		w.ledger = w.ledger.rotate(seats)
		w.want("held", w.pay(w.coin, 1))

		leaf := w.leaf(w.pay(w.coin, 1))
		header, proof := w.ledger.prove(leaf)
		short := &wire.Receipt{Certificate: w.ledger.certify(header, w.ledger.set.Quorum()-1), Proof: proof}
		w.reverts("NoQuorum", w.bob, w.message(short))
		short.Certificate.Signers |= 1 << seats
		w.reverts("NoQuorum", w.bob, w.message(short))
		short.Certificate.Signers ^= 1<<seats | 1
		w.reverts("BadSignature", w.bob, w.message(short))
		w.reverts("OtherEpoch", w.bob, w.message(retired.receipt(leaf)))
	}
}

func TestOutsideTheChainObeysOnlyItsOwnCertifiedPages(t *testing.T) {
	w := newWorld(t)
	orders := []port.Order{w.pay(w.coin, 1)}
	for _, c := range []struct {
		refusal string
		spoil   func(*wire.Header, *wire.Proof)
	}{
		{"OtherLedger", func(h *wire.Header, _ *wire.Proof) { h.Version++ }},
		{"OtherLedger", func(h *wire.Header, _ *wire.Proof) { h.Consortium = make([]byte, 32) }},
		{"OtherLedger", func(h *wire.Header, _ *wire.Proof) { h.Ledger = "title" }},
		{"OtherEpoch", func(h *wire.Header, _ *wire.Proof) { h.Epoch++ }},
		{"OtherEpoch", func(h *wire.Header, _ *wire.Proof) { h.Cuts++ }},
		{"OtherEpoch", func(h *wire.Header, _ *wire.Proof) { h.Cut = &wire.Cut{} }},
		{"NotInBlock", func(_ *wire.Header, p *wire.Proof) { p.Leaf[len(p.Leaf)-1]++ }},
		{"NotInBlock", func(_ *wire.Header, p *wire.Proof) { p.Index += 8 }},
		{"NotInBlock", func(_ *wire.Header, p *wire.Proof) { p.Path = p.Path[1:] }},
	} {
		header, proof := w.ledger.prove(w.leaf(orders...))
		c.spoil(header, proof)
		w.reverts(c.refusal, w.bob, w.message(&wire.Receipt{Certificate: w.ledger.certify(header, 7), Proof: proof}))
	}
	for _, page := range []port.Page{
		{Port: "token", Place: w.place.Encode(), Orders: orders},
		{Port: "tokens", Place: evm.Place{Chain: 1, Address: w.place.Address}.Encode(), Orders: orders},
		{Port: "tokens", Place: evm.Place{Chain: w.place.Chain, Address: w.coin.Address}.Encode(), Orders: orders},
		{Port: "tokens"},
	} {
		w.reverts("OtherPort", w.bob, w.message(w.ledger.receipt(leafOf(page))))
	}
	// A contract chooses the bytes of its events.
	event := &wire.Leaf{Statement: &wire.Leaf_Event{Event: &wire.Event{Data: must(w.leaf(orders...).MarshalVT())}}}
	w.reverts("Malformed", w.bob, w.message(w.ledger.receipt(event)))
	w.want("held", orders[0])
}

func TestOutsideTheChainTellsRivalCutsApart(t *testing.T) {
	w := newWorld(t)
	own, rival := bytes.Repeat([]byte{1}, 32), append(bytes.Repeat([]byte{1}, 31), 2)
	w.ledger = newLedger(4, 1, own)
	deployment := w.deployment(w.coin)
	deployment.Cut = own
	w.place = must(evm.Deploy(t.Context(), w.carrier, deployment))
	leaf := w.leaf(w.pay(w.coin, 1))
	for _, spoil := range []func(*wire.Header){
		func(h *wire.Header) { h.StateDigest = newLedger(4, 1, rival).header().StateDigest },
		func(h *wire.Header) { h.Cuts = 0 },
		func(h *wire.Header) { h.StateDigest[len(h.StateDigest)-1] = 5 },
		func(h *wire.Header) { h.StateDigest = h.StateDigest[:len(h.StateDigest)-1] },
		func(h *wire.Header) { h.StateDigest = h.StateDigest[len(h.StateDigest)-33:] },
	} {
		header, proof := w.ledger.prove(leaf)
		spoil(header)
		if bytes.Equal(header.AfterCut(), own) {
			t.Fatalf("%v still follows the cut", header)
		}
		w.reverts("OtherEpoch", w.bob, w.message(&wire.Receipt{Certificate: w.ledger.certify(header, 4), Proof: proof}))
	}
	rivalsHandover := newLedger(4, 1, rival).rotate(4).handovers[0]
	w.reverts("OtherEpoch", w.bob, chain.Message{To: w.follower(), Input: must(evm.FollowInput(rivalsHandover))})
	w.do(w.bob, w.message(w.ledger.receipt(leaf)))
}

func TestOutsideTheChainTakesOnlyTheHandoverThatWasSigned(t *testing.T) {
	w := newWorld(t)
	next, strangers := w.ledger.rotate(4), newLedger(4, 9, nil)
	follow := func(handover *wire.Certificate) chain.Message {
		return chain.Message{To: w.follower(), Input: must(evm.FollowInput(handover))}
	}
	w.reverts("NoQuorum", w.bob, follow(w.ledger.handover(next.set, 4)))
	w.reverts("OtherEpoch", w.bob, follow(next.handover(strangers.set, 4)))

	const keyBytes = 256
	genuine, other := follow(next.handovers[0]), follow(w.ledger.handover(strangers.set, 5))
	lastKey := len(genuine.Input) - keyBytes
	other.Input = slices.Concat(genuine.Input[:lastKey], other.Input[lastKey:])
	w.reverts("BadValidators", w.bob, other)
	other.Input = bytes.Clone(genuine.Input)
	other.Input[len(other.Input)-1]++ // This has the key's x and its sign, and is not on the curve.
	w.reverts("BadPoint", w.bob, other)

	w.do(w.bob, genuine)
	w.reverts("OtherEpoch", w.bob, genuine)
	w.ledger = next.rotate(10).rotate(7)
	w.want("held", w.pay(w.coin, 1))
}

func TestOutsideDeployingNamesWhatIsWrong(t *testing.T) {
	w := newWorld(t)
	old := must(anvil.For(t, anvil.Options{Hardfork: "cancun"}).Account(t.Context(), "carrier"))
	refused := func(why string, payer *chain.Account, d evm.Deployment) {
		t.Helper()
		if _, err := evm.Deploy(t.Context(), payer, d); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, and want %s", err, why)
		}
	}
	refused("lacks EIP-2537", old, w.deployment())
	refused("the same name or address", w.carrier, w.deployment(w.coin, w.coin))
	refused("no contract at", w.carrier, w.deployment(evm.Token{Name: w.coin.Name, Address: w.bob.Address()}))
	refused("is given as an ERC-20", w.carrier, w.deployment(evm.Token{Name: w.deed.Name, Address: w.deed.Address}))
	w.behave(anvil.Fine)
	refused("at least 9 zeros", w.carrier, w.deployment(w.unruly))
	w.ledger.set.Scheme = wire.Scheme_SCHEME_ED25519
	refused("only BLS", w.carrier, w.deployment())
}
