package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// Gwei is the unit in which prices of gas are usually given.
	Gwei = 1_000_000_000
	// DefaultMostPrice is the most that an Account pays for a unit of gas, unless it is given another limit.
	DefaultMostPrice = 500 * Gwei
	// MostGas is the most that a transaction may have, by EIP-7825.
	MostGas = 1 << 24
	// Poll is how often a node is asked whether there is a new block.
	Poll = 50 * time.Millisecond
	// patientBlocks is how many blocks may pass an account's next transaction over before it is taken for lost.
	patientBlocks = 4
	// A chain may make no block until it has a transaction. So while there is none, transactions are sent again after quietTime,
	// and are given up if the node still lacks the first after patientBlocks times that.
	quietTime = 2 * time.Second
	// receiptLag is how long a node may take to index a block's receipts.
	receiptLag = 30 * time.Second
	// mostRaises bounds how often the price of gas is doubled.
	mostRaises = 20
)

// ErrLost means that a transaction has been dropped, outbid or passed over. It may yet be mined, unless another takes its nonce.
var ErrLost = errors.New("the chain has not taken the transaction")

// Account sends one key's transactions, without waiting for earlier ones. It is safe for concurrent use.
//
// Nodes drop transactions, so it sends again those that a block has left out. If several blocks do, it gives them all up, and the
// next that it is given take their nonces at a higher price. That suits callers who can tell from the chain what is still to be
// done.
type Account struct {
	node      *Node
	key       *Key
	mostPrice uint64

	mu    sync.Mutex
	chain uint64
	// The nonces from mined up to next are on their way, and the first has been since a block.
	mined, next uint64
	since       Quantity
	// signed has those of them that this Account made, which it last sent after a block.
	signed    map[uint64]Data
	sentAfter Quantity
	// sentAt is when that was, and quiet counts the times that they have been sent again with no new block.
	sentAt time.Time
	quiet  int
	// The nonces below contested may have lost transactions, which the price must be raised to replace.
	contested uint64
	raises    int
	// round counts how often the transactions on their way have been given up.
	round int
}

// NewAccount returns the account of a key, which pays at most so many wei for a unit of gas. Zero means DefaultMostPrice.
func NewAccount(node *Node, key *Key, mostPrice uint64) *Account {
	return &Account{node: node, key: key, mostPrice: cmp.Or(mostPrice, DefaultMostPrice), signed: map[uint64]Data{}}
}

// Address returns the account's address.
func (a *Account) Address() Address { return a.key.address }

// Node returns the node to which the account sends.
func (a *Account) Node() *Node { return a.node }

// Sent is a transaction that a node has accepted.
type Sent struct {
	hash  Data
	nonce uint64
	// round is the account's when this was sent.
	round int
}

// Mined is a transaction that succeeded in a block, which may not be final.
type Mined struct {
	BlockNumber, GasUsed, Status Quantity
	ContractAddress              Address
}

// Do is Send and then Await.
func (a *Account) Do(ctx context.Context, m Message) (Mined, error) {
	sent, err := a.Send(ctx, m)
	if err != nil {
		return Mined{}, err
	}
	return a.Await(ctx, sent)
}

// Create deploys a contract, given its code in hexadecimal as solc writes it, and its constructor's arguments.
func (a *Account) Create(ctx context.Context, code string, args ...any) (Address, error) {
	var input Data
	if err := input.UnmarshalText([]byte(strings.TrimSpace(code))); err != nil {
		return Address{}, fmt.Errorf("the contract's code: %w", err)
	}
	mined, err := a.Do(ctx, Message{Input: append(input, Encode(args...)...)})
	return mined.ContractAddress, err
}

// Send signs a message, and gives it to the node.
func (a *Account) Send(ctx context.Context, m Message) (Sent, error) {
	m.From = a.Address()
	var estimate uint64
	if m.Gas == 0 {
		var err error
		estimate, err = a.node.quantity(ctx, "eth_estimateGas", m)
		if err != nil {
			return Sent{}, err
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	head, err := a.catchUp(ctx)
	if err != nil {
		return Sent{}, err
	}
	m.Gas = cmp.Or(m.Gas, withMargin(estimate, uint64(head.GasLimit)))
	sent, err := a.offer(ctx, m, head)
	if _, refused := errors.AsType[*Error](err); !refused {
		return sent, err
	}
	switch pending, unknown := a.nonce(ctx, "pending"); {
	case pending > a.next: // The node has a transaction with this nonce already, such as one from before a restart.
		a.contest(pending)
	case unknown == nil && a.raises > 0: // There is nothing to outbid, and the raise may be past the balance or the node's cap.
		a.raises = 0
		return a.offer(ctx, m, head)
	}
	return sent, err
}

// withMargin adds a quarter to an estimate of gas, as far as the chain's limits allow.
func withMargin(estimate, blockGas uint64) uint64 {
	if estimate <= MostGas {
		blockGas = min(blockGas, MostGas)
	}
	return max(estimate, min(estimate+estimate/4, blockGas))
}

func (a *Account) offer(ctx context.Context, m Message, head Block) (Sent, error) {
	offer, err := a.price(ctx, head)
	if err != nil {
		return Sent{}, err
	}
	sent := Sent{nonce: a.next, round: a.round}
	signed := transaction{m, a.chain, sent.nonce, offer}.sign(a.key)
	if err := a.node.Ask(ctx, &sent.hash, "eth_sendRawTransaction", Data(signed)); err != nil {
		return Sent{}, err
	}
	a.signed[a.next] = signed
	a.next++
	return sent, nil
}

// Await waits until a transaction is in a block, and fails if it reverted there.
func (a *Account) Await(ctx context.Context, sent Sent) (Mined, error) {
	for seen, looked := uint64(0), time.Now(); ; {
		height, err := a.node.quantity(ctx, "eth_blockNumber")
		if err != nil {
			return Mined{}, err
		}
		if height != seen || time.Since(looked) >= quietTime/2 {
			if mined, ended, err := a.look(ctx, sent); ended || err != nil {
				return mined, err
			}
			seen, looked = height, time.Now()
		}
		select {
		case <-ctx.Done():
			return Mined{}, ctx.Err()
		case <-time.After(Poll):
		}
	}
}

func (a *Account) look(ctx context.Context, sent Sent) (mined Mined, ended bool, err error) {
	a.mu.Lock()
	_, err = a.catchUp(ctx)
	givenUp := sent.round != a.round
	onItsWay := !givenUp && a.mined <= sent.nonce
	a.mu.Unlock()
	if err != nil || onItsWay {
		return mined, false, err
	}
	for until := time.Now().Add(receiptLag); ; time.Sleep(Poll) {
		err = a.node.Ask(ctx, &mined, "eth_getTransactionReceipt", sent.hash)
		if err != nil || mined.BlockNumber != 0 || givenUp || time.Now().After(until) {
			break
		}
	}
	switch {
	case err != nil:
	case mined.BlockNumber == 0:
		err = ErrLost
	case mined.Status == 0:
		err = fmt.Errorf("transaction %#x reverted", []byte(sent.hash))
	}
	return mined, true, err
}

// catchUp learns how many of the account's transactions have been mined, and gives up those on their way if they are lost.
func (a *Account) catchUp(ctx context.Context) (head Block, err error) {
	if a.chain == 0 {
		if a.next, err = a.nonce(ctx, "pending"); err != nil {
			return head, err
		}
		if a.chain, err = a.node.ID(ctx); err != nil {
			return head, err
		}
	}
	if head, err = a.node.Block(ctx, Latest); err != nil {
		return head, err
	}
	mined, err := a.nonce(ctx, Height(head.Number))
	if err != nil {
		return head, err
	}
	if mined != a.mined || mined >= a.next || a.since == 0 {
		a.since = head.Number
	}
	if head.Number != a.sentAfter || mined >= a.next {
		a.sentAt, a.quiet = time.Now(), 0
	}
	if undone := mined < a.mined; undone || head.Number >= a.since+patientBlocks || a.isMissing(ctx, mined) {
		a.contest(a.next)
		a.next, a.since, a.round, a.quiet = mined, head.Number, a.round+1, 0
		clear(a.signed)
	}
	a.mined, a.next = mined, max(a.next, mined)
	if mined >= a.contested {
		a.raises = 0
	}
	if head.Number != a.sentAfter {
		a.sentAfter = head.Number
		a.sendAgain(ctx)
	} else if time.Since(a.sentAt) >= quietTime {
		a.sentAt, a.quiet = time.Now(), a.quiet+1
		a.sendAgain(ctx)
	}
	return head, nil
}

// isMissing reports whether a quiet chain's node has long had no transaction with a nonce. One that it has needs only a block, so
// a chain that has halted raises no price.
func (a *Account) isMissing(ctx context.Context, nonce uint64) bool {
	if a.quiet < patientBlocks {
		return false
	}
	pending, err := a.nonce(ctx, "pending")
	return err == nil && pending <= nonce
}

func (a *Account) sendAgain(ctx context.Context) {
	maps.DeleteFunc(a.signed, func(nonce uint64, _ Data) bool { return nonce < a.mined })
	for _, nonce := range slices.Sorted(maps.Keys(a.signed)) {
		_ = a.node.Ask(ctx, nil, "eth_sendRawTransaction", a.signed[nonce]) // A node refuses one that it still has.
	}
}

func (a *Account) contest(below uint64) {
	a.contested, a.raises = max(a.contested, below), min(a.raises+1, mostRaises)
}

func (a *Account) nonce(ctx context.Context, at At) (uint64, error) {
	return a.node.quantity(ctx, "eth_getTransactionCount", a.Address(), at)
}

// price leaves room for the base fee to double.
func (a *Account) price(ctx context.Context, head Block) (price, error) {
	base := uint64(head.BaseFeePerGas)
	if base > a.mostPrice {
		return price{}, fmt.Errorf("gas costs %g gwei, and this account may pay only %g", float64(base)/Gwei, float64(a.mostPrice)/Gwei)
	}
	tip, err := a.node.quantity(ctx, "eth_maxPriorityFeePerGas")
	if err != nil {
		return price{}, err
	}
	// Besu may suggest no tip, although its peers drop whatever offers less than this.
	least, err := a.node.quantity(ctx, "eth_gasPrice")
	tip = max(tip, least-min(base, least))
	double := func(wei uint64) uint64 { return wei + min(max(wei, 1), a.mostPrice-wei) }
	offer := price{tip: min(tip, a.mostPrice), most: base + min(base, a.mostPrice-base)}
	offer.most += min(offer.tip, a.mostPrice-offer.most)
	if a.next < a.contested {
		for range a.raises {
			offer = price{double(offer.tip), double(offer.most)}
		}
	}
	return offer, err
}
