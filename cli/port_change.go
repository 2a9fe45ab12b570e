package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
)

// chainChange is the flags of port change.
type chainChange struct {
	chainSystem
	node, follow                   string
	retire, restore                string
	stepGas                        uint32
	cancels, deposits, withdrawals []string
	callOff, enact                 bool
}

func (app App) portChangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "change PLACE",
		Short: "Change a port's contract on a chain, as its authority",
		Long: `Change a port's contract on a chain, as its authority.

It announces the change, which anyone can --enact after the port's delay. Without --chain-key, it only prints the change.
An authority that is a contract passes that to announce(bytes). The ledger's governance can change the tokens or the gas at once,
by giving it to propose port-repair --instruct.` + addressHelp,
		Example: app.examples(
			`port change "$PLACE" --evm env:NODE --chain-key authority.key --follow cash`,
			`port change "$PLACE" --evm env:NODE --chain-key carrier.key --enact`),
		Args: cobra.ExactArgs(1),
	}
	c, flags := new(chainChange), command.Flags()
	flags.StringVar(&c.node, "evm", "", chainKind.usage)
	c.payerFlags(command, "the `file` of the authority's key, or with --enact of anyone's")
	c.tokenFlags(command)
	flags.StringVar(&c.follow, "follow", "", "believe the present validators of this `ledger`, as is needed after a cut")
	flags.StringVar(&c.retire, "retire", "", "keep this `token` out of new deals, other than withdrawals")
	flags.StringVar(&c.restore, "restore", "", "let this retired `token` into deals again")
	flags.Uint32Var(&c.stepGas, "step-gas", 0, "the `gas` with which each order runs, from 1000000 to 4000000")
	flags.StringVar(&c.authority, "authority", "", "pass the authority on to this `address`")
	flags.StringSliceVar(&c.cancels, "cancel", nil, "cancel these `holds` of a ledger that is gone, each ID:TERMS in hexadecimal")
	flags.StringSliceVar(&c.deposits, "deposit", nil, "move `tokens` into the vault on the chain alone, as TOKEN:AMOUNT:ADDRESS")
	flags.StringSliceVar(&c.withdrawals, "withdraw", nil, "move `tokens` out of the vault in the same way")
	flags.BoolVar(&c.callOff, "call-off", false, "call off the change that has been announced")
	flags.BoolVar(&c.enact, "enact", false, "make the change that is due")
	command.MarkFlagsOneRequired("evm")
	kinds := [][]string{
		{"erc20", "erc721"}, {"cancel", "deposit", "withdraw"},
		{"follow"}, {"retire"}, {"restore"}, {"step-gas"}, {"authority"}, {"call-off"}, {"enact"},
	}
	command.MarkFlagsOneRequired(slices.Concat(kinds...)...)
	for i, kind := range kinds {
		for _, flag := range kind {
			for _, other := range slices.Concat(kinds[:i]...) {
				command.MarkFlagsMutuallyExclusive(other, flag)
			}
		}
	}
	command.RunE = app.targetFlags(command).run(func(ctx context.Context, s *session, args []string) error {
		config, err := c.reach(ctx, c.node, args[0])
		if err != nil {
			return err
		}
		defer config.Node.Close()
		return c.run(ctx, s, config)
	})
	return command
}

func (c *chainChange) run(ctx context.Context, s *session, config evm.Config) error {
	if config.Carrier == nil && (c.enact || c.callOff || c.follow != "") {
		return usageError("that needs --chain-key")
	}
	if c.enact {
		return enactChange(ctx, s, config)
	}
	change, err := c.change(ctx, s, config)
	if err != nil {
		return err
	}
	if config.Carrier == nil {
		fmt.Fprintf(s.out, "%x\n", change)
		return nil
	}
	_, err = config.Carrier.Do(ctx, config.Place.Announce(change))
	if chain.Reverted(err, "NotAuthority()") {
		return fmt.Errorf("%s is not the port's authority, which must announce the change %x", config.Carrier.Address(), change)
	}
	if err != nil || c.callOff {
		return err
	}
	due, err := evm.Due(ctx, config.Latest())
	if err == nil {
		fmt.Fprintf(s.out, "The change is announced. Anyone can --enact it from %s.\n", due.Format(time.RFC3339))
	}
	return err
}

func enactChange(ctx context.Context, s *session, config evm.Config) error {
	due, err := evm.Due(ctx, config.Latest())
	if err != nil {
		return err
	}
	if due.IsZero() {
		return errors.New("no change has been announced")
	}
	_, err = config.Carrier.Do(ctx, config.Place.Enact())
	switch {
	case chain.Reverted(err, "NotDue()"):
		return fmt.Errorf("the change is not due until %s", due.Format(time.RFC3339))
	case err != nil:
		return fmt.Errorf("the change has not been made: %w", err)
	}
	fmt.Fprintln(s.out, "The change has been made.")
	return nil
}

func (c *chainChange) change(ctx context.Context, s *session, config evm.Config) (evm.Change, error) {
	switch {
	case c.callOff:
		return nil, nil
	case c.follow != "":
		validators, err := s.presentValidators(ctx, c.follow)
		if err != nil {
			return nil, err
		}
		follower, err := evm.DeployFollower(ctx, config.Carrier, s.Trust().Consortium(), validators, s.Trust().CutDigest(c.follow))
		return evm.SetFollower(follower), err
	case c.retire+c.restore != "":
		token, err := allowedToken(ctx, config.Latest(), c.retire+c.restore)
		if err == nil && token.Retired == (c.retire != "") {
			err = fmt.Errorf("the token %s is so already, so there is nothing to change", token.Name)
		}
		return evm.Retire(token.Name, c.retire != ""), err
	case c.authority != "":
		next, err := chain.ParseAddress(c.authority)
		return evm.SetAuthority(next), err
	case len(c.cancels)+len(c.deposits)+len(c.withdrawals) > 0:
		return c.overrule(ctx, config.Latest())
	case len(c.coins)+len(c.deeds) > 0:
		return c.allow(ctx, config.Latest())
	case c.stepGas < evm.LeastStepGas || c.stepGas > evm.MostStepGas:
		return nil, usageError("--step-gas must be from %d to %d", evm.LeastStepGas, evm.MostStepGas)
	}
	return evm.SetStepGas(c.stepGas), nil
}

// allowedToken finds a token of the port's contract.
func allowedToken(ctx context.Context, latest chain.View, name string) (evm.Token, error) {
	allowed, err := evm.Tokens(ctx, latest)
	if err != nil {
		return evm.Token{}, err
	}
	var names []tokens.Name
	for _, token := range allowed {
		if token.Name.String() == name {
			return token, nil
		}
		names = append(names, token.Name)
	}
	return evm.Token{}, usageError("the port allows no token %.40q, but only %q", name, names)
}

func (c *chainChange) allow(ctx context.Context, latest chain.View) (evm.Change, error) {
	added, err := c.tokens()
	if err != nil {
		return nil, err
	}
	allowed, err := evm.Tokens(ctx, latest)
	if err != nil {
		return nil, err
	}
	for _, old := range allowed {
		if slices.ContainsFunc(added, func(t evm.Token) bool { return t.Name == old.Name || t.Address == old.Address }) {
			return nil, usageError("no token can be replaced, and the port has %s", old)
		}
	}
	return evm.Allow(added...), evm.CheckTokens(ctx, latest.Node, added)
}

func (c *chainChange) overrule(ctx context.Context, latest chain.View) (evm.Change, error) {
	var orders []port.Order
	for _, text := range c.cancels {
		id, terms, err := parseHold(text)
		if err != nil {
			return nil, usageError("--cancel: %v", err)
		}
		orders = append(orders, port.Order{Verb: port.Cancel, ID: id, Terms: terms})
	}
	for i, text := range slices.Concat(c.deposits, c.withdrawals) {
		parts, act := append(strings.SplitN(text, ":", 3), "", ""), tokens.ActWithdraw
		if i < len(c.deposits) {
			act = tokens.ActDeposit
		}
		amount, badAmount := strconv.ParseUint(parts[1], 10, 63)
		if badAmount != nil || amount == 0 {
			return nil, usageError("%.80q is not TOKEN:AMOUNT:ADDRESS", text)
		}
		owner, err := chain.ParseAddress(parts[2])
		if err != nil {
			return nil, usageError("%v", err)
		}
		token, err := allowedToken(ctx, latest, parts[0])
		if err != nil {
			return nil, err
		}
		more, err := evm.VaultOrders(ctx, latest, act, token.Name, owner, amount)
		if err != nil {
			return nil, err
		}
		orders = append(orders, more...)
	}
	return evm.Overrule(orders...), nil
}
