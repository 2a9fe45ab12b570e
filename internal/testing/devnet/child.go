package devnet

import (
	"bufio"
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/validator"
)

// ChildCommand is the hidden command by which a program built on package cli runs as a devnet's validator.
const ChildCommand = "devnet-child"

const proxyVariable = "CALLTREE_DEVNET_PROXY"

// Child prepares a process that a devnet has started to run a validator. The devnet sets the validator's clock through
// standard input, and the context ends when the devnet has gone.
func Child(ctx context.Context, settingsFile string, contracts []contract.Definition) (context.Context, validator.Config, error) {
	settings, err := config.LoadValidator(settingsFile)
	if err != nil {
		return ctx, validator.Config{}, err
	}
	settings.Proxy = os.Getenv(proxyVariable)
	cfg, err := settings.Node(contracts, os.Stderr)
	if err != nil {
		return ctx, cfg, err
	}

	var offset atomic.Int64
	lifeline := bufio.NewScanner(os.Stdin)
	readOffset := func() bool {
		next, err := time.ParseDuration(lifeline.Text())
		if err == nil {
			offset.Store(int64(next))
		}
		return err == nil
	}
	if !lifeline.Scan() || !readOffset() {
		return ctx, cfg, errors.New("only a devnet can run a validator in this way")
	}
	cfg.Clock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	ctx, orphaned := context.WithCancel(ctx)
	outage := &silence{ctx: ctx}
	if settings.Proxy != "" {
		cfg.WrapClients = outage.wrap
	}
	syncs := new(slowSyncs)
	syncs.install(&cfg)
	go func() {
		defer orphaned()
		for lifeline.Scan() {
			switch lifeline.Text() {
			case silentLine:
				outage.begin()
			case audibleLine:
				outage.end()
			default:
				syncs.read(lifeline.Text())
				readOffset()
			}
		}
	}()
	return ctx, cfg, nil
}
