//go:build outside

package evm_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
)

// through returns a witness that only reads, and whose node gives some replies of its own.
func (w *world) through(reply func(method string, params []json.RawMessage) string) *evm.Connector {
	return must(evm.Open(w.Context(), evm.Config{Node: w.chain.Relay(w, reply), Place: w.place}))
}

func TestOutsideNoAnswerOfAnotherChainCounts(t *testing.T) {
	w := newWorld(t)
	var moved atomic.Bool
	witness := w.through(func(method string, _ []json.RawMessage) string {
		return map[bool]string{true: `{"result": "0x5"}`}[method == "eth_chainId" && moved.Load()]
	})
	page := w.page(w.want("held", w.pay(w.coin, 1)))
	moved.Store(true)
	if answers, err := witness.Carry(t.Context(), page); len(answers) > 0 || !errors.Is(err, connector.ErrOtherPlace) {
		t.Errorf("got %v and %v", answers, err)
	}
}

func TestOutsideATryThatRunsOutOfGasIsNamed(t *testing.T) {
	w := newWorld(t)
	for habit, starves := range map[anvil.Habit]bool{anvil.BurnsGas: true, anvil.Reverts: false} {
		w.behave(habit)
		_, err := w.Carry(t.Context(), w.page(w.want("busy", w.pay(w.unruly, 1))))
		if strings.Contains(fmt.Sprint(err), "run out of gas") != starves {
			t.Errorf("a token with habit %d gives %v", habit, err)
		}
	}
}

func TestOutsideAFinalityBeyondTheNodesStatesIsRefused(t *testing.T) {
	w := newWorld(t)
	wantRefused := func(depth uint32, want bool) {
		t.Helper()
		if _, err := evm.Time(t.Context(), w.chain.Node, evm.Depth(depth)); (err != nil) != want {
			t.Errorf("a depth of %d gives %v", depth, err)
		}
	}
	wantRefused(100, false)
	wantRefused(135, true) // The chain is too short to tell.
	check(w.chain.Mine(t.Context(), 200))
	wantRefused(30, false)
	wantRefused(100, true) // It keeps 64 states.
}

func TestOutsideAFullAuditOutlastsTheStateOfItsFirstBlock(t *testing.T) {
	w := newWorld(t)
	w.want("confirmed", confirm(w.want("held", w.pay(w.coin, 1))))
	open := w.want("held", w.pay(w.coin, 1))
	late := w.pay(w.coin, 1)
	check(w.chain.Mine(t.Context(), 8))
	var asked atomic.Int64
	witness := w.through(func(method string, _ []json.RawMessage) string {
		if method == "eth_getLogs" && asked.Add(1) == 1 {
			w.force(confirm(open), late, confirm(late))
			check(w.chain.Mine(t.Context(), 100))
			time.Sleep(2 * chain.Poll)
		}
		return ""
	})
	books := must(witness.Books(t.Context(), connector.Inquiry{Through: late.ID, IDs: []port.ID{open.ID, late.ID}, Thorough: true}))
	if books.Confirmed.Count != 3 || books.States[late.ID] != port.Confirmed {
		t.Errorf("the books are %+v", books)
	}
}

func TestOutsideANodesRateLimitIsNotATokensSilence(t *testing.T) {
	w := newWorld(t)
	holding := fmt.Sprintf("%x", chain.Input("holding(bytes16)"))
	witness := w.through(func(method string, params []json.RawMessage) string {
		limited := method == "eth_call" && strings.Contains(string(params[0]), holding)
		return map[bool]string{true: `{"error": {"code": -32005, "message": "request limit reached"}}`}[limited]
	})
	if books, err := witness.Books(t.Context(), connector.Inquiry{}); err == nil {
		t.Errorf("the audit leaves out %q", books.LeftOut)
	}
}

func TestOutsideAPortIsBornAtTheChainsOwnHeight(t *testing.T) {
	w := newWorld(t)
	const returnsSeven = "0x600760005260206000f3"
	check(w.chain.Ask(t.Context(), nil, "anvil_setCode", chain.Address{19: 100}, returnsSeven))
	place := must(evm.Deploy(t.Context(), w.carrier, w.deployment()))
	if born := must(w.view(place.Address).Word(t.Context(), "born()")).Uint64(); born != 7 {
		t.Errorf("where Arbitrum's precompile says 7, the port is born at %d", born)
	}
}

func TestOutsideAnAllowanceChangesOnlyFromOrToZero(t *testing.T) {
	w := newWorld(t)
	for allowed, want := range map[int]int{0: 1, 5: 2} {
		w.do(w.alice, chain.Message{To: w.coin.Address, Input: chain.Input("approve(address,uint256)", w.place.Address, allowed)})
		approvals := must(w.place.Approvals(t.Context(), w.view(w.place.Address), w.coin, w.alice.Address()))
		w.do(w.alice, approvals...)
		more := must(w.place.Approvals(t.Context(), w.view(w.place.Address), w.coin, w.alice.Address()))
		if len(approvals) != want || len(more) > 0 {
			t.Errorf("an allowance of %d takes %d approvals, and then %d more", allowed, len(approvals), len(more))
		}
	}
}

func TestOutsideEventsThatANodeHasPrunedAreNotALoss(t *testing.T) {
	w := newWorld(t)
	paid := w.want("confirmed", confirm(w.want("held", w.pay(w.coin, 1))))
	witness := w.through(func(method string, _ []json.RawMessage) string {
		return map[bool]string{true: `{"result": []}`}[method == "eth_getLogs"]
	})
	books, err := witness.Books(t.Context(), connector.Inquiry{Through: paid.ID, Thorough: true})
	if !strings.Contains(fmt.Sprint(err), "the node has the events of only 0") {
		t.Errorf("the books count %d confirms, and the error is %v", books.Confirmed.Count, err)
	}
}
