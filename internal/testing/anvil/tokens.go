package anvil

import (
	_ "embed" // for the compiled tokens

	"harbourline.example/calltree/port/evm/chain"
)

// The code of the tokens in port/evm/solidity/TestTokens.sol, for chain.Account.Create.
var (
	// Coin is OpenZeppelin's ERC-20.
	//go:embed compiled/Coin.hex
	Coin string
	// Deed is OpenZeppelin's ERC-721.
	//go:embed compiled/Deed.hex
	Deed string
	// Gagged acts as the token at the address with which it is created, and obeys Gag.
	//go:embed compiled/Gagged.hex
	Gagged string
	// MoodyDeed is a Deed that can be given a Mood.
	//go:embed compiled/MoodyDeed.hex
	MoodyDeed string
	// Unruly is a Coin that can be given a Habit.
	//go:embed compiled/Unruly.hex
	Unruly string
)

// Mint returns the message with which anyone gives an owner an amount of a Coin, or the Deed with an id.
func Mint(token, owner chain.Address, value uint64) chain.Message {
	return chain.Message{To: token, Input: chain.Input("mint(address,uint256)", owner, value)}
}

// Habit is what an Unruly token does in each transfer.
type Habit int

// The habits, in the order of the Solidity's.
const (
	Behaves Habit = iota
	Reverts
	ReturnsFalse
	ReturnsNothing
	MovesNothing
	TakesFee // of 1, from what the receiver gets
	AddsFee  // of 1, to what the sender pays
	BurnsGas
	CallsBack   // a target, with some data
	RevertsWith // some data
	Fine        // says that it has 18 decimals, and not 2
	Bars        // a target from receiving
)

// Behave returns the message that gives an Unruly token a habit.
func Behave(token chain.Address, habit Habit, target chain.Address, data []byte) chain.Message {
	return chain.Message{To: token, Input: chain.Input("behave(uint8,address,bytes)", int(habit), target, data)}
}

// Mood is how a MoodyDeed misbehaves. In any but the first, it names no owner and moves nothing.
type Mood int

// The moods, in the order of the Solidity's.
const (
	Calm      Mood = iota
	Shut           // reverts whatever it is asked or told
	Wasteful       // runs out of gas when it is asked for an owner
	Forgetful      // reverts when it is asked for an owner, and pretends to transfer
)

// Feel returns the message that gives a MoodyDeed a mood.
func Feel(token chain.Address, mood Mood) chain.Message {
	return chain.Message{To: token, Input: chain.Input("feel(uint8)", int(mood))}
}

// Gag returns the message that has one function of a Gagged token revert with a sentence, or with none run out of gas.
func Gag(token chain.Address, signature, sentence string) chain.Message {
	return chain.Message{To: token, Input: chain.Input("gag(bytes4,string)", chain.Left(chain.Input(signature)), sentence)}
}
