package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
	"harbourline.example/calltree/wire"
)

// followEvery is how often a carrier looks for handovers that the chain lacks.
const followEvery = 2 * time.Second

var chainKind = outsideKind{"evm", "the `URL` of a node of an EVM chain", chainFlags}

// chainSystem is an EVM chain. Each command has only some of its flags.
type chainSystem struct {
	keyFile, final, authority string
	mostGwei                  uint32
	coins, deeds              []string
	delay                     time.Duration
	standby                   bool
}

func chainFlags(command *cobra.Command) outsideSystem {
	c, flags := new(chainSystem), command.Flags()
	flags.StringVar(&c.final, "final", "finalized", "with --evm, the `blocks` that are never undone: finalized, safe, or a depth")
	switch command.Name() {
	case "run":
		c.payerFlags(command, "with --evm, carry orders too, and pay for that with the key in this `file`")
		flags.BoolVar(&c.standby, "standby", false, "with --chain-key, carry only when another carrier is two blocks late")
	case "deploy":
		c.payerFlags(command, "with --evm, the `file` of the key that pays")
		c.tokenFlags(command)
		flags.StringVar(&c.authority, "authority", "", "with --evm, the `address` that can recover the port, or take all that it has")
		flags.DurationVar(&c.delay, "delay", 48*time.Hour, "with --evm, how long before it acts the authority must say so")
	}
	return c
}

func (c *chainSystem) payerFlags(command *cobra.Command, usage string) {
	command.Flags().StringVar(&c.keyFile, "chain-key", "", usage)
	command.Flags().Uint32Var(&c.mostGwei, "max-gas-price", chain.DefaultMostPrice/chain.Gwei,
		"the most `gwei` to pay for a unit of gas")
}

func (c *chainSystem) tokenFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&c.coins, "erc20", nil,
		"allow a `token`, as NAME=ADDRESS, or NAME=ADDRESS/ZEROS to count it in larger units")
	command.Flags().StringArrayVar(&c.deeds, "erc721", nil, "allow a `token`, as NAME=ADDRESS")
}

// payer returns nil if no key was given.
func (c *chainSystem) payer(node *chain.Node) (*chain.Account, error) {
	if c.keyFile == "" {
		return nil, nil
	}
	if c.mostGwei == 0 {
		return nil, usageError("--max-gas-price must be at least 1")
	}
	text, err := config.ReadText(c.keyFile)
	if err != nil {
		return nil, err
	}
	key, err := chain.ParseKey(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.keyFile, err)
	}
	return chain.NewAccount(node, key, uint64(c.mostGwei)*chain.Gwei), nil
}

// config reads the flags that say how to reach a chain.
func (c *chainSystem) config(node string) (config evm.Config, err error) {
	if c.final != "" {
		config.Final, err = evm.ParseFinality(c.final)
		if err != nil {
			return config, usageError("--final: %v", err)
		}
	}
	config.Node, err = chain.NewNode(node)
	if err != nil {
		return config, usageError("--evm: %v", err)
	}
	if c.standby && c.keyFile == "" {
		return config, usageError("--standby needs --chain-key")
	}
	config.Standby = c.standby
	config.Carrier, err = c.payer(config.Node)
	return config, err
}

// reach is config for a command that is given the port's place, and so works without its ledger.
func (c *chainSystem) reach(ctx context.Context, node, place string) (config evm.Config, err error) {
	node, err = readAddress(chainKind.flag, node)
	if err == nil {
		config, err = c.config(node)
	}
	if err != nil {
		return config, err
	}
	encoded, malformed := hex.DecodeString(place)
	config.Place, err = evm.ParsePlace(encoded)
	if malformed != nil || err != nil {
		return config, usageError("%.80q is not a place on a chain, as port deploy prints it", place)
	}
	return config, config.Check(ctx)
}

// presentValidators fails if the ledger does not answer, or has had a cut that has not been accepted.
func (s *session) presentValidators(ctx context.Context, ledger string) (*wire.ValidatorSet, error) {
	var err error
	if !s.LookForCut(ctx, ledger) {
		err = fmt.Errorf("too few validators of %.80q answer", ledger)
	}
	if cut := s.Trust().Unaccepted(ledger); cut != nil {
		return nil, cut
	}
	s.RefreshLedgers(ctx, ledger)
	return s.Trust().Validators(ledger), err
}

func (c *chainSystem) tokens() (list []evm.Token, _ error) {
	for i, given := range slices.Concat(c.coins, c.deeds) {
		token, err := parseToken(given)
		if err != nil {
			return nil, usageError("the token %.80q: %v", given, err)
		}
		token.Unique = i >= len(c.coins)
		list = append(list, token)
	}
	return list, nil
}

func parseToken(given string) (token evm.Token, err error) {
	name, rest, named := strings.Cut(given, "=")
	address, zeros, scaled := strings.Cut(rest, "/")
	if scaled {
		token.Zeros, err = strconv.Atoi(zeros)
	}
	if err != nil || !named {
		return token, errors.New("write it as NAME=ADDRESS or NAME=ADDRESS/ZEROS")
	}
	token.Name, err = tokens.ParseName(name)
	if err == nil {
		token.Address, err = chain.ParseAddress(address)
	}
	return token, err
}

func (c *chainSystem) deploy(ctx context.Context, s *session, at portAt) (*wire.Port, error) {
	if c.keyFile == "" || c.authority == "" {
		return nil, usageError("--evm needs --chain-key and --authority")
	}
	authority, err := chain.ParseAddress(c.authority)
	if err != nil {
		return nil, usageError("--authority: %v", err)
	}
	list, err := c.tokens()
	if err != nil {
		return nil, err
	}
	config, err := c.config(at.address)
	if err != nil {
		return nil, err
	}
	defer config.Node.Close()
	timing, err := evm.Time(ctx, config.Node, config.Final)
	if err != nil {
		return nil, err
	}
	if timing.Patience().Milliseconds() > limits.DeadlineMs {
		return nil, fmt.Errorf("the chain's blocks take %v to be final, which is longer than a deal can wait", timing.Final)
	}
	validators, err := s.presentValidators(ctx, at.ledger)
	if err != nil {
		return nil, err
	}
	place, err := evm.Deploy(ctx, config.Carrier, evm.Deployment{
		Consortium: s.Trust().Consortium(), Validators: validators, Cut: s.Trust().CutDigest(at.ledger),
		Port: at.name, Tokens: list, Authority: authority, Delay: c.delay,
	})
	return &wire.Port{Place: place.Encode(), ChecksCertificates: true, PatienceMs: uint32(timing.Patience().Milliseconds())}, err
}

func (c *chainSystem) open(ctx context.Context, s *session, at portAt, place []byte) (connector.Outside, error) {
	member, err := s.member()
	if err != nil {
		return nil, err
	}
	config, err := c.config(at.address)
	if err == nil {
		config.Place, err = evm.ParsePlace(place)
	}
	if err != nil {
		return nil, err
	}
	config.Supply = evm.SupplyOn(s.Client, member, at.String())
	opened, err := evm.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	following := &followingChain{Connector: opened}
	ctx, following.stop = context.WithCancel(ctx)
	following.running.Go(func() { following.run(ctx, s, at.ledger) })
	return following, nil
}

// followingChain carries handovers even while there are no orders.
type followingChain struct {
	*evm.Connector
	stop    context.CancelFunc
	running sync.WaitGroup
}

func (f *followingChain) run(ctx context.Context, s *session, ledger string) {
	for ticks, failing := time.Tick(followEvery), false; ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		err := f.Follow(ctx, s.Trust().Handovers(ledger))
		if err != nil && !failing && ctx.Err() == nil {
			fmt.Fprintf(s.notes, "The chain may lack a handover: %v.\n", err)
		}
		failing = err != nil
	}
}

func (f *followingChain) Close() {
	f.stop()
	f.running.Wait()
}
