package devnet

import (
	"context"
	"errors"
	"syscall"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// linkPatience is how long a validator that has just been restarted may take to link with all the others.
const linkPatience = 5 * time.Second

// program returns the binary that runs a validator when it is honest.
func (v *seated) program() string {
	if v.earlier {
		return v.network.config.Earlier
	}
	return v.network.binary
}

// reinstall restarts a validator on this release or on the earlier one, as its operator would, and returns once it signs again.
// An observer signs nothing, and need only be ready.
func (v *seated) reinstall(ctx context.Context, earlier bool) error {
	if earlier && v.network.config.Earlier == "" {
		return errors.New("this devnet was started without --from, so it has no earlier release")
	}
	v.mu.Lock()
	v.process.Load().end(syscall.SIGTERM)
	v.earlier = earlier
	err := v.replaceProcess("")
	if v.mu.Unlock(); err != nil {
		return err
	}
	return v.await(ctx, func(h validator.Health) bool { return h.Ready && (h.Signing || h.Observer) })
}

// switchFormat puts a ledger into the newest format.
func (n *Network) switchFormat(ctx context.Context, ledger string) error {
	upgrade := &wire.Proposal_Upgrade{Upgrade: &wire.Upgrade{Format: limits.Format}}
	for until := time.Now().Add(linkPatience); ; time.Sleep(linkPatience / 20) {
		err := n.Enact(ctx, &wire.Proposal{Ledger: ledger, Change: upgrade})
		if !errors.Is(err, client.ErrRejected) || time.Now().After(until) {
			return err
		}
	}
}
