package evm

import (
	"context"
	_ "embed" // for the compiled contracts
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
	"harbourline.example/calltree/wire"
)

var (
	//go:embed compiled/Follower.hex
	followerCode string
	//go:embed compiled/TokenPort.hex
	tokenPortCode string
)

// The limits that the Solidity has too.
const (
	mostZeros    = 30
	longestDelay = 365 * 24 * time.Hour
)

// mostDecimals on the ledger leave room for nine billion whole tokens.
const mostDecimals = 9

// Token is one that a port may move.
type Token struct {
	Name    tokens.Name
	Address chain.Address
	// Unique is true of an ERC-721.
	Unique bool
	// One unit on the ledger is ten to the power of Zeros of an ERC-20's own. With 16, a token of 18 decimals is counted in cents.
	Zeros int
	// A token that is Retired can only be withdrawn.
	Retired bool
}

// Deployment is what a token port begins with.
type Deployment struct {
	Consortium []byte
	// Validators are the present ones of the port's ledger.
	Validators *wire.ValidatorSet
	// Cut is the digest of that ledger's latest cut, if it has had one.
	Cut []byte
	// Port is the port's name on that ledger.
	Port   string
	Tokens []Token
	// The Authority can do anything with what the port holds or may take, once the Delay has passed since it said so.
	Authority chain.Address
	Delay     time.Duration
}

// Deploy puts a token port on a chain. The account that pays for it gets no power over it.
func Deploy(ctx context.Context, payer *chain.Account, d Deployment) (Place, error) {
	if d.Authority == (chain.Address{}) || d.Delay < time.Second || d.Delay > longestDelay {
		return Place{}, errors.New("a port needs an authority, and a delay of between a second and a year")
	}
	if err := CheckTokens(ctx, payer.Node(), d.Tokens); err != nil {
		return Place{}, err
	}
	id, err := payer.Node().ID(ctx)
	if err != nil {
		return Place{}, err
	}
	follower, err := DeployFollower(ctx, payer, d.Consortium, d.Validators, d.Cut)
	if err != nil {
		return Place{}, err
	}
	address, err := payer.Create(ctx, tokenPortCode, follower, d.Port, d.Authority, int(d.Delay.Seconds()), listings(d.Tokens))
	return Place{id, address}, err
}

// DeployFollower puts on a chain the contract that checks a ledger's certificates, from some validators on. It believes only
// the blocks whose latest cut has a digest, which is nil for a ledger that has had none.
func DeployFollower(
	ctx context.Context, payer *chain.Account, consortium []byte, set *wire.ValidatorSet, cut []byte,
) (chain.Address, error) {
	keys, err := keysOf(set)
	if err != nil {
		return chain.Address{}, err
	}
	if err := checkPrecompiles(ctx, payer.Node()); err != nil {
		return chain.Address{}, err
	}
	return payer.Create(ctx, followerCode, chain.Left(consortium), set.Ledger, chain.Left(cut), set.Epoch, keys)
}

// checkPrecompiles adds the point at infinity to itself.
func checkPrecompiles(ctx context.Context, node *chain.Node) error {
	const g1Add, pointBytes = 0x0b, 128
	sum, err := node.Call(ctx, chain.Message{To: chain.Address{19: g1Add}, Input: make([]byte, 2*pointBytes)}, chain.Latest)
	if err == nil && len(sum) != pointBytes {
		return errors.New("the chain cannot check certificates, since it lacks EIP-2537, which came with the Prague fork")
	}
	return err
}

// CheckTokens refuses a list that repeats a token, or has one that does not answer as its kind should.
func CheckTokens(ctx context.Context, node *chain.Node, list []Token) error {
	for i, token := range list {
		for _, earlier := range list[:i] {
			if earlier.Name == token.Name || earlier.Address == token.Address {
				return fmt.Errorf("the tokens %s and %s have the same name or address", earlier.Name, token.Name)
			}
		}
		if err := token.check(ctx, chain.View{Node: node, Contract: token.Address, At: chain.Latest}); err != nil {
			return fmt.Errorf("token %s: %w", token.Name, err)
		}
	}
	return nil
}

func (t Token) hasBadUnit() bool {
	return t.Zeros < 0 || t.Zeros > mostZeros || t.Unique && t.Zeros != 0
}

func (t Token) check(ctx context.Context, contract chain.View) error {
	if t.hasBadUnit() {
		return fmt.Errorf("an ERC-20's unit has 0 to %d zeros, and an ERC-721 has no unit", mostZeros)
	}
	if _, err := contract.Word(ctx, "balanceOf(address)", t.Address); err != nil {
		return err
	}
	// An ERC-20 need not answer these.
	decimals, _ := contract.Word(ctx, "decimals()")
	erc721, _ := contract.Word(ctx, "supportsInterface(bytes4)", chain.Word{0x80, 0xac, 0x58, 0xcd})
	switch unique := erc721.Uint64() == 1; {
	case unique && !t.Unique:
		return errors.New("it is an ERC-721, and is given as an ERC-20")
	case !unique && decimals.Uint64() > uint64(t.Zeros+mostDecimals):
		return fmt.Errorf("it has %d decimals, and a ledger's amounts have only 18 digits: give it a unit of at least %d zeros",
			decimals.Uint64(), decimals.Uint64()-mostDecimals)
	case !unique && t.Unique:
		return errors.New("it does not say that it is an ERC-721")
	}
	return nil
}

func listings(list []Token) (encoded chain.List) {
	for _, token := range list {
		fields := chain.Tuple{token.Address, token.Unique, token.Zeros, token.Retired}
		encoded = append(encoded, chain.Tuple{chain.Left(token.Name[:]), fields})
	}
	return encoded
}
