//go:build outside

package evm_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
	"harbourline.example/calltree/wire"
)

const (
	opening = 1000
	delay   = 48 * time.Hour
)

// world is a port on a chain that mines each transaction at once. Alice and Bob have linked their addresses and approved the
// port. Alice has the opening amount of each ERC-20, and deed 7.
type world struct {
	*testing.T
	*evm.Connector
	chain                          *anvil.Chain
	ledger                         *ledger
	place                          evm.Place
	coin, unruly, deed             evm.Token
	alice, bob, authority, carrier *chain.Account
	drawn                          uint64
	supply                         map[string]int64
	// starves is set while a test has tries run out of gas.
	starves bool
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	w := &world{T: t, chain: anvil.For(t, anvil.Options{}), ledger: newLedger(7, 0, nil), supply: map[string]int64{}}
	w.alice, w.bob, w.authority, w.carrier = w.account("alice"), w.account("bob"), w.account("authority"), w.account("carrier")
	w.coin, w.unruly, w.deed = w.token("COIN", anvil.Coin), w.token("UNRULY", anvil.Unruly), w.token("DEED", anvil.Deed)
	w.place = must(evm.Deploy(t.Context(), w.carrier, w.deployment(w.coin, w.unruly, w.deed)))
	for member, account := range map[string]*chain.Account{"alice": w.alice, "bob": w.bob} {
		w.do(account, w.place.Link(member), w.place.Approve(w.coin), w.place.Approve(w.unruly), w.place.Approve(w.deed))
	}
	owner := w.alice.Address()
	w.do(w.alice, anvil.Mint(w.coin.Address, owner, opening), anvil.Mint(w.unruly.Address, owner, opening))
	w.do(w.alice, anvil.Mint(w.deed.Address, owner, 7))
	w.Connector = w.witness(evm.Finality{}, w.carrier)
	return w
}

func (w *world) deployment(list ...evm.Token) evm.Deployment {
	return evm.Deployment{
		Consortium: consortium[:], Validators: w.ledger.set, Port: "tokens", Tokens: list,
		Authority: w.authority.Address(), Delay: delay,
	}
}

func (w *world) witness(final evm.Finality, carrier *chain.Account) *evm.Connector {
	supply := func(_ context.Context, token string) (int64, error) { return w.supply[token], nil }
	config := evm.Config{Node: w.chain.Node, Place: w.place, Final: final, Carrier: carrier, Supply: supply}
	return must(evm.Open(w.Context(), config))
}

func (w *world) account(name string) *chain.Account { return must(w.chain.Account(w.Context(), name)) }

func (w *world) token(name, code string) evm.Token {
	address := must(w.carrier.Create(w.Context(), code))
	return evm.Token{Name: must(tokens.ParseName(name)), Address: address, Unique: code == anvil.Deed || code == anvil.MoodyDeed}
}

func (w *world) do(account *chain.Account, messages ...chain.Message) {
	for _, message := range messages {
		must(account.Do(w.Context(), message))
	}
}

func (w *world) behave(habit anvil.Habit, data ...byte) {
	w.starves = habit == anvil.BurnsGas
	w.do(w.bob, anvil.Behave(w.unruly.Address, habit, w.place.Address, data))
}

// reverts wants a message to fail with one of the Solidity's errors.
func (w *world) reverts(with string, from *chain.Account, m chain.Message) {
	w.Helper()
	m.From = from.Address()
	if _, err := w.chain.Call(w.Context(), m, chain.Latest); !chain.Reverted(err, with+"()") {
		w.Errorf("got %v, and want %s", err, with)
	}
}

func (w *world) view(contract chain.Address) chain.View {
	return chain.View{Node: w.chain.Node, Contract: contract, At: chain.Latest}
}

func (w *world) follower() chain.Address {
	return must(w.view(w.place.Address).Word(w.Context(), "follower()")).Address()
}

// has wants what Alice, Bob and the port have of a token.
func (w *world) has(token evm.Token, alice, bob, escrow uint64) {
	w.Helper()
	var got [3]uint64
	for i, owner := range []chain.Address{w.alice.Address(), w.bob.Address(), w.place.Address} {
		got[i] = must(w.view(token.Address).Word(w.Context(), "balanceOf(address)", owner)).Uint64()
	}
	if want := [3]uint64{alice, bob, escrow}; got != want {
		w.Errorf("Alice, Bob and the port have %v %s, and should have %v", got, token.Name, want)
	}
}

func (w *world) order(verb port.Verb, terms []byte) port.Order {
	w.drawn++
	return port.Order{Verb: verb, ID: port.NewID(0, w.drawn), Terms: terms}
}

// try takes from Alice, and gives to Bob, unless the terms are changed.
func (w *world) try(act tokens.Act, token evm.Token, value uint64, changes ...func(*tokens.Terms)) port.Order {
	terms := tokens.Terms{
		Act: act, Token: token.Name, Member: tokens.MemberHash("alice"),
		Payer: w.alice.Address(), Payee: w.bob.Address(), Value: chain.Word(chain.Encode(value)),
	}
	for _, change := range changes {
		change(&terms)
	}
	return w.order(port.Try, terms.Encode())
}

func (w *world) pay(token evm.Token, amount uint64, changes ...func(*tokens.Terms)) port.Order {
	return w.try(tokens.ActPay, token, amount, changes...)
}

func fromBob(t *tokens.Terms) {
	t.Member, t.Payer, t.Payee = tokens.MemberHash("bob"), t.Payee, t.Payer
}

func confirm(try port.Order) port.Order {
	return port.Order{Verb: port.Confirm, ID: try.ID, Terms: try.Terms}
}

func cancel(try port.Order) port.Order {
	return port.Order{Verb: port.Cancel, ID: try.ID, Terms: try.Terms}
}

func (w *world) leaf(orders ...port.Order) *wire.Leaf {
	return leafOf(port.Page{Port: "tokens", Place: w.place.Encode(), Orders: orders})
}

func (w *world) page(orders ...port.Order) connector.Page {
	receipt := w.ledger.receipt(w.leaf(orders...))
	return connector.Page{Orders: orders, Receipt: func() *wire.Receipt { return receipt }}
}

// message carries a whole page, as anyone may.
func (w *world) message(page *wire.Receipt) chain.Message {
	return chain.Message{To: w.place.Address, Input: must(evm.CarryInput(page, nil)), Gas: 1 << 24}
}

func (w *world) force(orders ...port.Order) { w.do(w.bob, w.message(w.page(orders...).Receipt())) }

// answers offers a page until it has any.
func (w *world) answers(witness *evm.Connector, page connector.Page) (got []port.Answer) {
	for until := time.Now().Add(2 * time.Minute); len(got) == 0 && time.Now().Before(until); {
		var err error
		got, err = witness.Carry(w.Context(), page)
		// A try that has run out of gas is answered as busy, with an error for the operator.
		if !w.starves || !errors.Is(err, connector.ErrOwnFailure) {
			check(err)
		}
	}
	return got
}

// want carries an order, and compares its answer's code, or its state if it has none.
func (w *world) want(answer string, order port.Order) port.Order {
	w.Helper()
	got := w.answers(w.Connector, w.page(order))
	if len(got) != 1 || got[0].Code != answer && got[0].Code+got[0].State.String() != answer {
		w.Fatalf("the %s of %s is answered %+v, and should be %s", order.Verb, order.ID, got, answer)
	}
	return order
}

// books are read by a new witness, which remembers no earlier block.
func (w *world) books(ids ...port.ID) connector.Books {
	inquiry := connector.Inquiry{Through: port.NewID(0, w.drawn), IDs: ids, Thorough: true}
	return must(w.witness(evm.Finality{}, nil).Books(w.Context(), inquiry))
}

func (w *world) reconciles(held int) {
	w.Helper()
	if books := w.books(); len(books.Held) != held || len(books.Problems) > 0 {
		w.Errorf("%d holds are open, and %d should be. The problems are %q", len(books.Held), held, books.Problems)
	}
}
