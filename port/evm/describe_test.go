package evm_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

func TestNoTwoInstructionsReadAlike(t *testing.T) {
	usd := evm.Token{Name: tokens.Name{'U', 'S', 'D'}, Address: chain.Address{1}, Zeros: 16}
	deed := evm.Token{Name: tokens.Name{'D'}, Address: chain.Address{2}, Unique: true}
	for want, change := range map[string]evm.Change{
		`retire the token "USD"`: evm.Retire(usd.Name, true),
		`"USD" into deals again`: evm.Retire(usd.Name, false),
		"1500000 gas":            evm.SetStepGas(1_500_000),
		usd.Address.String():     evm.SetFollower(usd.Address),
		`10^16; allow the token`: evm.Allow(usd, deed),
	} {
		read := change.Sentences()
		require.Contains(t, strings.Join(read, "; "), want)
		require.Empty(t, append(slices.Clone(change), 0).Sentences())
		for i := range change {
			require.Empty(t, change[:i].Sentences())
			other := slices.Clone(change)
			other[i] ^= 1
			require.NotEqual(t, read, other.Sentences(), "byte %d", i)
		}
	}
}
