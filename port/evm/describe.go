package evm

import (
	"bytes"
	"fmt"
	"slices"

	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

// Sentences says what an instruction from governance would do. It returns none unless they account for every byte of it, so
// that nobody signs more than they have read.
func (c Change) Sentences() []string {
	const selectorBytes, wordBytes, listingWords = 4, 32, 5
	arguments := chain.Output(c[min(len(c), selectorBytes):])
	words, _ := arguments.Words(len(arguments) / wordBytes)
	if len(words) == 0 {
		return nil
	}
	switch name, gas, follower := tokens.Name(words[0][:]), uint32(words[0].Uint64()), words[0].Address(); {
	case bytes.Equal(c, Retire(name, true)):
		return []string{fmt.Sprintf("retire the token %q, so that it can only be withdrawn", name)}
	case bytes.Equal(c, Retire(name, false)):
		return []string{fmt.Sprintf("let the retired token %q into deals again", name)}
	case bytes.Equal(c, SetStepGas(gas)):
		return []string{fmt.Sprintf("give each order %d gas", gas)}
	case bytes.Equal(c, SetFollower(follower)):
		return []string{fmt.Sprintf("have the contract at %s check certificates, which LETS IT TAKE ALL that the port can", follower)}
	}
	var list []Token
	var sentences []string
	for w := range slices.Chunk(words[min(len(words), 2):], listingWords) {
		if len(w) < listingWords {
			return nil
		}
		token := tokenOf(w[0], w[1:])
		if token.hasBadUnit() {
			return nil
		}
		list, sentences = append(list, token), append(sentences, "allow "+token.String())
	}
	if !bytes.Equal(c, Allow(list...)) {
		return nil
	}
	return sentences
}

func (t Token) String() string {
	kind := fmt.Sprintf("an ERC-20 that is counted in units of 10^%d", t.Zeros)
	if t.Unique {
		kind = "an ERC-721"
	}
	if t.Retired {
		kind += ", and is retired"
	}
	return fmt.Sprintf("the token %q at %s, which is %s", t.Name, t.Address, kind)
}
