package chain

import (
	"context"
	"encoding/json"
	"fmt"
)

// At names a block, by a tag or by its number.
type At string

// The tags that nodes know.
const (
	Latest    At = "latest"
	Safe      At = "safe"
	Finalized At = "finalized"
)

// Height names a block by its number.
func Height(number Quantity) At { return At(fmt.Sprintf("%#x", uint64(number))) }

// Block is some of a block's header.
type Block struct {
	Number, Timestamp, GasLimit, GasUsed, BaseFeePerGas Quantity
	Hash                                                Data
}

// Message is a call to a contract. One with no To creates a contract, and one with no Gas leaves that to the node.
type Message struct {
	From, To Address
	Input    []byte
	Gas      uint64
}

// MarshalJSON writes the message as eth_call takes it.
func (m Message) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		From Address  `json:"from,omitzero"`
		To   Address  `json:"to,omitzero"`
		Data Data     `json:"data"`
		Gas  Quantity `json:"gas,omitzero"`
	}{m.From, m.To, m.Input, Quantity(m.Gas)})
}

// ID returns the chain's id.
func (n *Node) ID(ctx context.Context) (uint64, error) { return n.quantity(ctx, "eth_chainId") }

// IsSyncing reports whether the node says that it has yet to catch up with its chain.
func (n *Node) IsSyncing(ctx context.Context) bool {
	var progress map[string]any // A node that has caught up says false.
	return n.Ask(ctx, &progress, "eth_syncing") == nil && progress != nil
}

// Block returns a block's header.
func (n *Node) Block(ctx context.Context, at At) (Block, error) {
	var block Block
	err := n.Ask(ctx, &block, "eth_getBlockByNumber", at, false)
	if err == nil && block.Hash == nil {
		err = fmt.Errorf("the chain's node has no block %q", at)
	}
	return block, err
}

// Call runs a message on the state after a block, and changes nothing.
func (n *Node) Call(ctx context.Context, m Message, at At) (Output, error) {
	var output Data
	err := n.Ask(ctx, &output, "eth_call", m, at)
	return Output(output), err
}

// Events returns the data of a contract's events with a signature, from one block to another, both included.
func (n *Node) Events(ctx context.Context, contract Address, signature string, first, last Quantity) ([]Output, error) {
	topic := Keccak([]byte(signature))
	var logs []struct{ Data Data }
	filter := map[string]any{"address": contract, "topics": []Data{topic[:]}, "fromBlock": first, "toBlock": last}
	err := n.Ask(ctx, &logs, "eth_getLogs", filter)
	events := make([]Output, len(logs))
	for i, log := range logs {
		events[i] = Output(log.Data)
	}
	return events, err
}

func (n *Node) quantity(ctx context.Context, method string, params ...any) (uint64, error) {
	var q Quantity
	err := n.Ask(ctx, &q, method, params...)
	return uint64(q), err
}

// View is a contract as it was after a block.
type View struct {
	Node     *Node
	Contract Address
	At       At
}

// Of returns another contract after the same block.
func (v View) Of(contract Address) View { return View{v.Node, contract, v.At} }

// Call returns what a function returns.
func (v View) Call(ctx context.Context, signature string, args ...any) (Output, error) {
	output, err := v.Node.Call(ctx, Message{To: v.Contract, Input: Input(signature, args...)}, v.At)
	if err == nil && len(output) == 0 {
		err = fmt.Errorf("there is no contract at %s that answers %s in block %s", v.Contract, signature, v.At)
	}
	return output, err
}

// Words is Call for a function that returns so many values of fixed sizes.
func (v View) Words(ctx context.Context, count int, signature string, args ...any) ([]Word, error) {
	output, err := v.Call(ctx, signature, args...)
	if err != nil {
		return nil, err
	}
	return output.Words(count)
}

// Word is Words for one value.
func (v View) Word(ctx context.Context, signature string, args ...any) (Word, error) {
	words, err := v.Words(ctx, 1, signature, args...)
	if err != nil {
		return Word{}, err
	}
	return words[0], nil
}
