//go:build outside

package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/port/evm/chain"
)

func TestOutsideGovernanceRetiresATokenThatIsShort(t *testing.T) {
	v := new(vault)
	r, ctx := rigFor(t, v), t.Context()
	awaitRefusal := func(text string) {
		must(t, eventually(ctx, func() error {
			call := r.call(v.method("pay"), payment{Payer: 1, Payee: 2, Amount: 1}.ofTokens())
			call.Patience = time.Millisecond
			if _, err := r.client.Do(ctx, call); !strings.Contains(fmt.Sprint(err), text) {
				return errors.Join(fmt.Errorf("a payment is not refused with %q", text), err)
			}
			return nil
		}))
	}
	_, err := v.issuer.Do(ctx, chain.Message{To: v.token.Address, Input: chain.Input("burn(address,uint256)", v.place.Address, 1)})
	must(t, err)
	awaitRefusal("until its audit reconciles")

	change := func(flags ...string) (string, error) {
		return r.says(append([]string{"port", "change", fmt.Sprintf("%x", v.place.Encode()), "--evm", v.chain.URL}, flags...)...)
	}
	for flag, refusal := range map[string]string{
		"--retire=CION": `but only ["COIN"]`, "--restore=COIN": "is so already",
		"--withdraw=CION:1:" + v.owners[0].String(): "allows no token", "--erc20=TWIN=" + v.token.Address.String(): "be replaced",
	} {
		_, err := change(flag)
		require.ErrorContains(t, err, refusal)
	}
	instruction, err := change("--retire", tokenName)
	must(t, err)
	proposal := filepath.Join(t.TempDir(), "retire.proposal")
	_, err = r.says("propose", "port-repair", cash, tokenPort, "--instruct", strings.TrimSpace(instruction), "--out", proposal)
	must(t, err)
	review, err := r.says("review", proposal)
	must(t, err)
	require.Contains(t, review, `retire the token "COIN"`)
	_, unapproved := r.says("devnet", "approve", proposal)
	_, err = r.says("enact", proposal)
	must(t, errors.Join(unapproved, err))

	awaitRefusal("retired or cannot be audited")
	must(t, errors.Join(v.do(ctx, "withdraw", movement(0, openingBalance)), r.awaitIdle(ctx)))
	balances, _, err := v.owned(ctx)
	must(t, err)
	require.EqualValues(t, openingBalance, balances[0])
}
